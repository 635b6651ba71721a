package api

// This file holds receipts back until the refusals in them are sure. Admission never waits for that.

import (
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/internal/base/contain"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
)

func (r ruling) isProvisional() bool { return slices.ContainsFunc(r.verdicts, gate.IsProvisional) }

// review makes a ruling final. unconfirmed is the error of a confirmRefusals that began after its submission arrived.
func (x *exchange) review(r *ruling, unconfirmed error) {
	if !r.isProvisional() {
		return
	}
	// A sender looks for outcomes from this height on, so it stays if any envelope may have been taken.
	isFinal := func(verdict error) bool { return !gate.IsProvisional(verdict) }
	if !slices.ContainsFunc(r.verdicts, isFinal) {
		_, r.height = x.node.Ledger()
	}
	for i, verdict := range r.verdicts {
		if unconfirmed == nil {
			r.verdicts[i] = x.gate.Review(verdict)
		} else if gate.IsProvisional(verdict) {
			r.verdicts[i] = gate.ErrCatchingUp
		}
	}
}

// maxOwedWeight bounds what may join the wait for one confirmation.
const maxOwedWeight = readAheadBytes / 2

// owedReceipts is the rulings that a stream has not been sent yet, oldest first. Those behind a provisional one
// wait with it, if they keep their place. One confirmation is in progress at a time, however much is refused.
type owedReceipts struct {
	exchange *exchange
	rulings  []ruling
	passing  []ruling // those that are final, and need not wait with the others

	confirmed chan error // gets the result of the confirmation in progress; nil if there is none
	covered   int        // how many of the rulings were made before that confirmation began
	behind    int64      // the weight of the others
}

// add gives the confirmation up if too much waits for it.
func (o *owedReceipts) add(r ruling) {
	if !r.keepsItsPlace() && !r.isProvisional() {
		o.passing = append(o.passing, r)
		return
	}
	o.rulings = append(o.rulings, r)
	if o.confirmed == nil {
		return
	}
	o.behind += r.weight
	if o.behind > maxOwedWeight {
		o.giveUp()
	}
}

// takeFinal removes the rulings that can be sent now, and starts a confirmation if the rest lack one.
func (o *owedReceipts) takeFinal(ctx context.Context) []ruling {
	final := o.passing
	o.passing = nil
	if o.confirmed != nil {
		return final
	}
	count := slices.IndexFunc(o.rulings, ruling.isProvisional)
	if count < 0 {
		final = append(final, o.rulings...)
		o.rulings = nil
		return final
	}
	final = append(final, o.rulings[:count]...)
	o.rulings = slices.Clone(o.rulings[count:]) // so that the final ones can be collected
	o.covered = len(o.rulings)
	o.behind = 0
	confirmed := make(chan error, 1)
	o.confirmed = confirmed
	go func() {
		confirmed <- contain.Panics(func() error { return o.exchange.confirmRefusals(ctx) })
	}()
	return final
}

// review takes the result of the confirmation in progress.
func (o *owedReceipts) review(unconfirmed error) {
	for i := range o.covered {
		o.exchange.review(&o.rulings[i], unconfirmed)
	}
	o.confirmed = nil
}

// giveUp makes all the rulings final at once, by putting catching_up for each provisional refusal.
func (o *owedReceipts) giveUp() {
	o.covered = len(o.rulings)
	o.review(gate.ErrCatchingUp)
}
