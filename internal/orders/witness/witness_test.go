package witness

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestACancelBelowTheCutBeatsAnEarlierTaker(t *testing.T) {
	n := newNetwork(t)
	quote := n.send(1, "ana", order(unit.Sell), 0)
	n.commit(0)
	n.awaitBooks(3)
	n.send(2, "ben", order(unit.Buy), 3)
	n.send(1, "ana", envelope.Action{Kind: envelope.Cancel, Target: quote}, 3)
	if r := n.commit(3); len(r.Fills) != 0 || len(r.Body.Orders) != 0 || r.Header.Book.Orders != 1 {
		t.Fatalf("%d fills, %d orders in the block, %d resting; want only the taker resting", len(r.Fills), len(r.Body.Orders), r.Header.Book.Orders)
	}
	n.awaitBooks(0, 1, 2, 3)
}

func TestTheNextBlockIsWitnessedWhileThisOneAwaitsItsVotes(t *testing.T) {
	n := newNetwork(t)
	n.send(1, "ana", order(unit.Sell), 0)
	first := n.propose(0)
	n.send(2, "ben", order(unit.Buy), 1)
	early := n.prepare(1, first)
	if _, asks, _, _ := n.validators[1].Replica.Depth(0, 1); len(asks) != 0 {
		t.Fatal("an order shows in the depth before its block has committed")
	}
	n.decide(0, first)
	second := n.propose(1)
	if r := n.decide(1, second); !bytes.Equal(second[0], early[0]) || len(r.Fills) != 1 {
		t.Fatalf("%d fills; want the early block, with one", len(r.Fills))
	}
	n.awaitBooks(0, 1, 2, 3)
}

func TestAnEarlyBlockDiesWithItsParent(t *testing.T) {
	n := newNetwork(t)
	quote := n.send(1, "ana", order(unit.Sell), 0)
	first := n.propose(0)
	n.send(2, "ben", order(unit.Buy), 1)
	early := n.prepare(1, first)
	n.decide(0, nil) // an empty block wins instead
	n.send(1, "ana", envelope.Action{Kind: envelope.Cancel, Target: quote}, 1)
	if _, err := n.validators[2].voter.Check(2, early); err == nil {
		t.Fatal("a block on a parent that never committed passed")
	}
	if r := n.commit(1); len(r.Fills) != 0 {
		t.Fatalf("%d fills of a cancelled quote", len(r.Fills))
	}
	n.awaitBooks(0, 1, 2, 3)
}

// With a third of the validators down, a vote and the skipped rounds after it often take a second.
func TestAnEarlyBlockOutlastsASlowVoteOnItsParentButNotAStall(t *testing.T) {
	for wait, isKept := range map[time.Duration]bool{800 * time.Millisecond: true, cutLife: false} {
		n := newNetwork(t)
		first := n.propose(0)
		early := n.prepare(1, first)
		n.decide(0, first)
		n.validators[1].early.cutTime = unit.TimeOf(time.Now().Add(-wait))
		if got := slices.Equal(n.propose(1)[0], early[0]); got != isKept {
			t.Errorf("after %v, that the early block is proposed is %v", wait, got)
		}
	}
}

func TestWhatAWitnessRefuses(t *testing.T) {
	for name, spoil := range map[string]func(*network, *Request){
		"a time in the future": func(_ *network, q *Request) { q.Time += 3600 * unit.Second },
		"a time long past":     func(_ *network, q *Request) { q.Time -= 3600 * unit.Second },
		"too few lanes":        func(_ *network, q *Request) { q.Cut = q.Cut[1:] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			fair := func() Request {
				return Request{slot: n.first(), Time: unit.TimeOf(time.Now()), Cut: make(block.Cut, 4)}
			}
			if err := n.ask(fair(), time.Minute); err != nil {
				t.Fatalf("a fair request got %v", err)
			}
			q := fair()
			spoil(n, &q)
			if err := n.ask(q, time.Minute); !isRefusal(err) {
				t.Fatalf("got %v, want a refusal", err)
			}
		})
	}
}

func TestAWitnessWorksOnlyForTheProposer(t *testing.T) {
	n := newNetwork(t)
	n.proposer.Store(2)
	if err := n.ask(Request{slot: n.first(), Time: unit.TimeOf(time.Now()), Cut: make(block.Cut, 4)}, time.Minute); err != errAbstain {
		t.Fatalf("got %v out of turn", err)
	}
}

