package admission

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	rate    unit.Work = 4_000
	tick              = 50 * unit.Millisecond
	haltGap           = 5 * unit.Second

	nonceBehind = 30 * unit.Second
)

// oneMarket is the terms of a block with one outcome, of a plain order.
var oneMarket = []match.Terms{{}}

// A rig is a Queue with an empty book, a clock, and a lane whose blocks keep up unless it is halted.
type rig struct {
	*testing.T
	*Queue
	now     unit.Time
	lastID  unit.ID
	total   unit.Work // of the budget; with 0, the network never has room
	room    unit.Work // of the lane's credit
	halted  bool
	carried []*envelope.Envelope

	window, backlog, totalBacklog unit.Work
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, Queue: New(haltGap, nonceBehind), now: 1_000_000 * unit.Second}
	r.Adopt(NewBook(), r.now, r.now)
	r.SetTerms(Terms{Rate: rate, CutTime: r.now})
	r.wait(10 * unit.Second)
	return r
}

func (r *rig) wait(d unit.Time) {
	for end := r.now + d; r.now < end; {
		r.now += tick
		if !r.halted {
			r.SetTerms(Terms{
				Rate: rate, Total: r.total, Room: r.room, Window: r.window, Backlog: r.backlog, TotalBacklog: r.totalBacklog,
				CutTime: r.now, CancelOnly: r.terms.CancelOnly,
			})
			r.Reached(r.now)
		}
		r.Tick(r.now)
		r.drain()
	}
}

// hear has another lane carry an envelope.
func (r *rig) hear(e *envelope.Envelope) { r.Heard(1, r.now, []*envelope.Envelope{e}, r.now) }

func (r *rig) halt() {
	r.halted = true
	r.SetTerms(Terms{Rate: rate, CutTime: r.now, Pending: r.now})
}

func (r *rig) drain() {
	for e := r.Next(lane.MaxBlockWork, r.now); e != nil; e = r.Next(lane.MaxBlockWork, r.now) {
		r.carried = append(r.carried, e)
	}
}

func account(number int) (a unit.Address) {
	binary.BigEndian.PutUint64(a[:], uint64(number))
	return a
}

// envelope makes one of a realistic size. Nothing here checks a signature.
func (r *rig) envelope(from int, actions ...envelope.Action) *envelope.Envelope {
	nonce := max(r.lastID+1, unit.ID(r.now))
	r.lastID = nonce + unit.ID(len(actions))
	hash := unit.Sum(binary.BigEndian.AppendUint64(nil, uint64(nonce)))
	return &envelope.Envelope{
		Seal:        envelope.Seal{Account: account(from), Signer: account(from), Nonce: nonce},
		Actions:     actions,
		Raw:         make([]byte, 110+18*len(actions)),
		Fingerprint: unit.Fingerprint(hash[:len(unit.Fingerprint{})]),
	}
}

func (r *rig) offer(e *envelope.Envelope) error {
	early := r.Check(e, r.now)
	err := r.Offer(e, r.now)
	taken := err == nil || errors.Is(err, ErrPlacementsShed) || errors.Is(err, ErrCancelsShelved)
	if early != nil && early != err || !taken && early == nil {
		r.Fatalf("Check said %v, and Offer %v", early, err)
	}
	r.drain()
	return err
}

var place = envelope.Action{Kind: envelope.Place}

func cancel(id unit.ID) envelope.Action { return envelope.Action{Kind: envelope.Cancel, Target: id} }

// rest puts an order into the committed book.
func (r *rig) rest(owner int, id unit.ID) {
	r.Followed([]block.Statement{{Account: account(owner), Outcomes: []block.Outcome{{ID: id, Status: block.Resting}}}}, oneMarket)
}

// fill has many accounts place orders until even a new one is refused.
func (r *rig) fill() {
	for from := 1_000; r.offer(r.envelope(from, place)) == nil; from++ {
		if from > 1_000_000 {
			r.Fatal("the queue has no bound")
		}
	}
}

func (r *rig) hasCarried(e *envelope.Envelope) bool {
	return slices.ContainsFunc(r.carried, func(c *envelope.Envelope) bool { return c.Fingerprint == e.Fingerprint })
}

