package witness

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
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

func TestAProposerThatHearsNoGossipStillProposesFills(t *testing.T) {
	n := newNetwork(t)
	n.orders.Relays[3].Blackhole(true)
	n.send(1, "ana", order(unit.Sell), 0)
	n.commit(0)
	n.awaitBooks(0, 1, 2)
	n.send(2, "ben", order(unit.Buy), 0, 1, 2)
	if r := n.commit(3); len(r.Fills) != 1 {
		t.Fatalf("%d fills, want 1", len(r.Fills))
	}
	if at := n.validators[3].Replica.Position.Load(); at.Height != 0 {
		t.Fatalf("the deaf validator's book reached height %d", at.Height)
	}
	n.orders.Relays[3].Blackhole(false)
	n.awaitBooks(3)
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

func TestAnEarlyBlockGathersEnoughSignaturesToSpareLaggardsAWait(t *testing.T) {
	n := newNetwork(t)
	early := n.prepare(1, n.propose(0))
	if n.validators[1].headerToSave(early) != nil {
		t.Error("fewer than f+2 have signed it, though all four could and its parent has not committed")
	}
}

func TestWhatAWitnessRefuses(t *testing.T) {
	for name, spoil := range map[string]func(*network, *request){
		"a time in the future": func(_ *network, q *request) { q.Time += 3600 * unit.Second },
		"a time long past":     func(_ *network, q *request) { q.Time -= 3600 * unit.Second },
		"too few lanes":        func(_ *network, q *request) { q.Cut = q.Cut[1:] },
		"an unknown source":    func(_ *network, q *request) { q.Source = 4 },
		"a cut that hides a cancel": func(n *network, q *request) {
			n.send(2, "ana", envelope.Action{Kind: envelope.CancelAll}, 1)
			time.Sleep((lane.LevelTolerance + 100*unit.Millisecond).Duration())
			n.send(0, "ben", order(unit.Buy), 1)
			witness := n.validators[1]
			q.Cut, q.Time = witness.choose(witness.Head.Load()), unit.TimeOf(time.Now())
			q.Cut[2] = block.Tip{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			fair := func() request {
				return request{slot: n.first(), Time: unit.TimeOf(time.Now()), Cut: make(block.Cut, 4)}
			}
			if v := n.ask(fair(), time.Minute); v == nil || !v.Signed {
				t.Fatalf("a fair request got %+v", v)
			}
			q := fair()
			spoil(n, &q)
			if v := n.ask(q, time.Minute); v == nil || v.Signed {
				t.Fatalf("got %+v, want a refusal", v)
			}
		})
	}
}

func TestAWitnessWorksOnlyForTheProposer(t *testing.T) {
	n := newNetwork(t)
	n.proposer.Store(2)
	if v := n.ask(request{slot: n.first(), Time: unit.TimeOf(time.Now()), Cut: make(block.Cut, 4)}, 500*time.Millisecond); v != nil {
		t.Fatalf("got %+v out of turn", v)
	}
}

// deafMesh delivers nothing.
type deafMesh struct{ mesh.Network }

func (deafMesh) Handle(mesh.Kind, func(int, []byte)) {}

func TestNineteenLiarsCannotSteerTheTally(t *testing.T) {
	g := testkit.Genesis(60, 1)
	honest := &result{Header: block.Header{Height: 1, Body: unit.Sum([]byte("body"))}, Body: []byte("body")}
	forged := &result{Header: block.Header{Height: 1, Body: unit.Sum([]byte("lies"))}, Body: []byte("lies")}
	tl := newTally(g, 7)
	sign := func(from, key int, request unit.Time, r *result) {
		hash := r.Header.Hash()
		tl.count(unit.Validator(from), &verdict{request, true, hash, signature.Sign(testkit.ValidatorKey(key), block.WitnessMessage(g.ChainID, hash))})
	}
	for liar := range 19 {
		sign(liar, liar, 7, forged)
		sign(liar, liar, 7, forged)
	}
	sign(58, 0, 7, forged)  // not its key
	sign(59, 59, 6, forged) // an answer to another request
	tl.keep(forged)
	if tl.txs() != nil {
		t.Fatal("19 signatures made a block")
	}
	for v := 38; v >= 19; v-- {
		sign(v, v, 7, honest)
	}
	if tl.keep(&result{honest.Header, forged.Body}); tl.txs() != nil {
		t.Fatal("a false body was taken for the certified header")
	}
	if v, ok := tl.nextToAsk(); !ok || v != 38 {
		t.Fatalf("asks %d for the body, want the first honest signer", v)
	}
	tl.keep(honest)
	txs := tl.txs()
	if txs == nil || !bytes.Equal(txs[1], honest.Body) {
		t.Fatalf("got %q, want the honest block", txs)
	}
	if err := block.Certificate(wire.List[block.Endorsement](wire.NewReader(txs[2]), 60)).Verify(g, &honest.Header); err != nil {
		t.Fatal(err)
	}
}

func TestLiarsAndOneMistakenWitnessCannotCutARoundShort(t *testing.T) {
	tl := newTally(testkit.Genesis(60, 1), 7)
	for v := range unit.Validator(41) {
		if tl.lost(true) || tl.lost(false) != (v >= 20) {
			t.Fatalf("after %d refusals: lost at once %v, lost in the end %v", v, tl.lost(true), tl.lost(false))
		}
		tl.count(v, &verdict{Request: 7})
	}
	if !tl.lost(true) {
		t.Fatal("still waiting, with only 19 left to sign")
	}
}

func TestAValidatorThatLacksGossipBorrowsThoughItsBookIsCurrent(t *testing.T) {
	n := newNetwork(t)
	n.orders.Relays[3].Blackhole(true)
	n.send(1, "ana", order(unit.Sell), 0, 1, 2)
	n.send(2, "ben", order(unit.Buy), 0, 1, 2)
	meshtest.Eventually(t, "it knows that it is behind", n.validators[3].gossip.Behind)
	if r := n.commit(3); len(r.Fills) != 1 {
		t.Fatalf("%d fills, want 1", len(r.Fills))
	}
}

func FuzzMessages(f *testing.F) {
	f.Add((&request{Cut: make(block.Cut, 2)}).Append(nil))
	f.Add((&loan{Cut: make(block.Cut, 2)}).Append(nil))
	f.Add((&verdict{Signed: true}).Append(nil))
	f.Add((&result{Body: []byte("body")}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		testkit.Canonical[borrow](t, b)
		testkit.Canonical[loan](t, b)
		testkit.Canonical[request](t, b)
		testkit.Canonical[verdict](t, b)
		testkit.Canonical[fetch](t, b)
		testkit.Canonical[result](t, b)
	})
}

func TestABorrowerThatWasCheatedNoLongerTakesTheFirstOffer(t *testing.T) {
	var l lenders
	if !l.takeAtOnce(1) {
		t.Fatal("waits for more offers with no reason to")
	}
	if l.failed(1, 19); !l.shuns(1) || l.takeAtOnce(2) {
		t.Fatal("the next liar need only be quickest")
	}
	if l.served(3); !l.takeAtOnce(3) || l.takeAtOnce(2) {
		t.Fatal("does not keep to the lender that served it")
	}
	if l.failed(3, 19); l.takeAtOnce(3) {
		t.Fatal("still trusts a lender that betrayed it")
	}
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
	// Two others are enough to certify the block. This test's turns would not let its proposer take it up after the commit.
	meshtest.Eventually(t, "it has witnessed its own block", func() bool {
		header, err := wire.Decode[block.Header](ready[0])
		return err == nil && slices.Contains(v.signedHeaders.Load(), header.Hash())
	})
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

func TestALiarsCutIsTakenOverAndNotMatchedAgain(t *testing.T) {
	n := newNetwork(t)
	n.send(0, "ana", order(unit.Buy), 0, 1, 2, 3)
	next := n.validators[1]
	honest := n.propose(0)
	meshtest.Eventually(t, "the next proposer has matched", func() bool { return next.lastMatched(n.first()).Load() != nil })
	if bytes.Equal(n.propose(1)[0], honest[0]) {
		t.Fatal("the cut of an honest failure was taken over")
	}
	next.outlook().caughtFirst.Store(true)
	// On a slow machine the cut can go stale first, which is then no test of this.
	meshtest.Eventually(t, "a block is inherited", func() bool {
		failed := n.propose(0)
		held, q := next.Replica.Position.Load().Next, next.lastMatched(n.first()).Load()
		n.send(2, "ben", order(unit.Sell), 1)
		return q != nil && bytes.Equal(n.propose(1)[0], failed[0]) && next.Replica.Position.Load().Next == held
	})
	stale := *next.lastMatched(n.first()).Load()
	stale.Time -= unit.Time(cutLife.Microseconds())
	stale.proposer = 0
	next.lastMatched(n.first()).Store(&stale)
	if r := n.commit(1); len(r.Fills) != 1 {
		t.Fatalf("%d fills; a stale cut was taken over", len(r.Fills))
	}
}
