package client

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const someID = unit.ID(1_000_000_000)

// A liar can send a deposit's attestations in an envelope of its own, of which this account hears nothing.
// A custodian who was told that the deposit can never take effect would attest the money again.
func TestSilenceDoesNotRefuseADeposit(t *testing.T) {
	rules := testkit.Genesis(1, 1).Rules
	for name, header := range map[string]block.Header{
		"its nonce is too old": {Time: someID.Time() + rules.NonceBehind + 1},
		"the book is reset":    {Time: someID.Time(), Reset: true},
	} {
		k := newTracker(rules)
		ticket := k.issue(testkit.Sign(testkit.Key("ana"), someID, Deposit(7, unit.Address{1}, unit.USD)))[0]
		k.apply(&Outcomes{Block: Block{Height: 1, Header: header}})
		if r, err := ticket.Wait(deadline(t)); !errors.Is(err, ErrNoOutcome) {
			t.Errorf("%s: the deposit ends as %v (%v), with the error %v", name, r.Status, r.Reason, err)
		}
	}
}

// A block refuses a deposit for a reason that can pass, as when its account does not exist yet.
// Every validator has then seen its attestations, and anyone can send them again later.
func TestABlockRefusesADepositOnlyIfItCanNeverBeCredited(t *testing.T) {
	for reason, isFinal := range map[refusal.Code]bool{
		refusal.Replayed: true, refusal.BadDeposit: true,
		refusal.BadAmount: false, refusal.KeyNotAllowed: false, refusal.RateLimited: false,
	} {
		k := newTracker(testkit.Genesis(1, 1).Rules)
		e := testkit.Sign(testkit.Key("ana"), someID, Deposit(7, unit.Address{1}, unit.USD))
		ticket := k.issue(e)[0]
		refused := block.Outcome{ID: someID, Envelope: e.Fingerprint, Status: block.Refused, Reason: reason}
		k.apply(&Outcomes{Block: Block{Height: 1}, Outcomes: []Outcome{{Outcome: refused}}})
		if r, err := ticket.Wait(deadline(t)); errors.Is(err, ErrNoOutcome) == isFinal {
			t.Errorf("after a block's %v, the deposit ends as %v, with the error %v", reason, r.Status, err)
		}
	}
}

// The cancel ends its order in a block whose outcomes are lost. So it is signed again, and that copy comes too late.
func TestACancelIsNotRefusedBecauseItsOwnCopyCameFirst(t *testing.T) {
	for _, lost := range []bool{false, true} {
		k := newTracker(testkit.Genesis(1, 1).Rules)
		ticket := k.issue(testkit.Sign(testkit.Key("ana"), someID, Cancel(5)))[0]
		k.apply(&Outcomes{Block: Block{Height: 1}, Lost: lost})
		again := testkit.Sign(testkit.Key("ana"), someID+1, Cancel(5))
		k.addCopy(ticket, again, again.Nonce)
		tooLate := block.Outcome{ID: again.Nonce, Envelope: again.Fingerprint, Status: block.Refused, Reason: refusal.OrderClosed}
		k.apply(&Outcomes{Block: Block{Height: 2}, Outcomes: []Outcome{{Outcome: tooLate}}})
		if r, err := ticket.Wait(deadline(t)); errors.Is(err, ErrNoOutcome) != lost {
			t.Errorf("with a lost block %v, the cancel ends as %v (%v), with the error %v", lost, r.Status, r.Reason, err)
		}
	}
}

// A cancel that succeeds has no outcome under its own ID, so that ID must be remembered as used in another way.
func TestACancelThatIsPostedAgainIsNotRefusedOnceDone(t *testing.T) {
	k := newTracker(testkit.Genesis(1, 1).Rules)
	e := testkit.Sign(testkit.Key("ana"), someID, Cancel(5))
	k.issueInDoubt(e)
	k.apply(&Outcomes{Block: Block{Height: 1}, Outcomes: []Outcome{{Outcome: block.Outcome{ID: 5, Status: block.Cancelled}}}})

	k.issueInDoubt(e)
	ticket := k.open[e.Nonce]
	again := testkit.Sign(testkit.Key("ana"), someID+1, Cancel(5))
	k.addCopy(ticket, again, again.Nonce)
	tooLate := block.Outcome{ID: again.Nonce, Envelope: again.Fingerprint, Status: block.Refused, Reason: refusal.OrderClosed}
	k.apply(&Outcomes{Block: Block{Height: 2}, Outcomes: []Outcome{{Outcome: tooLate}}})
	if r, err := ticket.Wait(deadline(t)); !errors.Is(err, ErrNoOutcome) {
		t.Errorf("the cancel was done in block 1, but its second ticket ends as %v (%v), with the error %v", r.Status, r.Reason, err)
	}
}