// After most validators have lost their disks, no block commits until one of them witnesses the survivor's.
func TestAValidatorThatGetsItsBookDuringATurnWitnessesThatTurnsCut(t *testing.T) {
	n := newNetwork(t)
	late := n.validators[1]
	withBook := late.Replica.Position.Load()
	late.Replica.Position.Store(replica.Position{})
	answered := make(chan error, 1)
	request := &Request{slot: n.first(), Time: unit.TimeOf(time.Now()), Cut: make(block.Cut, 4)}
	late.desks[0].ask(request, func(_ *match.Result, err error) { answered <- err })
	select {
	case err := <-answered:
		t.Fatalf("it answered %v before it had a book", err)
	case <-time.After(100 * time.Millisecond):
	}
	late.Replica.Position.Store(withBook)
	if err := <-answered; err != nil {
		t.Fatalf("with its book, it answered %v", err)
	}
}

// deafMesh delivers nothing.
type deafMesh struct{ mesh.Network }

func (deafMesh) Handle(mesh.Kind, func(int, []byte)) {}

func TestAValidatorThatLacksGossipAsksNobodyToMatchAnEarlyCut(t *testing.T) {
	n := newNetwork(t)
	n.orders.Relays[3].Blackhole(true)
	n.send(1, "ana", order(unit.Sell), 0, 1, 2)
	n.send(2, "ben", order(unit.Buy), 0, 1, 2)
	deaf := n.validators[3]
	meshtest.Eventually(t, "it knows that it is behind", deaf.gossip.Behind)
	n.proposer.Store(3)
	deaf.Prepare(deaf.Head.Load())
	if <-deaf.early.done; deaf.early.txs != nil || deaf.desks[3].inbox.Load() != nil {
		t.Error("it has asked for a cut that is not level")
	}
	if r := n.commit(0); len(r.Fills) != 1 {
		t.Fatalf("the next proposer has %d fills, want 1", len(r.Fills))
	}
	n.orders.Relays[3].Blackhole(false)
	n.awaitBooks(3)
}

func FuzzRequest(f *testing.F) {
	f.Add((&Request{Cut: make(block.Cut, 2)}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) { testkit.Canonical[Request](t, b) })
}

func TestTheNextRoundCanBeginOnABlockThatIsOnlyWitnessed(t *testing.T) {
	n := newNetwork(t)
	n.send(0, "ana", order(unit.Buy), 0, 1, 2, 3)
	first, next := n.propose(0), n.validators[1]
	var witnessed voter.Head
	meshtest.Eventually(t, "the next proposer has matched", func() bool {
		witnessed = voter.Head{Height: 1, State: next.Replica.Position.Load().Next}
		return witnessed.State != nil
	})
	n.send(2, "ben", order(unit.Sell), 0, 1, 2, 3)
	n.next.Store(1)
	began := func(on voter.Head) bool {
		next.desks[0].prepareNext(t.Context(), n, on)
		next.proposing.Lock()
		defer next.proposing.Unlock()
		return next.early != nil && next.early.slot == slotAfter(on)
	}
	if began(voter.Head{Height: 1, State: next.Head.Load().State}) {
		t.Error("a round began on a block that the book does not hold")
	}
	meshtest.Eventually(t, "the round begins", func() bool { return began(witnessed) })
	n.decide(0, first)
	if fills := n.commit(1).Fills; len(fills) != 1 {
		t.Errorf("the second block has %d fills", len(fills))
	}
}

func TestAProposerWithTwoHeightsInARowKeepsTheBlockThatItHasReady(t *testing.T) {
	n := newNetwork(t)
	n.send(1, "ana", order(unit.Sell), 0)
	first := n.propose(0)
	ready, v := n.prepare(1, first), n.validators[1]
	n.decide(0, first)
	var own voter.Head
	meshtest.Eventually(t, "it has matched its own block", func() bool {
		at := v.Replica.Position.Load()
		own = voter.Head{Height: 2, State: at.Next}
		return at.At(1) && at.Next != nil
	})
	v.desks[1].prepareNext(t.Context(), n, own)
	if proposed := n.propose(1); !bytes.Equal(proposed[0], ready[0]) {
		t.Error("the block that was ready was dropped, and another witnessed")
	}
}
