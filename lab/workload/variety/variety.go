// Package variety scripts the accounts that a workload's [variety] table adds. Between them they
// use every order type and account action that the flow does not: triggers, exits, TWAPs, replacements,
// isolated margin, trading keys and API wallets. One spends the shared allowance, and one trades
// itself down to dust. Desks use a market maker's actions, and others open vaults, invest in them and pay builders.
//
// Like the flow, a script never learns an outcome. Under faults some of its requests are lost or
// late, and the rest then name orders, keys and positions that do not exist. That is part of the test.
package variety

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Step is one request of one account.
type Step struct {
	At      time.Duration // from time 0
	Account int           // its number in the population
	// Key is the number of the account's trading key or API wallet that signs, or 0 for its own key.
	Key   int
	items []*item
	vault *item // the opening of the vault that it is for, or nil
}

// An item is one action of a step. It lacks what depends on when the step is sent.
type item struct {
	action envelope.Action
	life   time.Duration // of an order, a grant or a switch
	target *item         // the order that it cancels, shrinks or replaces, or the opening of the vault that it names
	id     unit.ID       // once it has been sent

	hasDeadline bool // the order expires at a time, and not at a height

	leader unit.Address // of the vault that it opens
}

// Actions are the step's, if it is sent when the clock shows now. expiry gives the height at which
// an order with a given life ends. A deposit still needs its number and its attestation.
func (s *Step) Actions(now unit.Time, expiry func(life time.Duration) unit.Height) []envelope.Action {
	actions := make([]envelope.Action, len(s.items))
	for i, it := range s.items {
		a, end := it.action, now+unit.Time(it.life.Microseconds())
		switch a.Kind {
		case envelope.Place:
			a.Order.Expiry = expiry(it.life)
			if it.hasDeadline {
				a.Order.Expiry = unit.Height(end)
			}
			if it.target != nil {
				a.Order.Replaces = it.target.id
			}
		case envelope.CancelQuotesAfter:
			a.Deadline = end
		case envelope.Cancel, envelope.Shrink:
			a.Target = it.target.id
		case envelope.VaultDeposit, envelope.VaultWithdraw, envelope.ConfigureVault, envelope.VaultDistribute:
			a.Account.Address = it.target.openedVault()
		case envelope.GrantKey:
			if it.life > 0 {
				a.Account.Until = end
			}
		}
		actions[i] = a
	}
	return actions
}

// Sent gives the step its first ID, by which later steps name its orders.
func (s *Step) Sent(first unit.ID) {
	for i, it := range s.items {
		it.id = first + unit.ID(i)
	}
}

// Steps yields all the steps of a run, in order of time. Every call gives the same ones.
func Steps(w *workload.Workload) iter.Seq[*Step] {
	return func(yield func(*Step) bool) {
		if w.Variety.Teams == 0 {
			return
		}
		random := rand.New(rand.NewPCG(uint64(w.Seed), uint64(w.Variety.Teams)))
		for number := 0; time.Duration(number)*workload.VarietyRound < w.Duration(); number++ {
			for _, step := range stepsOfRound(w, number, random) {
				if step.At >= w.Duration() || !yield(step) {
					return
				}
			}
		}
	}
}

func stepsOfRound(w *workload.Workload, number int, random *rand.Rand) (steps []*Step) {
	for i := range w.Population {
		account := &w.Population[i]
		if account.Role != workload.Specialist {
			continue
		}
		r := &round{w: w, account: account, number: number, random: random}
		scripts[account.Specialty](r)
		r.cancelLeftovers()
		steps = append(steps, r.steps...)
	}
	slices.SortStableFunc(steps, func(a, b *Step) int { return cmp.Compare(a.At, b.At) })
	return steps
}
