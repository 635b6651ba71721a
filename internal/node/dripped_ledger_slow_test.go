package node

import (
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/serve/follow"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A drippingPort writes just fast enough for an observer not to give a ledger up.
type drippingPort struct{ net.Listener }

type drippingConn struct{ net.Conn }

func (p drippingPort) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	return drippingConn{conn}, err
}

func (c drippingConn) Write(b []byte) (int, error) {
	const bytesPerSecond = 1280 << 10
	time.Sleep(time.Duration(len(b)) * time.Second / bytesPerSecond)
	return c.Conn.Write(b)
}

// An observer that starts behind has two upstreams. The first drips a long false ledger, and the second is honest.
// docs/internals/following.md says that one liar among several can delay blocks by just under 600 ms.
func TestOneUpstreamThatDripsAFalseLedgerDoesNotHoldUpAnObserver(t *testing.T) {
	n := newObservedNetwork(t)
	for _, accounts := range []int{1, 1_000_000} { // the first is the control; the limit of 512 MiB allows over ten times the second
		t.Run(fmt.Sprint(accounts, " false accounts"), func(t *testing.T) {
			forged := *n.genesis
			forged.Accounts = make([]genesis.Account, accounts)
			for i := range forged.Accounts {
				binary.BigEndian.PutUint64(forged.Accounts[i].Address[:], uint64(i+1))
				forged.Accounts[i].Collateral = 1000 * unit.USD
			}
			state := ledger.New(&forged)

			port, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			cfg, _ := n.observerConfig(t, port.Addr().String(), n.honest)
			cfg.Settings.StateSyncAfter = 2
			server := follow.NewServer(follow.ServerConfig{
				Genesis: n.genesis, Key: config.NewKey(), Source: n.lender, Archive: n.lender.archive, Logger: cfg.Logger,
				Head:       watch.New(voter.Head{Height: n.lender.voter.Head.Load().Height, State: state}),
				Previews:   watch.New[*follow.Preview](nil),
				Admission:  func() follow.Admission { return follow.Admission{Keys: []unit.Key{signature.KeyOf(cfg.Key)}} },
				BookHeight: func() unit.Height { return n.lender.replica.Position.Load().Height },
			})
			var serving sync.WaitGroup
			t.Cleanup(serving.Wait)
			serving.Go(func() { _ = server.Serve(t.Context(), drippingPort{port}) })
			observer, _ := launch(t, cfg)

			began := time.Now()
			for status := new(pb.GetStatusResponse); status.Height < 10 || status.CatchingUp; time.Sleep(100 * time.Millisecond) {
				if s, err := observer.GetStatus(t.Context(), connect.NewRequest(&pb.GetStatusRequest{})); err == nil {
					status = s.Msg
				}
				if time.Since(began) > 20*time.Second {
					t.Fatalf("after 20 s the observer is at height %d, though its honest upstream is at %d", status.Height, n.lender.voter.Head.Load().Height)
				}
			}
		})
	}
}
