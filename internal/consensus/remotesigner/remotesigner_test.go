package remotesigner

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/devnet/ports"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

var consensusKey, nodeKey, stranger = testkit.Key("consensus"), testkit.Key("node"), testkit.Key("stranger")

// A pair is the two ends' configs, and what both have logged.
type pair struct {
	t      *testing.T
	link   LinkConfig
	server ServeConfig

	mu  sync.Mutex
	log strings.Builder
}

func (p *pair) Write(line []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.log.Write(line)
}

func (p *pair) logged(text string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return strings.Contains(p.log.String(), text)
}

func newPair(t *testing.T) *pair {
	t.Parallel()
	var pool ports.Pool
	t.Cleanup(pool.Release)
	port, err := pool.Take()
	if err != nil {
		t.Fatal(err)
	}
	p := &pair{t: t}
	address, logger, public := "tcp://"+port.String(), slog.New(slog.NewTextHandler(p, nil)), signature.KeyOf(consensusKey)
	p.link = LinkConfig{Address: address, ChainID: "test", ConsensusKey: public, NodeKey: nodeKey, Identity: public, Logger: logger}
	p.server = ServeConfig{Address: address, ChainID: "test", Key: consensusKey, NodeKey: signature.KeyOf(nodeKey), Record: filepath.Join(t.TempDir(), "last"), Logger: logger}
	return p
}

func (p *pair) listen() *Link {
	link, err := Listen(p.link)
	if err != nil {
		p.t.Fatal(err)
	}
	p.t.Cleanup(func() { link.Close() })
	return link
}

func (p *pair) serve() (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() { ended <- Serve(ctx, p.server) }()
	stop = sync.OnceValue(func() error { cancel(); return <-ended })
	p.t.Cleanup(func() { stop() })
	return stop
}

func (p *pair) await(what string, done func() bool) {
	p.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Fatalf("timed out waiting for %s", what)
		}
	}
}

func prevote(height int64, block byte) *cmtproto.Vote {
	hash := bytes.Repeat([]byte{block}, 32)
	return &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: height, Timestamp: time.Now(),
		BlockID: cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}}
}

func TestTheSignerRemembersAcrossRestarts(t *testing.T) {
	p := newPair(t)
	link, stop := p.listen(), p.serve()
	p.await("the signer", link.Connected)
	first, again := prevote(5, 'a'), prevote(5, 'a')
	if err := link.SignVote(first); err != nil {
		t.Fatal(err)
	}
	stop()
	p.await("the signer to be missed", func() bool { return !link.Connected() })
	if err := link.SignVote(prevote(6, 'a')); err != errAway {
		t.Errorf("with no signer: %v", err)
	}
	p.serve()
	p.await("the signer's return", link.Connected)
	if err := link.SignVote(again); err != nil || !bytes.Equal(again.Signature, first.Signature) {
		t.Errorf("the same vote got another signature, or %v", err)
	}
	if link.SignVote(prevote(5, 'b')) == nil || link.SignVote(prevote(4, 'a')) == nil || !link.Connected() {
		t.Error("it signed a second block or an earlier height, or was dropped for refusing")
	}
	malformed := prevote(6, 'a')
	malformed.BlockID.Hash = []byte("short")
	if link.SignVote(malformed) == nil {
		t.Error("it signed a malformed vote")
	}
	p.await("the signer to outlive a malformed vote", func() bool { return link.SignVote(prevote(6, 'a')) == nil })
}

// A validator believes the record that its signer shows, so an empty one would let it begin again at block 1.
func TestTheSignerTakesANewRecordOfAnotherKeyForLost(t *testing.T) {
	p := newPair(t)
	if err := signrecord.CreateFor(p.server.Record, stranger.Public().(ed25519.PublicKey)); err != nil {
		t.Fatal(err)
	}
	link := p.listen()
	p.serve()
	p.await("the signer", link.Connected)
	var shown signrecord.Record
	p.await("the signer's record", func() bool {
		var err error
		shown, err = link.Record()
		return err == nil
	})
	if shown.ForgotTo != signrecord.Unknown {
		t.Errorf("the signer vouches for the record %+v", shown)
	}
}

func TestNoSignatureLeavesUnrecorded(t *testing.T) {
	p := newPair(t)
	p.server.Record = filepath.Join(t.TempDir(), "last")
	link, stop := p.listen(), p.serve()
	p.await("the signer", link.Connected)
	if err := os.RemoveAll(filepath.Dir(p.server.Record)); err != nil {
		t.Fatal(err)
	}
	if signed, ended := link.SignVote(prevote(1, 'a')), stop(); signed == nil || ended == nil {
		t.Errorf("signing gave %v, and the signer ended with %v", signed, ended)
	}
}

func TestEachEndRefusesAStranger(t *testing.T) {
	public := func(key ed25519.PrivateKey) string { return signature.KeyOf(key).String() }
	for want, change := range map[string]func(*pair){
		"its identity is " + public(stranger) + ", not " + public(consensusKey): func(p *pair) { p.server.Key = stranger },
		"its identity is " + public(stranger) + ", not " + public(nodeKey):      func(p *pair) { p.link.NodeKey = stranger },
		"it holds the key " + public(stranger):                                  func(p *pair) { p.server.Key, p.link.Identity = stranger, signature.KeyOf(stranger) },
	} {
		t.Run("", func(t *testing.T) {
			p := newPair(t)
			change(p)
			link := p.listen()
			p.serve()
			if p.await(want, func() bool { return p.logged(want) }); link.Connected() || p.logged("signer is connected") {
				t.Error("they are connected")
			}
		})
	}
}

func TestASecondSignerOnAFolderIsRefused(t *testing.T) {
	p := newPair(t)
	link := p.listen()
	p.serve()
	p.await("the signer", link.Connected)
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if err := Serve(ctx, p.server); !errors.Is(err, signrecord.ErrInUse) {
		t.Errorf("the second signer ended with %v", err)
	}
}