func TestALaneUnderOverloadCarriesItsRateAndNoMore(t *testing.T) {
	r := newRig(t)
	const seconds = 30
	for range seconds * unit.Second / tick {
		for from := range 500 {
			_ = r.offer(r.envelope(from, place))
		}
		r.wait(tick)
	}
	var carried cost
	for _, e := range r.carried {
		carried += costOf(e)
	}
	if got := carried.work() / seconds; got < rate*99/100 || got > rate*105/100 {
		t.Errorf("it carried %d a second, at a rate of %d", got, rate)
	}
	r.wait(placementDebt)
	if e := r.envelope(1, place); r.offer(e) != nil || !r.hasCarried(e) {
		t.Error("the lane is not back to normal after the overload")
	}
}

// carriesOf offers the lane placements at some rate for a time, while other lanes carry
// so much. It returns the work a second that the lane carried in the second half of the time.
func (r *rig) carriesOf(offered unit.Work, duration unit.Time, othersCarry unit.Work) unit.Work {
	var before int
	for step := range duration / tick {
		if step == duration/tick/2 {
			before = len(r.carried)
		}
		r.Carried(othersCarry.During(tick))
		for from := range int(offered.During(tick) / 2) {
			_ = r.offer(r.envelope(from, place))
		}
		r.wait(tick)
	}
	var carried cost
	for _, e := range r.carried[before:] {
		carried += costOf(e)
	}
	return carried.work().PerSecond(duration / 2)
}

func TestALanesRateFollowsWhatTheNetworkCanTake(t *testing.T) {
	const total, ample = 60 * rate, 6 * rate
	for _, c := range []struct {
		when                       string
		offered, othersCarry, room unit.Work
		wantPercent                unit.Work
	}{
		{"the network has room", 3 * rate, total / 3, ample, 300},
		{"the network is full", rate * 5 / 4, total * 11 / 10, ample, 100},
		{"the rest of its credit is kept for cancels", rate * 5 / 4, total / 3, rate, 100},
	} {
		r := newRig(t)
		r.total = total
		r.room = c.room
		percent := 100 * r.carriesOf(c.offered, 20*unit.Second, c.othersCarry) / rate
		if percent < c.wantPercent-2 || percent > c.wantPercent+2 {
			t.Errorf("when %s, the lane goes at %d%% of its share", c.when, percent)
		}
	}
}

// Fills make placements dear and leave cancels cheap, so what slows the one must not slow the other.
func TestCancelsKeepTheirPaceWhenSlowBlocksHoldBackPlacements(t *testing.T) {
	r := newWindowRig(t)
	r.fillWindow()
	var id unit.ID
	for range 5 * unit.Second / tick {
		for from := range int(rate.During(tick) / 2) {
			id++
			r.rest(from, id)
			_ = r.offer(r.envelope(from, cancel(id)))
		}
		if len(r.carried) != int(id) {
			t.Fatalf("%d of %d cancels were carried at once", len(r.carried), id)
		}
		r.wait(tick)
	}
}

func TestOnlyCancelsOfOpenOrdersPassAFullQueue(t *testing.T) {
	r := newRig(t)
	r.rest(1, 7)
	r.rest(1, 8)
	r.Followed([]block.Statement{{Account: account(1), Outcomes: []block.Outcome{{ID: 8, Status: block.Filled}}}}, oneMarket)
	inOtherLane, inThisLane := r.envelope(2, place), r.envelope(3, place)
	r.hear(inOtherLane)
	_ = r.offer(inThisLane)
	r.fill()

	for _, c := range []struct {
		what   string
		e      *envelope.Envelope
		passes bool
	}{
		{"of a resting order", r.envelope(1, cancel(7)), true},
		{"of that order again", r.envelope(1, cancel(7)), false},
		{"of an order that has filled", r.envelope(1, cancel(8)), false},
		{"of another account's order", r.envelope(4, cancel(7)), false},
		{"of an order in another lane", r.envelope(2, cancel(inOtherLane.Nonce)), true},
		{"of an order in this lane", r.envelope(3, cancel(inThisLane.Nonce)), true},
		{"of all, by an account with orders", r.envelope(1, envelope.Action{Kind: envelope.CancelAll}), true},
		{"of all, by an account with none", r.envelope(4, envelope.Action{Kind: envelope.CancelAll}), false},
	} {
		want := map[string]error{"of that order again": ErrCancelsShelved}[c.what]
		if err := r.offer(c.e); err != want || r.hasCarried(c.e) != c.passes {
			t.Errorf("a cancel %s got %v; carried at once: %t", c.what, err, r.hasCarried(c.e))
		}
	}
}

