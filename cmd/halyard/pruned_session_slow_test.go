package main

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A severableLink relays to a validator, except while it is cut.
type severableLink struct {
	mu    sync.Mutex
	isCut bool
	conns []net.Conn
}

func (l *severableLink) set(cut bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isCut = cut
	for _, conn := range l.conns {
		conn.Close()
	}
	l.conns = nil
}

func (l *severableLink) relayTo(t *testing.T, endpoint string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close(); l.set(true) })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			l.mu.Lock()
			if far, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "http://")); err != nil {
				near.Close()
			} else if l.isCut {
				near.Close()
				far.Close()
			} else {
				l.conns = append(l.conns, near, far)
				go func() { io.Copy(far, near); far.Close() }()
				go func() { io.Copy(near, far); near.Close() }()
			}
			l.mu.Unlock()
		}
	}()
	return "http://" + listener.Addr().String()
}

// Nobody lies. The client is cut off for longer than its validators keep blocks, and is then connected again.
func TestAClientThatWasAwayForLongerThanBlocksAreKeptGoesOn(t *testing.T) {
	n := newNetwork(t, "--chain-id", genesis.DevnetPrefix+"-pruned") // Only a devnet may keep so few blocks.
	n.killAll()
	for i := range n.nodes {
		path := filepath.Join(config.HomeOf(n.dir, i), "config.toml")
		text, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, regexp.MustCompile(`(?m)^keep_blocks = .*`).ReplaceAll(text, []byte("keep_blocks = 64")), 0o600))
	}
	n.start()
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	bob, err := unit.ParseAddress(n.run("keys show bob"))
	must(t, err)

	var link severableLink
	settings := n.settings("alice")
	for i, endpoint := range settings.Endpoints {
		settings.Endpoints[i] = link.relayTo(t, endpoint)
	}
	c, err := client.New(settings)
	must(t, err)
	defer c.Close()
	var before client.Result
	n.await("a first transfer", func() bool { // the reset refuses those of its first seconds
		before, err = c.Do(ctx, client.Transfer(bob, unit.USD))
		return err == nil && before.Status == block.Done
	})

	link.set(true)
	direct := n.connect("bob")
	n.await("the blocks to be pruned", func() bool {
		head, _ := direct.Head(ctx)
		return head.Height > before.Height+2*64
	})
	if _, err := direct.Block(ctx, before.Height+16); err == nil {
		t.Fatal("the validators still serve the blocks that the client missed")
	}
	link.set(false)

	brief, stop := context.WithTimeout(ctx, 15*time.Second)
	defer stop()
	if r, err := c.Do(brief, client.Transfer(bob, 100*unit.USD)); err != nil {
		account, _ := direct.Holdings(ctx, bob)
		t.Errorf("15 s after it was connected again, the client has no outcome of a transfer of 100 (%v); bob has %s", err, account.GetBalance())
	} else if r.Status != block.Done {
		t.Errorf("the transfer was %v", r.Status)
	}
}
