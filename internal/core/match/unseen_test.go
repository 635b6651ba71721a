package match_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// moves signs two replacements of the maker's: of an envelope's first order, and then of that replacement.
func (v *venue) moves(first *envelope.Envelope) (second, third *envelope.Envelope) {
	o := first.Actions[0].Order
	o.Link, o.Replaces = envelope.Unlinked, first.Nonce
	second = v.sign("maker", testkit.Place(o))
	o.Replaces = second.Nonce
	return second, v.sign("maker", testkit.Place(o))
}

func TestNoLinkOfAChainIsPlacedOnceItsOrderHasFilled(t *testing.T) {
	for _, when := range []string{"never", "later in the block", "in the next block", "as a cancel"} {
		v := newVenue(t, testkit.Genesis(1, 1, "maker", "taker"))
		first := v.sign("maker", testkit.Place(bidAt(99_000)))
		v.commit(first)
		sale := bidAt(99_000)
		sale.Side = unit.Sell
		v.commit(v.sign("taker", testkit.Place(sale)))
		second, third := v.moves(first)
		cancel := v.sign("maker", envelope.Action{Kind: envelope.Cancel, Target: second.Nonce})
		for _, envelopes := range map[string][][]*envelope.Envelope{
			"never":              {{third}},
			"later in the block": {{third, second}},
			"in the next block":  {{third}, {second, third}},
			"as a cancel":        {{third.WithoutPlacements()}, {cancel}, {third}},
		}[when] {
			v.commitPastTheGate(envelopes...)
			if open := v.openOrders("maker"); len(open) > 0 {
				t.Errorf("the second link came %s, and the open orders are %v", when, open)
			}
		}
	}
}

func TestAStopIsNeitherDoubledNorLostByAReplacementThatOvertakes(t *testing.T) {
	v := newVenue(t, testkit.Genesis(1, 1, "maker"))
	stop := buyStop
	stop.Expiry = 1000
	first := v.sign("maker", testkit.Place(stop))
	v.commit(first)
	second, third := v.moves(first)
	if got := v.outcome(v.commit(third), third); got != "dropped order_unseen" {
		t.Errorf("the replacement that overtook is %q", got)
	}
	if open := v.openOrders("maker"); !slices.Equal(open, []unit.ID{first.Nonce}) {
		t.Errorf("the open orders are %v, want the first stop", open)
	}
	v.commitPastTheGate(second, third)
	v.commitPastTheGate(third)
	if open := v.openOrders("maker"); !slices.Equal(open, []unit.ID{second.Nonce}) {
		t.Errorf("after copies of the dropped replacement the open orders are %v, want the second stop", open)
	}
}

func TestAnEntryKeepsItsStopHoweverItsMovesArrive(t *testing.T) {
	for _, c := range []struct {
		blocks [][]int // of the entry, which is 0, and its two moves
		rests  int
	}{
		{[][]int{{0}, {2}}, 0},
		{[][]int{{0}, {2}, {1}}, 1},
		{[][]int{{0}, {2, 1}}, 2},
		{[][]int{{0, 1}}, 0},
		{[][]int{{1}, {0}}, 0},
	} {
		v := newVenue(t, testkit.Genesis(1, 1, "maker"))
		entry, exit := bidAt(99_000), stopLoss(envelope.IOC, 97_000)
		entry.Link, exit.Link = envelope.Entry, envelope.EntryExit
		first := v.sign("maker", testkit.Place(entry), testkit.Place(exit))
		second, third := v.moves(first)
		links := []*envelope.Envelope{first, second, third}
		for _, numbers := range c.blocks {
			var envelopes []*envelope.Envelope
			for _, n := range numbers {
				envelopes = append(envelopes, links[n])
			}
			v.commit(envelopes...)
		}
		want := []unit.ID{first.ID(1), links[c.rests].Nonce}
		slices.Sort(want)
		if open := v.openOrders("maker"); !slices.Equal(open, want) {
			t.Errorf("after the blocks %v the open orders are %v, want %v", c.blocks, open, want)
		}
	}
}