func TestACancelThatComesBeforeItsOrderIsCarriedWhenTheOrderAppears(t *testing.T) {
	for _, c := range []struct {
		what    string
		halted  bool
		after   unit.Time
		carried bool
	}{
		{"that waited at another validator", false, MaxPlacementWait, true},
		{"that is heard of only after a halt", true, 20 * unit.Second, true},
		{"that was in a lane that was cut off", false, 20 * unit.Second, true},
		{"that comes when no block would take it", false, 40 * unit.Second, false},
	} {
		r := newRig(t)
		order := r.envelope(1, place)
		r.fill()
		if c.halted {
			r.halt()
		}
		e := r.envelope(1, cancel(order.Nonce), place)
		err := r.offer(e)
		r.wait(c.after)
		if !errors.Is(err, ErrPlacementsShed) || r.hasCarried(e) {
			t.Fatalf("the cancel got %v; carried with no order: %t", err, r.hasCarried(e))
		}
		r.hear(order)
		r.wait(fullLookInterval + tick)
		if r.hasCarried(e) != c.carried {
			t.Errorf("the cancel of an order %s was carried: %t", c.what, !c.carried)
		}
		if c.carried && !r.carried[len(r.carried)-1].CancelsOnly {
			t.Error("the placement beside the cancel was carried after it had been refused")
		}
	}
}

// The gate checks a whole lot of envelopes before it offers the first.
func TestACancelInTheSameLotAsItsOrderIsNotRefused(t *testing.T) {
	r := newRig(t)
	r.fill()
	order := r.envelope(1, place)
	if err := r.Check(r.envelope(1, cancel(order.Nonce)), r.now); err != nil {
		t.Error(err)
	}
}

func TestAnOverloadedLaneTakesNoOldOrder(t *testing.T) {
	r := newRig(t)
	old := r.envelope(1, place)
	r.carriesOf(10*rate, 3*unit.Second, 0)
	r.wait(2 * tick)
	oldErr := r.offer(old)
	freshErr := r.offer(r.envelope(1, place))
	if refusal.CodeOf(oldErr) != refusal.Overloaded || freshErr != nil {
		t.Errorf("an old order got %v, and a fresh one %v", oldErr, freshErr)
	}
}

// A validator that was frozen finds such orders in its sockets, long after blocks have resumed. Their
// cancels went to other validators, which have given up waiting for them.
func TestAnOrderThatWasSignedInAHaltIsNotTakenAfterIt(t *testing.T) {
	r := newRig(t)
	r.halted = true // The lane has nothing pending, so it is not stalled.
	r.wait(10 * unit.Second)
	fromTheHalt := r.envelope(1, place)
	cancelFromTheHalt := r.envelope(2, cancel(7))
	r.wait(unit.Second)
	r.halted = false
	r.wait(unit.Second)
	fromASlowClock := r.envelope(3, place)
	r.wait(5 * unit.Second)

	if err := r.offer(fromTheHalt); refusal.CodeOf(err) != refusal.Overloaded {
		t.Errorf("an order from the halt got %v", err)
	}
	for _, e := range []*envelope.Envelope{cancelFromTheHalt, fromASlowClock} {
		if err := r.offer(e); err != nil || !r.hasCarried(e) {
			t.Errorf("the envelope of account %v got %v, and was not carried", e.Account, err)
		}
	}
}

func TestAnOrderMayWaitOutAFewCancelOnlyBlocks(t *testing.T) {
	r := newRig(t)
	r.terms.CancelOnly = true
	r.wait(tick)
	resentSoon := r.envelope(1, place)
	resentLate := r.envelope(2, place)
	r.wait(3 * unit.Second)
	r.terms.CancelOnly = false
	soonErr := r.offer(resentSoon)
	r.wait(3 * unit.Second)
	lateErr := r.offer(resentLate)
	if soonErr != nil || refusal.CodeOf(lateErr) != refusal.Overloaded {
		t.Errorf("after 3 s an order got %v, and after 6 s %v", soonErr, lateErr)
	}
}