// A copy that has grown too old still cancels, and has no outcome of its own.
func TestAResetDoesNotRefuseAWideCancelThatMayHaveActed(t *testing.T) {
	k := newTracker(testkit.Genesis(1, 1).Rules)
	ticket := k.issue(testkit.Sign(testkit.Key("ana"), someID, CancelAll()))[0]
	late := someID.Time() + k.rules.NonceBehind + 1
	again := testkit.Sign(testkit.Key("ana"), unit.ID(late), CancelAll())
	k.addCopy(ticket, again, again.Nonce)
	k.apply(&Outcomes{Block: Block{Height: 1, Header: block.Header{Time: late}}})
	k.apply(&Outcomes{Block: Block{Height: 2, Header: block.Header{Time: late + 1, Reset: true}}})
	if r, err := ticket.Wait(deadline(t)); !errors.Is(err, ErrNoOutcome) {
		t.Errorf("it ends as %v (%v), with the error %v", r.Status, r.Reason, err)
	}
}

// Once an account is far past its rate, its lower IDs count as used. A cancel under one of those still acts, and has no outcome.
func TestAResetDoesNotRefuseAWideCancelThatActedBeyondTheRate(t *testing.T) {
	g := testkit.Genesis(1, 1, "ana")
	g.Rules.EquityPerMessage = 10_000_000 * unit.USD
	g.Rules.NonceBehind = 600 * unit.Second // however slow the machine
	c := solo.New(t, g)
	ana, now := testkit.Key("ana"), unit.ID(unit.TimeOf(time.Now()))
	c.Commit(testkit.Sign(ana, now, Place(envelope.Order{Price: 99_000, Size: 100, Expiry: 100})))
	cancel := testkit.Sign(ana, now+1, CancelAll())
	var flood []*envelope.Envelope
	withinRate := genesis.MinMessageRate * unit.ID(g.Rules.NonceBehind/unit.Second)
	for i := range withinRate + withinRate/4 { // The book remembers an eighth more, one by one.
		flood = append(flood, testkit.Sign(ana, now+2+i, CancelByClientID(unit.ClientID{1})))
	}
	c.Commit(flood...)

	k := newTracker(g.Rules)
	ticket := k.issue(cancel)[0]
	r := c.Commit(cancel)
	outcomes := r.Statements[0].Outcomes
	if len(outcomes) != 1 || outcomes[0].ID != now || outcomes[0].Status != block.Cancelled {
		t.Fatalf("the cancel should have ended the order in silence, but the outcomes are %+v", outcomes)
	}
	k.apply(&Outcomes{Block: Block{Height: 3}, Outcomes: []Outcome{{Outcome: outcomes[0]}}})
	k.apply(&Outcomes{Block: Block{Height: 4, Header: block.Header{Time: r.Header.Time + 1, Reset: true}}})
	if r, err := ticket.Wait(deadline(t)); !errors.Is(err, ErrNoOutcome) {
		t.Errorf("it ends as %v (%v), with the error %v", r.Status, r.Reason, err)
	}
}

// Each answer of a liar could otherwise add a hundred megabytes of empty pages to the list, and move it on by one height.
func TestAListOfFillsKeepsNoEmptyPages(t *testing.T) {
	list := &fillList{at: Cursor{Height: 1}, to: 1000}
	pages, _, err := list.check(t.Context(), nil, slices.Repeat([]*halyardv1.FillsPage{{}}, maxElements))
	if len(pages) > 0 {
		t.Errorf("%d pages were kept, with the error %v", len(pages), err)
	}
}
