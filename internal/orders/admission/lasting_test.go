package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The keys that sign for account 1.
const ownKey, botKey, otherBotKey = 1, 2, 3

func (r *rig) signedBy(signer int, actions ...envelope.Action) *envelope.Envelope {
	e := r.envelope(1, actions...)
	e.Signer = account(signer)
	return e
}

// placeBy commits an order of account 1 that each of those keys has signed under one ID.
func (r *rig) placeBy(o envelope.Order, signers ...int) unit.ID {
	first := r.envelope(1, placing(o))
	for _, signer := range signers {
		e := r.signedBy(signer, placing(o))
		e.Nonce = first.Nonce
		r.Committed([]*envelope.Envelope{e})
	}
	if len(signers) > 0 {
		r.followOutcome(block.Outcome{ID: first.Nonce, Status: block.Resting}, match.TermsOf(&o))
	}
	return first.Nonce
}

func (r *rig) followOutcome(outcome block.Outcome, terms match.Terms) {
	r.Followed([]block.Statement{{Account: account(1), Outcomes: []block.Outcome{outcome}}}, []match.Terms{terms})
	r.Reached(r.now)
}

func TestOnlyACancelThatAnyBlockWouldHeedIsAssuredBeforeItsCommit(t *testing.T) {
	replace := func(id unit.ID) envelope.Action { return placing(envelope.Order{Replaces: id}) }
	byGuard := func(id unit.ID) envelope.Action { return placing(envelope.Order{Replaces: id, ReduceOnly: true}) }
	everything := func(unit.ID) envelope.Action { return envelope.Action{Kind: envelope.CancelAll} }
	shrink := func(id unit.ID) envelope.Action {
		return envelope.Action{Kind: envelope.Shrink, Target: id, Order: envelope.Order{Size: 1}}
	}
	bare := func(kind envelope.Kind) func(unit.ID) envelope.Action {
		return func(unit.ID) envelope.Action { return envelope.Action{Kind: kind} }
	}
	owner, bot := []int{ownKey}, []int{botKey}
	guard, entry := envelope.Order{ReduceOnly: true}, envelope.Order{Link: envelope.Entry}
	for name, c := range map[string]struct {
		placedBy          []int
		old               envelope.Order
		signer            int
		end               func(unit.ID) envelope.Action
		lapses, isLasting bool
		isModify          bool
	}{
		"the owner cancels a bot's order":  {placedBy: bot, signer: ownKey, end: cancel, isLasting: true},
		"the owner cancels everything":     {placedBy: bot, signer: ownKey, end: everything, isLasting: true},
		"a bot cancels its own order":      {placedBy: bot, signer: botKey, end: cancel, isLasting: true},
		"a bot replaces its own order":     {placedBy: bot, signer: botKey, end: replace, isLasting: true},
		"a guard is cancelled":             {placedBy: owner, old: guard, signer: ownKey, end: cancel, isLasting: true},
		"a quote is replaced by a guard":   {placedBy: owner, signer: ownKey, end: byGuard},
		"a bot cancels the owner's order":  {placedBy: owner, signer: botKey, end: cancel},
		"a bot cancels another bot's":      {placedBy: bot, signer: otherBotKey, end: cancel},
		"a bot cancels everything":         {placedBy: bot, signer: botKey, end: everything},
		"a bot cancels an ID that two use": {placedBy: []int{ownKey, botKey}, signer: botKey, end: cancel},
		"a bot cancels an unseen order":    {signer: botKey, end: cancel},
		"a guard is replaced":              {placedBy: owner, old: guard, signer: ownKey, end: byGuard},
		"an entry is replaced":             {placedBy: owner, old: entry, signer: ownKey, end: replace},
		"an unseen order is replaced":      {signer: ownKey, end: replace},
		"the request can lapse":            {placedBy: owner, signer: ownKey, end: cancel, lapses: true},
		"a noop can void the request":      {placedBy: owner, signer: ownKey, end: replace, isModify: true},
		"a quote is shrunk":                {placedBy: owner, signer: ownKey, end: shrink, isLasting: true},
		"an entry is shrunk":               {placedBy: owner, old: entry, signer: ownKey, end: shrink},
		"an unseen order is shrunk":        {signer: ownKey, end: shrink},
		"the switch is set":                {placedBy: owner, signer: ownKey, end: bare(envelope.CancelAfter)},
		"the switch for quotes is set":     {placedBy: owner, signer: ownKey, end: bare(envelope.CancelQuotesAfter)},
		"a protection is set":              {placedBy: owner, signer: ownKey, end: bare(envelope.Protect)},
		"a nonce is voided":                {placedBy: owner, signer: ownKey, end: bare(envelope.Noop)},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for _, isHeeded := range []bool{true, false} {
				e := r.signedBy(c.signer, c.end(r.placeBy(c.old, c.placedBy...)))
				require.NoError(t, r.offer(e))
				if c.lapses {
					e.Request = new(envelope.Request)
					e.Request.ExpiresAfter = 1
				}
				if c.isModify {
					e.Request = new(envelope.Request)
					e.Request.Type = eip712.Modify
					e.Request.Items = make([]eip712.Item, 1)
				}
				batch := []*envelope.Envelope{e}
				r.Assure(batch)
				require.Equal(t, map[bool]Standing{true: Assured, false: Pending}[c.isLasting], r.Standing(e.Fingerprint), "held")

				if !isHeeded {
					r.Unheeded(batch)
				}
				r.Committed(batch)
				want := map[bool]Standing{true: Assured, false: Doubtful}[c.isLasting || isHeeded]
				require.Equal(t, want, r.Standing(e.Fingerprint), "committed")
				r.Unheeded(batch)
				require.Equal(t, want, r.Standing(e.Fingerprint), "a copy has committed later")
			}
		})
	}
}

func TestAnOrdersSignerIsForgottenWithIt(t *testing.T) {
	r := newRig(t)
	r.followOutcome(block.Outcome{ID: r.placeBy(envelope.Order{}, botKey), Status: block.Cancelled}, match.Terms{})
	require.Empty(t, r.orders.accounts)
	require.Empty(t, r.orders.blockSigners.byAccount)
	require.Empty(t, r.orders.blockSigners.unlisted)
}