func TestCancelsThatStillComeFromTheHaltCountAsBackedUp(t *testing.T) {
	r := newRig(t)
	r.rest(1, 7)
	r.rest(1, 8)
	r.halted = true
	r.wait(10 * unit.Second)
	fromTheHalt := r.envelope(1, cancel(7))
	r.wait(unit.Second)
	r.halted = false
	r.terms.CancelOnly = true
	r.wait(unit.Second)
	fromASlowClock := r.envelope(1, cancel(8))
	r.wait(2 * unit.Second)

	_ = r.offer(fromTheHalt)
	if !r.Load(r.now).BackedUp {
		t.Error("trading may resume while cancels from the halt are still being read")
	}
	r.wait(2 * unit.Second)
	_ = r.offer(fromASlowClock)
	if r.Load(r.now).BackedUp {
		t.Error("a cancel that was signed after the halt keeps blocks cancel-only")
	}
}

func TestCancelsThatWaitedOnTheirWayCountAsBackedUp(t *testing.T) {
	for _, c := range []struct {
		late, prompt           int
		coresAreFull, backedUp bool
	}{
		{30, 10, true, true},
		{10, 30, true, false},
		{leastLateAccounts - 1, 0, true, false},
		{30, 10, false, false}, // Cheap accounts could sign their cancels with old times.
	} {
		r := newRig(t)
		var cancels []*envelope.Envelope
		for from := range c.late + c.prompt {
			if from == c.late {
				r.wait(2 * unit.Second)
			}
			r.rest(from, 7)
			cancels = append(cancels, r.envelope(from, cancel(7)))
		}
		if c.prompt == 0 {
			r.wait(2 * unit.Second)
		}
		r.terms.CoresAreFull = c.coresAreFull
		for _, e := range cancels {
			_ = r.offer(e)
		}
		if r.Load(r.now).BackedUp != c.backedUp || r.Load(r.now).BackedUp {
			t.Errorf("the reports are wrong for %+v", c)
		}
	}
}

func TestAnUncheckedCancelIsCarriedOnlyAfterItsSignatureHasBeenChecked(t *testing.T) {
	r := newRig(t)
	order := r.envelope(1, place)
	e := r.envelope(1, cancel(order.Nonce))
	if kept, _ := r.Keep(e, false, r.now); kept {
		t.Fatal("a lane with room kept a cancel that it would have carried")
	}
	r.fill()
	if kept, verdict := r.Keep(e, false, r.now); !kept || verdict != nil {
		t.Fatalf("an early cancel got %v; kept: %t", verdict, kept)
	}
	r.wait(unit.Second)
	if r.HasDue() {
		t.Error("a signature is to be checked although the order is nowhere")
	}
	r.hear(order)
	r.wait(lookInterval + tick)
	due := r.TakeDue()
	if len(due) != 1 || r.hasCarried(e) {
		t.Fatalf("%d envelopes are due; carried unchecked: %t", len(due), r.hasCarried(e))
	}
	r.Resume(due[0], r.now)
	r.drain()
	if !r.hasCarried(e) {
		t.Error("the cancel was not carried once its signature had proved good")
	}
}

func TestForgeriesCannotCrowdOutEarlyCancels(t *testing.T) {
	r := newRig(t)
	r.fill()
	keep := func(e *envelope.Envelope) bool {
		kept, _ := r.Keep(e, false, r.now)
		return kept
	}
	unchecked := r.envelope(1, cancel(7))
	keep(unchecked)
	for sent := 0; keep(r.envelope(2, cancel(7))); sent++ {
		if sent > maxShelfBytes/100 {
			t.Fatal("unchecked envelopes have no bound")
		}
	}
	checked := r.envelope(1, cancel(8))
	if err := r.offer(checked); err != nil {
		t.Fatal(err)
	}
	r.rest(1, 7)
	r.rest(1, 8)
	r.wait(lookInterval + tick)
	if due := r.TakeDue(); len(due) != 1 || due[0].Fingerprint != unchecked.Fingerprint || !r.hasCarried(checked) {
		t.Errorf("%d envelopes are due; the checked cancel was carried: %t", len(due), r.hasCarried(checked))
	}
}

