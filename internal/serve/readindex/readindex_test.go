package readindex

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	roundTrip = 100 * time.Millisecond
	silent    = 0 // as the height of a peer that does not answer
)

// A rig is validator 0 at block 9, and peers that answer its polls with set heights.
type rig struct {
	mesh.Network
	*Poller
	head      *watch.Value[voter.Head]
	onAnswer  func(from int, msg []byte)
	peers     []atomic.Uint64
	polls     atomic.Int32
	lastPoll  atomic.Uint64
	questions atomic.Int32 // one for each peer that a poll has asked
	// lastHeard is when the peers fell silent, or zero if they have not.
	lastHeard time.Time
}

func newRig(t *testing.T, peers ...uint64) *rig {
	r := &rig{head: watch.New(voter.Head{Height: 9}), peers: make([]atomic.Uint64, len(peers))}
	for i, height := range peers {
		r.peers[i].Store(height)
	}
	r.Poller = New(Config{
		Validators: testkit.Genesis(1+len(peers), 1).Validators, Control: r, Head: r.head,
		Precommitted: func() (unit.Height, bool) { return 9, true },
	})
	go r.Run(t.Context())
	return r
}

func (r *rig) Handle(kind mesh.Kind, handler func(from int, msg []byte)) {
	if kind == mesh.KindPrecommitted {
		r.onAnswer = handler
	}
}

func (r *rig) LastHeard(int) time.Time {
	if r.lastHeard.IsZero() {
		return time.Now()
	}
	return r.lastHeard
}

func (r *rig) Broadcast(kind mesh.Kind, question []byte) {
	for i := range r.peers {
		r.Send(1+i, kind, question)
	}
}

func (r *rig) Send(to int, _ mesh.Kind, question []byte) bool {
	reply := answer{wire.Uint[uint64](wire.NewReader(question)), unit.Height(r.peers[to-1].Load())}
	r.questions.Add(1)
	if r.lastPoll.Swap(reply.number) != reply.number {
		r.polls.Add(1)
	}
	if reply.height != silent {
		time.AfterFunc(roundTrip, func() { r.onAnswer(to, reply.Append(nil)) })
	}
	return true
}

func TestAHeightIsConfirmedOnlyByAQuorumThatIsNoFurtherOn(t *testing.T) {
	for name, c := range map[string]struct {
		peers     []uint64
		confirmed bool
	}{
		"all are level":                          {[]uint64{9, 9, 9}, true},
		"one is down":                            {[]uint64{9, silent, 9}, true},
		"a liar claims a great height":           {[]uint64{9, 1 << 60, 9}, true},
		"only a liar is in reach":                {[]uint64{silent, 9, silent}, false},
		"a liar hides a block that it committed": {[]uint64{10, 1, 10}, false},
		"a liar and a laggard, of seven":         {[]uint64{9, 9, 9, 10, 10, 10}, false},
	} {
		bubble.Test(t, func(t *testing.T) {
			index, err := newRig(t, c.peers...).Confirm(t.Context())
			if c.confirmed && (err != nil || index != 9) || !c.confirmed && !errors.Is(err, ErrUnconfirmed) {
				t.Errorf("%s: the read index is %d, %v", name, index, err)
			}
		})
	}
}

func TestAQuestionIsNotAnsweredByAPollThatBeganBeforeIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 9, 9, 9)
		go r.Confirm(t.Context())
		time.Sleep(roundTrip / 2)
		for i := range r.peers {
			r.peers[i].Store(10)
		}
		time.AfterFunc(time.Second, func() { r.head.Store(voter.Head{Height: 10}) })
		if index, err := r.Confirm(t.Context()); err != nil || index != 10 {
			t.Errorf("block 10 was committed before the question, and the read index is %d, %v", index, err)
		}
	})
}

func TestALostPollIsRepeated(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 9, silent, silent)
		time.AfterFunc(roundTrip, func() { r.peers[1].Store(9) })
		if _, err := r.Confirm(t.Context()); err != nil {
			t.Error(err)
		}
	})
}

func TestAPollIsRepeatedOnlyToThoseWhoHaveNotAnswered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 9, 9, 9, silent, silent, silent)
		time.AfterFunc(roundTrip, func() { r.peers[3].Store(9) })
		if _, err := r.Confirm(t.Context()); err != nil || r.questions.Load() != 6+3 {
			t.Errorf("it took %d questions: %v", r.questions.Load(), err)
		}
	})
}

