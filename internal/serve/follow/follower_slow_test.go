package follow

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A smallBufferPort gives its connections the buffer of a slow path. On loopback they would have megabytes.
type smallBufferPort struct{ net.Listener }

func (p smallBufferPort) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	if err == nil {
		err = conn.(*net.TCPConn).SetWriteBuffer(64 << 10)
	}
	return conn, err
}

// A downstream asks for the ledger as often as it may, and reads each at 64 KiB a second. Its upstream holds
// at most maxHeld large answers for it, and an old ledger is the largest that there is.
func TestADownstreamThatReadsSlowlyHoldsFewOldLedgers(t *testing.T) {
	t.Parallel()
	const requests = 8
	g := testkit.Genesis(1, 1)
	for i := range 150_000 { // some megabytes; the design peak's ledger has 12
		g.Accounts = append(g.Accounts, genesis.Account{Address: unit.Address{byte(i >> 16)}.Subaccount(uint16(i)), Collateral: unit.USD})
	}
	blocks, err := archive.Open(t.TempDir(), archive.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer blocks.Close()
	head := watch.New(voter.Head{State: ledger.New(g)})
	server := NewServer(ServerConfig{
		Genesis: g, Key: testkit.ValidatorKey(0), Admission: func() Admission { return Admission{Strangers: 1} },
		Archive: blocks, Head: head, Logger: slog.New(slog.DiscardHandler),
	})
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- server.Serve(ctx, smallBufferPort{port}) }()
	defer func() { stop(); <-served }()
	identity, err := tlsConfig(testkit.Key("stranger"), func(unit.Key) error { return nil })
	if err != nil {
		t.Fatal(err)
	}

	var ledgers []weak.Pointer[ledger.State]
	advance := func() {
		next := voter.Head{Height: head.Load().Height + 1}
		next.State = head.Load().State.Reset(next.Height).State
		blocks.PublishBlock(archive.Block{Height: next.Height})
		head.Store(next)
	}
	for range requests {
		advance()
		ledgers = append(ledgers, weak.Make(head.Load().State))
		conn, err := tls.Dial("tcp", port.Addr().String(), identity)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_ = conn.NetConn().(*net.TCPConn).SetReadBuffer(64 << 10)
		fmt.Fprintf(conn, "POST /ledger HTTP/1.1\r\nHost: upstream\r\nContent-Length: 0\r\n%s: %s\r\n%s: %s\r\n%s: %s\r\n\r\n",
			versionHeader, protocolVersion, genesisHeader, server.greeting.genesis, upgradeHeader, server.greeting.upgrade)
		go func() {
			for err := error(nil); err == nil; err = watch.Sleep(ctx, time.Second) {
				if _, err := io.CopyN(io.Discard, conn, 64<<10); err != nil {
					return
				}
			}
		}()
		time.Sleep(ledgerEvery + 100*time.Millisecond)
	}
	advance()
	runtime.GC()
	held := 0
	for _, l := range ledgers {
		if l.Value() != nil {
			held++
		}
	}
	if held > maxHeld {
		t.Errorf("one stranger has made %d requests, and its upstream holds %d old ledgers for it", requests, held)
	}
}