// The limits are written out, so that a change of the intervals cannot loosen them.
func TestAnEarlyCancelIsCarriedSoonAfterItsOrderAppears(t *testing.T) {
	for _, c := range []struct {
		when               string
		halted, cancelOnly bool
		age, limit         unit.Time
	}{
		{"it is young", false, false, unit.Second, 200 * unit.Millisecond},
		{"it is old", false, false, 4 * unit.Second, 850 * unit.Millisecond},
		{"blocks are cancel-only", false, true, 4 * unit.Second, 350 * unit.Millisecond},
		{"the chain has halted", true, false, 20 * unit.Second, 850 * unit.Millisecond},
	} {
		// The order appears at every moment of the round of looks.
		for delay := unit.Time(0); delay < unit.Second; delay += tick {
			r := newRig(t)
			order := r.envelope(1, place)
			r.fill()
			r.terms.CancelOnly = c.cancelOnly
			if c.halted {
				r.halt()
			}
			e := r.envelope(1, cancel(order.Nonce))
			_ = r.offer(e)
			for range (c.age + delay) / tick {
				r.hear(r.envelope(2, place)) // other orders, so that every look is made
				r.wait(tick)
			}
			tooSoon := r.hasCarried(e)
			r.hear(order)
			r.wait(c.limit)
			if tooSoon || !r.hasCarried(e) {
				t.Fatalf("when %s, the cancel is carried before its order: %t, and after it: %t", c.when, tooSoon, r.hasCarried(e))
			}
		}
	}
}

func TestAnEarlyCancelOutlastsAChangeOfBook(t *testing.T) {
	r := newRig(t)
	r.fill()
	e := r.envelope(1, cancel(7))
	_ = r.offer(e)
	book := NewBook()
	book.Add(account(1), 7, unit.ClientID{}, 0, false)
	r.Adopt(book, r.now, r.now)
	r.wait(lookInterval + tick)
	if !r.hasCarried(e) {
		t.Error("the cancel was not carried")
	}
}

func TestEarlyCancelsAreBounded(t *testing.T) {
	r := newRig(t)
	r.fill()
	for sent := 0; r.offer(r.envelope(1, cancel(7))) == nil; sent++ {
		if sent > maxShelfBytes/100 {
			t.Fatal("they have no bound")
		}
	}
	r.rest(2, 7)
	e := r.envelope(2, cancel(7))
	err := r.offer(e)
	if err != nil || !r.hasCarried(e) {
		t.Errorf("a cancel of an open order got %v", err)
	}
}

func TestEarlyCancelsMakeRoomSoonWhenTheyAreMany(t *testing.T) {
	r := newRig(t)
	r.fill()
	for err := error(nil); err == nil; {
		err = r.offer(r.envelope(1, cancel(7)))
	}
	r.wait(earlyTime + unit.Second)
	if kept := r.early.checked; kept >= spareShelfBytes {
		t.Errorf("they still take %d bytes", kept)
	}
}

func TestARevocationPassesAFullQueueAndAHalt(t *testing.T) {
	r := newRig(t)
	r.fill()
	for _, halted := range []bool{false, true} {
		if halted {
			r.halt()
			r.wait(20 * unit.Second)
		}
		e := r.envelope(1, envelope.Action{Kind: envelope.RevokeKey, Account: new(envelope.AccountAction)})
		err := r.offer(e)
		if r.wait(2 * unit.Second); err != nil || !r.hasCarried(e) {
			t.Errorf("halted: %t; it got %v", halted, err)
		}
	}
}

func TestWithNoBookEveryCancelPasses(t *testing.T) {
	r := newRig(t)
	r.Queue = New(haltGap, nonceBehind)
	r.wait(unit.Second)
	r.fill()
	if err := r.offer(r.envelope(1, cancel(7))); err != nil {
		t.Error(err)
	}
}

func TestACancelIsNotShedWithTheOrdersBesideIt(t *testing.T) {
	r := newRig(t)
	r.fill()
	for id := unit.ID(1); id < 1_000; id++ {
		r.rest(1, id)
		e := r.envelope(1, cancel(id), place, place)
		err := r.offer(e)
		last := r.carried[len(r.carried)-1]
		if last.Fingerprint != e.Fingerprint || last.CancelsOnly != errors.Is(err, ErrPlacementsShed) {
			t.Fatalf("the answer was %v, and the lane took %+v", err, last)
		}
		if err != nil {
			return
		}
	}
	t.Error("a cancel bought room for placements without end")
}

func TestAFloodIsShedBeforeOtherAccounts(t *testing.T) {
	r := newRig(t)
	for step := range 200 {
		for flooder := range 20 {
			for r.offer(r.envelope(flooder, place)) == nil {
			}
		}
		if err := r.offer(r.envelope(100+step%10, place)); err != nil {
			t.Fatalf("a light account was refused: %v", err)
		}
		r.wait(tick)
	}
}

