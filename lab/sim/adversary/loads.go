package main

// This file has the seeds in which nobody lies, but traders send more than a lane's equal share, or than all the lanes can carry.

import (
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// strangers is how many traders these seeds have beside the usual ones. Only those of a backlog have accounts.
const strangers = 96

func strangerName(n int) string { return fmt.Sprint("stranger ", n) }

func fundStrangers(g *genesis.Genesis) {
	for n := range strangers {
		g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address(strangerName(n)), Collateral: 1_000_000 * unit.USD})
	}
}

// signAs makes a stranger's envelope of so many copies of an action.
func (w *world) signAs(stranger, copies int, action envelope.Action) *envelope.Envelope {
	e := testkit.Sign(testkit.Key(strangerName(stranger)), w.traders.Reserve(copies), slices.Repeat([]envelope.Action{action}, copies)...)
	w.judge.Signed(e)
	return e
}

// flood has strangers send full envelopes of one action through one validator, so often, until the returned function is called.
func (w *world) flood(through *machine, every time.Duration, action envelope.Action) (stop func()) {
	isOver := false
	go func() {
		for n := 0; !isOver; n++ {
			time.Sleep(every)
			w.submit(through, w.signAs(n%strangers, envelope.MaxActions, action))
		}
	}()
	return func() { isOver = true }
}

// runBusyLane has one lane carry nearly all the orders while blocks are slow, so it has more than an equal share of a
// block uncommitted. Its cancels must get their receipts by floors all the same, long before their blocks.
func (w *world) runBusyLane() {
	const blockTime, promptly, leastTried = 2 * time.Second, 700 * time.Millisecond, 5
	w.siege = new(siege) // so that the usual quotes stay out
	equalShare := lane.MaxBlockWork / lane.Work(len(w.machines))
	w.settings.Gossip.Capacity = int(equalShare) // A lane's quota follows its share of this.
	w.begin()
	go w.reportOften()
	busy := dice.OneOf(w.machines...)
	perSecond := equalShare / 2 / envelope.MaxActions
	defer w.flood(busy, time.Second/time.Duration(perSecond), testkit.Place(envelope.Order{Side: unit.Buy, Price: 1, Size: 1}))()
	time.Sleep(5 * time.Second)
	w.slowness = func(*machine, *ledger.State) time.Duration { return blockTime }

	tried, late := 0, 0
	for range 16 {
		offer := w.traders.Quote()
		// The busy lane might shed the quote, and the cancel of no order is owed no receipt.
		if idle := dice.OneOf(w.those(func(m *machine) bool { return m != busy })...); !w.submit(idle, offer) {
			w.fail("%v has refused a quote, though its lane is idle", idle)
		}
		time.Sleep(500 * time.Millisecond)
		isBeyondShare := busy.running().Gossip.Stats().Backlog > equalShare
		w.sendCancel(busy, offer.Nonce, w.traders.CancelQuote(offer))
		isReceived := poll(promptly, func() bool { return w.judge.isReceived(offer.Nonce) })
		w.note("the busy lane has %d uncommitted, and %+v; received: %v", busy.running().Gossip.Stats().Backlog, w.judge.Top().State.Budget().LaneOf(busy.id), isReceived)
		if isBeyondShare {
			if tried++; !isReceived {
				late++
			}
		}
	}
	if tried < leastTried {
		w.fail("the seed could not be set up: the lane was beyond an equal share for only %d cancels", tried)
	}
	if late > 0 {
		w.fail("BUSY LANE WAITS: %d of %d cancels had no receipt after %v", late, tried, promptly)
	}
}

// runBacklog gives the validators more cancels than the network can carry in many seconds. Those get no receipts, so floors do
// not protect their quotes. Nothing may trade while a third of the validators have had cancels waiting, for a spell.
func (w *world) runBacklog() {
	const quotesEach, toBeKnown, watchFor = 20, 3 * time.Second, 5 * time.Second
	w.siege, w.settings.Gossip.Capacity = new(siege), 2000
	w.begin()
	go w.reportOften()
	usual := w.judge.measurePace()
	quote := w.traders.Quote().Actions[0]
	var placed []*envelope.Envelope
	for n := range strangers {
		placed = append(placed, w.signAs(n, quotesEach, quote))
		w.submit(dice.OneOf(w.machines...), placed[n])
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(time.Second)
	w.judge.mayHalt = true
	for i := range unit.ID(quotesEach) {
		for n, e := range placed {
			w.submit(w.machines[n%len(w.machines)], w.signAs(n, envelope.MaxActions, envelope.Action{Kind: envelope.Cancel, Target: e.Nonce + i}))
		}
		time.Sleep(time.Millisecond)
	}
	isBackedUp := func() bool {
		return powerOf(w.those(func(m *machine) bool { return m.running().Gossip.Stats().Load.BackedUp })) > w.f()
	}
	if !poll(30*time.Second, isBackedUp) || poll(toBeKnown, func() bool { return !isBackedUp() }) {
		w.fail("the seed could not be set up: cancels did not stay backed up")
	}
	began := time.Now()
	poll(watchFor, func() bool { return !isBackedUp() })
	if w.judge.lastOpen.After(began) {
		w.fail("QUOTES ARE BARE: orders could fill %v after a third of the validators had cancels waiting", toBeKnown)
	}
	if !poll(rebuildWithin, func() bool { return w.judge.lastOpen.After(began) }) {
		w.fail("trading has not resumed after a backlog of cancels")
	}
	w.judge.mayHalt = false
	w.judge.requireRecovery(usual)
}
