package api

// This file holds receipts back until the cancels in them are assured. Neither reading nor admission waits for that.

import (
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
)

// maxUnassured bounds the receipts and responses that wait on one stream. It is a second of a gateway that carries half of the peak.
const maxUnassured = 1 << 16

func (r ruling) needsAssurance() bool {
	return slices.ContainsFunc(r.assurances, gate.Assurance.IsNeeded)
}

// assure waits for the rulings' cancels, and puts a doubt for each verdict whose cancels are not assured in time.
func assure(ctx context.Context, rulings ...ruling) {
	var all []*gate.Assurance
	for _, r := range rulings {
		for i := range r.assurances {
			all = append(all, &r.assurances[i])
		}
	}
	gate.AwaitStandings(ctx, all)
	for _, r := range rulings {
		for i, assurance := range r.assurances {
			r.verdicts[i] = assurance.Qualify(ctx, r.verdicts[i])
		}
	}
}

// unassuredReceipts is the rulings of a stream that wait for cancels: their own, or if they keep their place, an earlier ruling's.
type unassuredReceipts struct {
	lots [][]ruling // oldest first
	size int        // toward maxUnassured

	ready    chan struct{} // is closed when the first lot can be sent; nil if there is none
	stopWait context.CancelFunc
}

func countReceipts(lot []ruling) (size int) {
	for _, r := range lot {
		size += 1 + len(r.verdicts)
	}
	return size
}

// add takes the stream's next rulings, and returns those that should be sent now.
func (u *unassuredReceipts) add(ctx context.Context, rulings []ruling) (due []ruling) {
	var lot []ruling
	for _, r := range rulings {
		othersWait := len(u.lots) > 0 || len(lot) > 0
		if !r.needsAssurance() && !(othersWait && r.keepsItsPlace()) {
			due = append(due, r)
			continue
		}
		r.envelopes = nil // They no longer count towards the stream's bytes.
		lot = append(lot, r)
	}
	if len(lot) == 0 {
		return due
	}
	u.lots = append(u.lots, lot)
	u.size += countReceipts(lot)
	if len(u.lots) == 1 {
		u.awaitFirst(ctx)
	}
	for u.size > maxUnassured {
		due = append(due, u.takeFirst(ctx)...)
	}
	return due
}

// awaitFirst outlasts ctx, since what a stream has read is still answered if its reader fails. The gate bounds the wait.
func (u *unassuredReceipts) awaitFirst(ctx context.Context) {
	lot, ready := u.lots[0], make(chan struct{})
	ctx, u.stopWait = context.WithCancel(context.WithoutCancel(ctx))
	u.ready = ready
	go func() {
		defer close(ready)
		assure(ctx, lot...)
	}()
}

// takeFirst ends the wait of the first lot, if that still goes on, and removes it.
func (u *unassuredReceipts) takeFirst(ctx context.Context) []ruling {
	u.stopWait()
	<-u.ready
	u.ready = nil
	lot := u.lots[0]
	u.lots[0] = nil
	u.lots = u.lots[1:]
	u.size -= countReceipts(lot)
	if len(u.lots) > 0 {
		u.awaitFirst(ctx)
	}
	return lot
}

// giveUp removes all the rulings, with a doubt for each cancel that is not assured yet.
func (u *unassuredReceipts) giveUp(ctx context.Context) (all []ruling) {
	for len(u.lots) > 0 {
		all = append(all, u.takeFirst(ctx)...)
	}
	return all
}