func TestAHaltedLaneTakesEveryUsefulCancelAndNoOrder(t *testing.T) {
	r := newRig(t)
	const orders = 50_000
	for id := range unit.ID(orders) {
		r.rest(int(id%500), id+1)
	}
	r.halt()
	r.wait(20 * unit.Second)
	if err := r.offer(r.envelope(1, place)); refusal.CodeOf(err) != refusal.Overloaded {
		t.Errorf("a placement got %v", err)
	}
	for id := range unit.ID(orders) {
		if err := r.offer(r.envelope(int(id%500), cancel(id+1))); err != nil {
			t.Fatalf("cancel %d got %v", id, err)
		}
	}
	if r.wait(unit.Second); !r.Load(r.now).BackedUp {
		t.Error("the lane does not say that cancels are backed up")
	}
	r.halted = false
	if r.wait(30 * unit.Second); len(r.carried) != orders || r.Load(r.now).BackedUp {
		t.Errorf("%d of %d cancels were carried", len(r.carried), orders)
	}
}

func TestOneAccountsCancelsHoldUpNobodyElse(t *testing.T) {
	r := newRig(t)
	for id := range unit.ID(50_000) {
		r.rest(1, id+1)
		_ = r.offer(r.envelope(1, cancel(id+1)))
	}
	r.wait(2 * unit.Second)
	r.rest(2, 7)
	e := r.envelope(2, cancel(7))
	_ = r.offer(e)
	if r.wait(tick); !r.hasCarried(e) || r.Load(r.now).BackedUp {
		t.Errorf("carried: %t; the lane reports %+v", r.hasCarried(e), r.Load(r.now))
	}
}

func TestAPlacementThatHasWaitedThroughAHaltIsNotCarried(t *testing.T) {
	r := newRig(t)
	e := r.envelope(1, place)
	if err := r.Offer(e, r.now); err != nil || r.Next(0, r.now) != nil {
		t.Fatal("a lane with no credit carried an envelope", err)
	}
	r.now += 20 * unit.Second
	if r.drain(); r.hasCarried(e) {
		t.Error("its owner has long given it up, and may have sent the cancel elsewhere")
	}
}

func TestCancelsCarriedAloneDoNotStandForTheWholeEnvelope(t *testing.T) {
	r := newRig(t)
	e := r.envelope(1, cancel(7), place)
	r.Committed([]*envelope.Envelope{e.WithoutPlacements()})
	if err := r.offer(e); err != nil || !r.hasCarried(e) {
		t.Errorf("the whole envelope got %v", err)
	}
	r.Committed([]*envelope.Envelope{e})
	if err := r.offer(e); refusal.CodeOf(err) != refusal.Replayed {
		t.Errorf("a replay of a committed envelope got %v", err)
	}
}

// Each account rests one order in market 0, and cancels other markets at the 40 a second that the gate allows it.
func TestCancelsThatEndNothingDoNotShutOutPlacements(t *testing.T) {
	const attackers = 100
	r := newRig(t)
	for a := range attackers {
		r.rest(100+a, 1)
	}
	var offered, refused int
	for step := range 20 * unit.Second / tick {
		for a := range attackers {
			for i := range 2 {
				elsewhere := envelope.Order{Market: unit.Market(1 + 2*(int(step)%10) + i)}
				_ = r.offer(r.envelope(100+a, envelope.Action{Kind: envelope.CancelMarket, Order: elsewhere}))
			}
		}
		offered++
		if r.offer(r.envelope(1, place)) != nil {
			refused++
		}
		r.wait(tick)
	}
	if refused > offered/10 {
		t.Errorf("%d of %d honest placements were refused; %d work of urgent envelopes waits; backed up: %v",
			refused, offered, r.urgent.cost.work(), r.Load(r.now).BackedUp)
	}
}

