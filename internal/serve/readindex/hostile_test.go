package readindex

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A hostileNetwork has seven validators. Two liars commit blocks with three honest ones, and leave out validators 0 and 1.
// So one old answer of the three is enough for a wrong index.
type hostileNetwork struct {
	mesh.Network
	onAnswer  func(from int, msg []byte)
	committed atomic.Uint64
	dice      *rand.Rand // belongs to the Poller's Run
}

func (n *hostileNetwork) Handle(kind mesh.Kind, handler func(from int, msg []byte)) {
	if kind == mesh.KindPrecommitted {
		n.onAnswer = handler
	}
}

func (n *hostileNetwork) LastHeard(int) time.Time { return time.Now() }

// Broadcast has the liars answer for polls still to come too. Honest answers are lost, delayed and repeated.
func (n *hostileNetwork) Broadcast(_ mesh.Kind, question []byte) {
	number := wire.Uint[uint64](wire.NewReader(question))
	deliver := func(from int, reply answer) {
		delay := time.Duration(n.dice.IntN(900)) * time.Millisecond
		time.AfterFunc(delay, func() { n.onAnswer(from, reply.Append(nil)) })
	}
	for _, from := range []int{5, 6} {
		deliver(from, answer{number + n.dice.Uint64N(3), 0})
	}
	deliver(1, answer{number, 0})
	for _, from := range []int{2, 3, 4} {
		for range n.dice.IntN(3) {
			deliver(from, answer{number, unit.Height(n.committed.Load())})
		}
	}
}

// Send has every peer answer a repeated poll, whether it was asked or not.
func (n *hostileNetwork) Send(_ int, kind mesh.Kind, question []byte) bool {
	n.Broadcast(kind, question)
	return true
}

func TestNoOrderOfAnswersGivesAnIndexBelowACommittedBlock(t *testing.T) {
	for seed := range uint64(10) {
		bubble.Test(t, func(t *testing.T) {
			n := &hostileNetwork{dice: rand.New(rand.NewPCG(seed, 0))}
			head := watch.New(voter.Head{})
			p := New(Config{
				Validators: testkit.Genesis(7, 1).Validators, Control: n, Head: head,
				Precommitted: func() (unit.Height, bool) { return 0, true },
			})
			go p.Run(t.Context())
			var asking sync.WaitGroup
			var confirmed atomic.Int32
			for range 100 {
				before := unit.Height(n.committed.Add(1))
				asking.Go(func() {
					index, err := p.Confirm(t.Context())
					if err != nil {
						return
					}
					confirmed.Add(1)
					if index < before {
						t.Errorf("seed %d: the index is %d, though block %d was committed before the question", seed, index, before)
					}
				})
				time.Sleep(50 * time.Millisecond)
				head.Store(voter.Head{Height: before})
			}
			asking.Wait()
			if confirmed.Load() == 0 {
				t.Errorf("seed %d: no question was confirmed", seed)
			}
		})
	}
}
