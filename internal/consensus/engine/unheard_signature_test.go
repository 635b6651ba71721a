package engine

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/consensus/remotesigner"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

// linkThatDies is the link of a validator whose prevote at some height is signed, and reaches no peer.
type linkThatDies struct {
	*remotesigner.Link
	height int64
	dead   atomic.Bool
}

func (l *linkThatDies) SignVote(v *cmtproto.Vote) error {
	if v.Height < l.height {
		return l.Link.SignVote(v)
	}
	if unheard := *v; !l.dead.Load() && l.Link.SignVote(&unheard) == nil {
		l.dead.Store(true)
	}
	return errors.New("the machine has died")
}

// deafFrom is the consensus reactor of a validator whose network fails once its app has reached some height.
type deafFrom struct {
	p2p.Reactor
	deaf func() bool
}

func (r deafFrom) Receive(e p2p.Envelope) {
	if !r.deaf() {
		r.Reactor.Receive(e)
	}
}

// One validator of four is down. Another's network fails, so it prevotes nil, and nobody hears that but its signer.
// It is then started on another machine. "Losing either disk, or both, is no worse than losing the one."
func TestASignatureThatNeverLeftTheSignerDoesNotHaltTheChain(t *testing.T) {
	const height = 6
	for name, lost := range map[string]struct{ disk, record bool }{
		"control: no disk is lost":     {},
		"control: both disks are lost": {disk: true, record: true},
		"the validator's disk is lost": {disk: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t, 4)
			turn := func(later int) int { return w.configs[0].Turns[(height-1+later)%4] }
			victim, up := turn(2), []int{turn(0), turn(1), turn(2)}
			key, quiet := signature.KeyOf(testKey(victim)), slog.New(slog.DiscardHandler)
			address, record := "tcp://"+freeAddresses(t, 1)[0], filepath.Join(t.TempDir(), "last-signature.json")
			link, err := remotesigner.Listen(remotesigner.LinkConfig{Address: address, ChainID: "test", ConsensusKey: key, NodeKey: testKey(victim), Identity: key, Logger: quiet})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { link.Close() })
			serve := func() (stop func()) {
				ctx, cancel := context.WithCancel(t.Context())
				var serving sync.WaitGroup
				serving.Go(func() {
					_ = remotesigner.Serve(ctx, remotesigner.ServeConfig{Address: address, ChainID: "test", Key: testKey(victim), NodeKey: key, Record: record, Logger: quiet})
				})
				t.Cleanup(serving.Wait)
				return func() { cancel(); serving.Wait() }
			}
			stopSigner := serve()
			await(t, "the signer", link.Connected)

			dying := &linkThatDies{Link: link, height: height}
			w.configs[victim].Remote = dying
			firstApp := w.apps[victim]
			isCutOff := func() bool { return firstApp.height() >= height-1 }
			w.configs[victim].Tap = func(r p2p.Reactor) p2p.Reactor { return deafFrom{r, isCutOff} }
			w.configs[victim].Absent = func(int) bool { return isCutOff() }
			w.start(w.all()...)
			w.reach(2, w.all()...)
			w.engines[turn(3)].Stop()
			await(t, "the prevote that nobody hears", dying.dead.Load)
			w.engines[victim].Stop()
			if w.apps[turn(1)].height() != height-1 {
				t.Fatal("the test could not be set up: the chain did not wait for the victim")
			}

			if lost.record {
				stopSigner()
				if err := os.Remove(record); err != nil {
					t.Fatal(err)
				}
				serve()
			}
			if lost.disk {
				w.configs[victim].Dir, w.apps[victim] = t.TempDir(), &chainApp{pace: 50 * time.Millisecond}
			}
			w.configs[victim].Remote, w.configs[victim].Tap = link, nil
			w.configs[victim].Absent = nil
			w.start(victim)
			if lost.record { // Nothing is left to show what it signed, and the validator that is down may have seen it.
				w.goAhead(victim, height-1)
			}
			for deadline := time.Now().Add(30 * time.Second); w.apps[victim].height() < height; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					open, round := w.engines[victim].Round()
					t.Fatalf("no block in 30s, with three validators of four up. The victim is at height %d, round %d, and says that it votes (%v)",
						open, round, w.engines[victim].Voting())
				}
			}
			w.reach(height+2, up...)
		})
	}
}