func TestAMakerCanCancelAllItsOrdersByName(t *testing.T) {
	const orders = 500
	r := newRig(t)
	nameOf := func(id unit.ID) (name unit.ClientID) {
		binary.BigEndian.PutUint64(name[:], uint64(id))
		return name
	}
	report := func(id unit.ID, status block.Status) {
		outcome := block.Outcome{ID: id, Status: status, ClientID: nameOf(id)}
		r.Followed([]block.Statement{{Account: account(1), Outcomes: []block.Outcome{outcome}}}, oneMarket)
	}
	for id := unit.ID(1); id <= orders; id++ {
		report(id, block.Resting)
	}
	r.halt()
	r.wait(20 * unit.Second)
	for id := unit.ID(1); id <= orders; id++ {
		e := r.envelope(1, envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: nameOf(id)}})
		err := r.offer(e)
		if err != nil || !r.hasCarried(e) {
			t.Fatalf("cancel %d got %v, and was not carried at once", id, err)
		}
		if id > 100 {
			report(id-100, block.Cancelled)
		}
	}
}

// Half of the validators freeze for 3 s, which is too short for the ledger to call a halt.
func TestNoTakerIsCarriedWhileCancelsMayBeStuckAtSilentValidators(t *testing.T) {
	r := newRig(t)
	r.rest(1, 7)
	r.rest(1, 8)
	r.HeardQuorum(r.now, r.now)
	r.halt()
	r.wait(2 * unit.Second)
	takers := []*envelope.Envelope{r.envelope(2, place), r.envelope(1, cancel(8), place)}
	carriedWhole := func() (count int) {
		for _, e := range r.carried {
			if !e.CancelsOnly && slices.Contains(e.Actions, place) {
				count++
			}
		}
		return count
	}
	for _, e := range takers {
		if err := r.offer(e); err != nil || carriedWhole() > 0 {
			t.Errorf("2 s into the silence an order got %v, and %d were carried", err, carriedWhole())
		}
	}
	if e := r.envelope(1, cancel(7)); r.offer(e) != nil || !r.hasCarried(e) || !r.hasCarried(takers[1]) {
		t.Error("a cancel was not carried")
	}

	r.wait(unit.Second)
	r.HeardQuorum(r.now, r.now)
	r.halted = false
	r.wait(tick)
	if err := r.offer(r.envelope(2, place)); err != nil || carriedWhole() > 0 {
		t.Errorf("before the others can have read their sockets, an order got %v, and %d were carried", err, carriedWhole())
	}
	if r.wait(drainedAfter); carriedWhole() != 3 {
		t.Errorf("after that %d of 3 were carried", carriedWhole())
	}
}

func TestOrdersThatWereHeldForSilentValidatorsDoNotOutlastAHalt(t *testing.T) {
	r := newRig(t)
	r.HeardQuorum(r.now, r.now)
	r.halted = true
	r.wait(3 * unit.Second)
	_ = r.offer(r.envelope(2, place))
	r.wait(haltGap + commitTime - 3*unit.Second + tick)
	if err := r.offer(r.envelope(2, place)); err != errNoQuorum {
		t.Errorf("in the halt an order got %v", err)
	}
	r.HeardQuorum(r.now, r.now)
	r.halted = false
	if r.wait(2 * unit.Second); len(r.carried) > 0 {
		t.Errorf("%d orders were carried", len(r.carried))
	}
}

// The taker is first out of the sockets. Makers' cancels follow it, until a cut from after that time has committed, or else for usualHold.
func TestAValidatorThatWasFrozenCarriesNoOrderAheadOfTheCancelsInItsSockets(t *testing.T) {
	for name, c := range map[string]struct {
		frozen, reading unit.Time
		staysHalted     bool
		isTaken         bool
	}{
		"a pause":                     {3 * unit.Second, 500 * unit.Millisecond, false, true},
		"a pause, and a slow block":   {3 * unit.Second, unit.Second, true, true},
		"the longest pause":           {6500 * unit.Millisecond, 500 * unit.Millisecond, false, true},
		"the shortest halt":           {6500*unit.Millisecond + tick, 500 * unit.Millisecond, false, false},
		"a halt, and no block so far": {7 * unit.Second, unit.Second, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			quotes := int(c.reading/tick) - 1
			for maker := range quotes {
				r.rest(100+maker, 7)
			}
			r.HeardQuorum(r.now, r.now)
			r.now += c.frozen - 500*unit.Millisecond
			taker := r.envelope(1, place)
			var cancels []*envelope.Envelope
			for maker := range quotes {
				cancels = append(cancels, r.envelope(100+maker, cancel(7)))
			}
			r.now += 500 * unit.Millisecond
			r.HeardQuorum(r.now, r.now)
			if err := r.offer(taker); (err == nil) != c.isTaken {
				t.Errorf("the order got %v", err)
			}

			r.halted = c.staysHalted
			for i, e := range cancels {
				r.wait(tick)
				r.HeardQuorum(r.now, r.now)
				if err := r.offer(e); err != nil || !r.hasCarried(e) || r.hasCarried(taker) {
					t.Fatalf("cancel %d got %v. It was carried: %v, and the order: %v", i, err, r.hasCarried(e), r.hasCarried(taker))
				}
			}
			r.halted = false
			if r.wait(2 * unit.Second); r.hasCarried(taker) != c.isTaken {
				t.Errorf("in the end the order was carried: %v", !c.isTaken)
			}
		})
	}
}

