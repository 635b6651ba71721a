package match_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A family is an order and some replacements, each of that order or of an earlier replacement.
type family struct {
	*venue
	members []*envelope.Envelope
	whole   map[unit.ID]bool // the members that a block has carried whole
	split   map[unit.ID]bool // those whose cancel a block has carried alone
	ended   map[unit.ID]bool
}

// newFamily makes a chain, unless it may have rivals: replacements of the same order.
func newFamily(t *testing.T, dice *rand.Rand, hasRivals bool) *family {
	f := &family{venue: newVenue(t, testkit.Genesis(1, 1, "maker")), whole: map[unit.ID]bool{}, split: map[unit.ID]bool{}, ended: map[unit.ID]bool{}}
	for i := range 4 {
		o := bidAt(99_000)
		if dice.IntN(3) == 0 {
			o.Trigger, o.TriggerPrice = envelope.Stop, 105_000
		}
		switch {
		case i > 0 && hasRivals:
			o.Replaces = f.members[dice.IntN(i)].Nonce
		case i > 0:
			o.Replaces = f.members[i-1].Nonce
		}
		f.members = append(f.members, f.sign("maker", testkit.Place(o)))
	}
	return f
}

// carry commits a block, and requires that no order has an outcome after its end.
func (f *family) carry(envelopes ...*envelope.Envelope) {
	for _, e := range envelopes {
		f.whole[e.Nonce] = f.whole[e.Nonce] || !e.CancelsOnly
		f.split[e.Nonce] = f.split[e.Nonce] || e.CancelsOnly
	}
	for _, s := range f.commitPastTheGate(envelopes...).Statements {
		for _, o := range s.Outcomes {
			if f.ended[o.ID] {
				f.t.Fatalf("an order has the outcome %+v after its end", o)
			}
			f.ended[o.ID] = o.Status.Ends()
		}
	}
}

// check requires that a cancel has ended its quote however it came, and that a stop has been ended only by a whole replacement.
func (f *family) check() {
	open := f.openOrders("maker")
	for i, old := range f.members {
		var cameWhole, cameSplit bool
		openSuccessors := 0
		for _, e := range f.members {
			if e.Actions[0].Order.Replaces != old.Nonce {
				continue
			}
			cameWhole = cameWhole || f.whole[e.Nonce]
			cameSplit = cameSplit || f.split[e.Nonce]
			if slices.Contains(open, e.Nonce) {
				openSuccessors++
			}
		}
		isStop := old.Actions[0].Order.Trigger != envelope.NoTrigger
		switch isOpen := slices.Contains(open, old.Nonce); {
		case isOpen && (cameWhole || cameSplit && !isStop):
			f.t.Fatalf("order %d is open after its cancel", i)
		case openSuccessors > 1:
			f.t.Fatalf("order %d has two open replacements", i)
		case i == 0 && isStop && f.ended[old.Nonce] && !cameWhole:
			f.t.Fatal("a cancel that came alone has ended the stop")
		}
	}
}

// Validators may carry a trader's replacements in any order, whole or split, and more than once.
func TestReplacementsInAnyOrderWholeOrSplit(t *testing.T) {
	for seed := range uint64(400) {
		dice := rand.New(rand.NewPCG(seed, 0))
		hasRivals := seed%2 == 1
		f := newFamily(t, dice, hasRivals)
		for range 4 {
			var envelopes []*envelope.Envelope
			for range dice.IntN(4) {
				e := f.members[dice.IntN(len(f.members))]
				if e.HasCancel() && dice.IntN(2) == 0 {
					e = e.WithoutPlacements()
				}
				envelopes = append(envelopes, e)
			}
			f.carry(envelopes...)
			f.check()
		}
		f.carry(f.members...)
		f.check()
		if open := f.openOrders("maker"); !hasRivals && !slices.Equal(open, []unit.ID{f.members[3].Nonce}) {
			t.Fatalf("seed %d: the whole chain has come, and the open orders are %v", seed, open)
		}
	}
}