func TestQuestionsSharePolls(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 9, 9, 9)
		var asking sync.WaitGroup
		for range 1000 {
			asking.Go(func() { r.Confirm(t.Context()) })
		}
		asking.Wait()
		time.Sleep(time.Minute)
		if polls := r.polls.Load(); polls > 2 {
			t.Errorf("a thousand questions at once, and then none, took %d polls", polls)
		}
	})
}

// Polls that cannot help are work for every validator, just when blocks are slow for want of processors.
func TestAQuestionThatWaitsOnlyForItsBlockAsksNoMore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 10, 10, silent)
		time.AfterFunc(Patience-roundTrip, func() { r.head.Store(voter.Head{Height: 10}) })
		if index, err := r.Confirm(t.Context()); err != nil || index != 10 {
			t.Errorf("the read index is %d, %v", index, err)
		}
		if polls := r.polls.Load(); polls != 1 {
			t.Errorf("it took %d polls", polls)
		}
	})
}

func TestALostAnswerIsAskedForAgainThoughALiarHasGivenAnIndex(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 9, 1<<60, silent)
		time.AfterFunc(roundTrip, func() { r.peers[2].Store(9) })
		if index, err := r.Confirm(t.Context()); err != nil || index != 9 {
			t.Errorf("the read index is %d, %v", index, err)
		}
	})
}

func TestUnansweredPollsAreRepeatedLessAndLessOften(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 9, silent, silent)
		if _, err := r.Confirm(t.Context()); !errors.Is(err, ErrUnconfirmed) {
			t.Errorf("with half of the validators silent, the question gets %v", err)
		}
		if polls := r.polls.Load(); polls != 4 {
			t.Errorf("it took %d polls", polls)
		}
	})
}

// Bug 230. A client that is refused still needs time to ask for the node's own newest block.
func TestAQuestionIsRefusedSoonAfterTheQuorumIsGivenUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, silent, silent, silent)
		r.lastHeard = time.Now().Add(-time.Second)
		_, err := r.Confirm(t.Context())
		if silence := time.Since(r.lastHeard); !errors.Is(err, ErrUnconfirmed) || silence > Patience+askAgainAfter {
			t.Errorf("after %v of silence the answer is %v", silence, err)
		}
	})
}

func TestAStreamOfRefusalsCostsThreePollsASecondAmongSixty(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, slices.Repeat([]uint64{9}, 59)...)
		var refusals sync.WaitGroup
		for range 1000 {
			refusals.Go(func() {
				began := time.Now()
				if _, err := r.ConfirmUnhurried(t.Context()); err != nil || time.Since(began) > 360*time.Millisecond+roundTrip {
					t.Errorf("after %v: %v", time.Since(began), err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		refusals.Wait()
		if polls := r.polls.Load(); polls > 30 {
			t.Errorf("10 s of refusals made %d polls", polls)
		}
	})
}

func TestAQuestionDoesNotWaitWithRefusals(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, slices.Repeat([]uint64{9}, 59)...)
		began := time.Now()
		if _, err := r.ConfirmUnhurried(t.Context()); err != nil || time.Since(began) != roundTrip {
			t.Errorf("a lone refusal took %v: %v", time.Since(began), err)
		}
		var refusal sync.WaitGroup
		refusal.Go(func() { r.ConfirmUnhurried(t.Context()) })
		time.Sleep(time.Millisecond)
		began = time.Now()
		_, err := r.Confirm(t.Context())
		if refusal.Wait(); err != nil || time.Since(began) != roundTrip || r.polls.Load() != 2 {
			t.Errorf("a question and the refusal before it took %v and %d polls: %v", time.Since(began), r.polls.Load()-1, err)
		}
	})
}

// Bug 2780.
func TestAStreamOfRefusalsIsConfirmedInTheLargestNetworks(t *testing.T) {
	for _, validators := range []int{400, genesis.MaxValidators} {
		bubble.Test(t, func(t *testing.T) {
			r := newRig(t, slices.Repeat([]uint64{9}, validators-1)...)
			for i := range 3 {
				if _, err := r.ConfirmUnhurried(t.Context()); err != nil {
					t.Fatalf("refusal %d among %d: %v", i, validators, err)
				}
			}
		})
	}
}