// Faulty validators can waste their turns, and can keep silent to one validator while they vote.
func TestNeitherAGapBetweenCutsNorSilenceAloneClosesTheLane(t *testing.T) {
	for _, quorumIsHeard := range []bool{true, false} {
		r := newRig(t)
		r.HeardQuorum(r.now, r.now)
		r.halted = quorumIsHeard
		for range 4 * unit.Second / tick {
			r.wait(tick)
			if quorumIsHeard {
				r.HeardQuorum(r.now, r.now)
			}
		}
		if err := r.offer(r.envelope(1, place)); err != nil {
			t.Errorf("a quorum is heard: %t; an order got %v", quorumIsHeard, err)
		}
	}
}

func TestAValidatorThatHearsNoGossipLearnsOfOrdersFromFetchedOutcomes(t *testing.T) {
	r := newRig(t)
	r.fill()
	ofResting, ofDropped := r.envelope(1, cancel(7)), r.envelope(1, cancel(8))
	_ = r.offer(ofResting)
	_ = r.offer(ofDropped)
	outcomes := []block.Outcome{{ID: 7, Status: block.Resting}, {ID: 8, Status: block.Dropped}}
	r.Fetched(r.now+1, []block.Statement{{Account: account(1), Outcomes: outcomes}}, r.now)
	r.wait(lookInterval + tick)
	if !r.hasCarried(ofResting) || r.hasCarried(ofDropped) {
		t.Errorf("carried the cancel of the resting order: %t; of the dropped one: %t", r.hasCarried(ofResting), r.hasCarried(ofDropped))
	}
}

// In an overload most cancels name recent orders that were shed, and they must not crowd out the useful ones.
func TestAValidatorWithNoCurrentBookDoubtsOnlyOrdersThatItMayHaveMissed(t *testing.T) {
	for _, hasOldBook := range []bool{false, true} {
		r := newRig(t)
		if !hasOldBook {
			r.Queue = New(haltGap, nonceBehind)
		}
		r.halted = true // The test makes the blocks, and the book follows none.
		older := r.envelope(1, place).Nonce
		for range 2 * maxBookLag / unit.Second {
			r.SetTerms(Terms{Rate: rate, CutTime: r.now})
			r.Fetched(r.now, nil, r.now)
			r.wait(unit.Second)
		}
		shed := r.envelope(1, place).Nonce
		r.fill()
		ofOlder, ofShed := r.envelope(1, cancel(older)), r.envelope(1, cancel(shed))
		_ = r.offer(ofOlder)
		_ = r.offer(ofShed)
		// The old book and the outcomes since then leave no gap.
		if r.hasCarried(ofOlder) == hasOldBook || r.hasCarried(ofShed) {
			t.Errorf("it has an old book: %t; carried the cancel of the older order: %t; of the shed one: %t",
				hasOldBook, r.hasCarried(ofOlder), r.hasCarried(ofShed))
		}
	}
}

func TestANewBookNeitherForgetsTheNewestOrdersNorMakesEveryCancelUrgent(t *testing.T) {
	r := newRig(t)
	r.halted = true
	bookTime := r.now
	r.wait(2 * unit.Second)
	heard, shed := r.envelope(1, place), r.envelope(1, place)
	r.hear(heard)
	r.Adopt(NewBook(), bookTime, r.now)
	r.fill()
	ofHeard, ofShed := r.envelope(1, cancel(heard.Nonce)), r.envelope(1, cancel(shed.Nonce))
	_ = r.offer(ofHeard)
	_ = r.offer(ofShed)
	if !r.hasCarried(ofHeard) || r.hasCarried(ofShed) {
		t.Errorf("carried the cancel of the order that was heard: %t; of the shed one: %t", r.hasCarried(ofHeard), r.hasCarried(ofShed))
	}
}
