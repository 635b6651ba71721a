package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func placing(o envelope.Order) envelope.Action {
	return envelope.Action{Kind: envelope.Place, Order: o}
}

func TestASplitReplacementIsAssuredOnlyIfABlockWillEndItsOldOrder(t *testing.T) {
	rests := []block.Statement{{Account: account(1), Outcomes: []block.Outcome{{ID: 7, Status: block.Resting}}}}
	inBook := func(terms match.Terms) func(*rig) unit.ID {
		return func(r *rig) unit.ID {
			r.Followed(rests, []match.Terms{terms})
			return 7
		}
	}
	heard := func(r *rig, o envelope.Order) unit.ID {
		e := r.envelope(1, placing(o))
		r.hear(e)
		return e.ID(0)
	}
	quote, entry := inBook(match.Terms{}), inBook(match.Terms{Link: envelope.Entry})
	for name, c := range map[string]struct {
		old        func(*rig) unit.ID
		reduceOnly bool
		want       Standing
	}{
		"a quote":               {old: quote, want: Assured},
		"a quote on its way":    {old: func(r *rig) unit.ID { return heard(r, envelope.Order{}) }, want: Assured},
		"a quote by a guard":    {old: quote, reduceOnly: true},
		"an entry":              {old: entry},
		"a guard on its way":    {old: func(r *rig) unit.ID { return heard(r, envelope.Order{ReduceOnly: true}) }},
		"an entry being moved":  {old: func(r *rig) unit.ID { return heard(r, envelope.Order{Replaces: entry(r)}) }},
		"an order not yet seen": {old: func(r *rig) unit.ID { return r.envelope(1, place).ID(0) }},
		"an order that a peer told of": {old: func(r *rig) unit.ID {
			r.Fetched(r.now+1, rests, r.now)
			return 7
		}},
		"a guard in a restored book": {old: func(r *rig) unit.ID {
			book := NewBook()
			book.Add(account(1), 7, unit.ClientID{}, 0, true)
			r.Adopt(book, r.now, r.now)
			return 7
		}},
	} {
		for how, secure := range map[string]func(*Queue, []*envelope.Envelope){"held": (*Queue).Assure, "committed": (*Queue).Committed} {
			t.Run(name+", "+how, func(t *testing.T) {
				r := newRig(t)
				replacement := placing(envelope.Order{Replaces: c.old(r), ReduceOnly: c.reduceOnly})
				r.rest(1, 8)
				e := r.envelope(1, cancel(8), replacement)
				r.terms.CancelOnly = true
				require.ErrorIs(t, r.offer(e), ErrPlacementsShed)
				secure(r.Queue, r.carried)
				require.Equal(t, c.want, r.Standing(e.Fingerprint))

				r.terms.CancelOnly, r.carried = false, nil
				require.NoError(t, r.offer(e))
				require.Equal(t, max(c.want, Pending), r.Standing(e.Fingerprint), "sent again")
				r.Committed(r.carried)
				require.Equal(t, Assured, r.Standing(e.Fingerprint), "committed whole")
			})
		}
	}
}

func TestAReplacementThatCannotBeSplitIsNotLeftToAnotherLane(t *testing.T) {
	r := newRig(t)
	e := r.envelope(1, placing(envelope.Order{Replaces: 7, ReduceOnly: true}))
	r.hear(e)
	require.NoError(t, r.offer(e))
	require.True(t, r.hasCarried(e))
}
