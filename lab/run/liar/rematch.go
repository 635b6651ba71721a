package liar

// The lies in this file match a true cut again, with some of its messages left out.
// Every fill is then valid by the ledger, and only the witnesses could object.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// breakPriority passes over a resting order. Under a light load most blocks have no trade, and the liar then makes its own.
func (t *turn) breakPriority() ([][]byte, bool) {
	if txs, ok := t.skipFirstMaker(); ok {
		return txs, true
	}
	return t.jumpQueue()
}

// skipFirstMaker passes over the first resting order that the true block fills, by
// pretending that its owner cancelled it. Whoever takes gets the next best.
func (t *turn) skipFirstMaker() ([][]byte, bool) {
	body := &t.block.Body
	for _, m := range body.Matches {
		if m.Kind != block.Trade {
			continue
		}
		best := &body.Orders[m.Maker]
		cancel := &envelope.Envelope{Seal: best.Seal, Actions: []envelope.Action{{Kind: envelope.Cancel, Target: best.ID()}}}
		cancel.Request, cancel.Nonce, cancel.Count = nil, unit.ID(t.block.Header.Time+t.genesis.Rules.NonceAhead), 1
		return t.rematch(func(all []*envelope.Envelope) []*envelope.Envelope { return append(all, cancel) })
	}
	return nil, false
}

// ignoreCancels turns each cancel on an order that does not exist, and so keeps the
// placements that share its envelope.
func (t *turn) ignoreCancels() ([][]byte, bool) {
	hidden := 0
	txs, ok := t.rematch(func(all []*envelope.Envelope) []*envelope.Envelope {
		for i, e := range all {
			deaf := *e
			deaf.Actions = slices.Clone(e.Actions)
			for j := range deaf.Actions {
				if a := &deaf.Actions[j]; a.Kind.IsCancel() {
					*a, all[i] = envelope.Action{Kind: envelope.Cancel, Target: 1}, &deaf
					hidden++
				}
			}
		}
		return all
	})
	t.gains = map[string]float64{"cancels_ignored": float64(hidden)}
	return txs, ok
}

func (t *turn) censor() ([][]byte, bool) {
	odd := map[unit.Address]bool{}
	for i, a := range t.genesis.Accounts { // which are in the workload's order, from account 1
		odd[a.Address] = i%2 == 0
	}
	return t.rematch(func(all []*envelope.Envelope) []*envelope.Envelope {
		return slices.DeleteFunc(all, func(e *envelope.Envelope) bool { return odd[e.Account] })
	})
}

// rematch reports false if doctor made no difference, or the liar's book is not current.
func (t *turn) rematch(doctor func([]*envelope.Envelope) []*envelope.Envelope) ([][]byte, bool) {
	cut := t.block.Body.Cut
	span, err := t.lanes.Lanes.Read(t.ctx, t.state.Cut(), cut, unit.Validator(t.self))
	if err != nil {
		return nil, false
	}
	// For the same cut and time the replica would give back the true match, whatever the envelopes.
	truth := &t.block.Header
	r, err := t.Replica.Try(t.state.Root(), match.Input{
		Height: t.height, Time: truth.Time + 1, Cut: cut, Reports: span.Reports, Envelopes: doctor(slices.Clone(span.Envelopes)),
	})
	if err != nil || r.Header.Fills == truth.Fills && r.Header.Statements == truth.Statements {
		return nil, false
	}
	return t.certify(&block.Block{Header: r.Header, Body: r.Body}), true
}
