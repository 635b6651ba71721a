package checker

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
)

// noteClaims comes after the replay. A run that is no longer than the wait which P40 allows is owed no fill.
func (c *checker) noteClaims() {
	isOwedFills := c.Workload.Duration() > maxWithoutFill.Duration()
	c.hasTakers = isOwedFills && len(c.trades.crossing) >= leastCrossing
	c.hasCancels = isOwedFills && c.trades.cancels >= leastCancels
	c.hasRestarts = len(c.network.Restarts) > 0
	c.lostEveryBook = slices.ContainsFunc(c.network.Faults, func(f record.Fault) bool {
		return f.Kind == workload.LostBook && f.Began != 0 && len(f.Validators) == c.validators()
	})
}

// claims reports whether the run was set up to check a promise. That goes by what the lab
// did, and not by how the validators answered. The other promises are checked where a case comes up.
func (v *Verdict) claims(p Promise) bool {
	switch p {
	case Committed, NoFork, NoDoubleSign, SameChain, Told, Outcomes, SameBook, Conserved, Index, Collateral, Live, Trading:
		return true
	case Signed, WithinOrder, NoDeadFill, OnlyFills, NoStaleFill, Priority, Solvent, Margin, Fees:
		return v.hasTakers
	case Triggers, Exits, Replacements, Keys, Isolated, PaidInFull, Allowance, Dust:
		return v.hasVariety
	case CancelsFirst:
		return v.hasCancels
	case Recovers:
		return v.hasRestarts
	}
	return false
}

// Unexercised is an error if the run had no case of something that it was set up to check.
func (v *Verdict) Unexercised() error {
	var missing []string
	for p := range promiseCount {
		if v.claims(p) && v.Findings[p].Checked == 0 {
			missing = append(missing, p.String())
		}
	}
	if v.lostEveryBook && !v.sawReset {
		missing = append(missing, "a reset")
	}
	if len(missing) == 0 {
		return v.missingVariety()
	}
	return errors.Join(fmt.Errorf("promise_unexercised: the run had no case of %s", strings.Join(missing, ", ")), v.missingVariety())
}
