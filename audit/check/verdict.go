package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A Promise is named as in audit/results.md.
type Promise string

// The promises that a record can show to be broken.
const (
	Committed    Promise = "committed"
	NoFork       Promise = "no_fork"
	SameFills    Promise = "same_fills"
	SameOutcomes Promise = "same_outcomes"
	SameBook     Promise = "same_book"
	Signed       Promise = "signed"
	WithinOrder  Promise = "within_order"
	Cancels      Promise = "cancels"
	Reasons      Promise = "reasons"
	Expiry       Promise = "expiry"
	Once         Promise = "once"
	Outcomes     Promise = "outcomes"
	Priority     Promise = "priority"
	FairDrops    Promise = "fair_drops"
	Keys         Promise = "keys"
	Triggers     Promise = "triggers"
	Exits        Promise = "exits"
	CancelOnly   Promise = "cancel_only"
	CancelsPass  Promise = "cancels_pass"
	Refusals     Promise = "refusals"
	Fingerprints Promise = "fingerprints"
	Solvent      Promise = "solvent"
	Isolated     Promise = "isolated"
	Fees         Promise = "fees"
	Balances     Promise = "balances"
	Receipts     Promise = "receipts"
	OpenOrders   Promise = "open_orders"
	History      Promise = "history"
	Hyperliquid  Promise = "hyperliquid"
	OrderStatus  Promise = "order_status"
	Current      Promise = "current"
	NoSlander    Promise = "no_slander"
	Live         Promise = "live"
	Halts        Promise = "halts"
	Trading      Promise = "trading"
	OnlyFills    Promise = "only_fills"
	Markets      Promise = "markets"
	Laggards     Promise = "laggards"
	BookKept     Promise = "book_kept"
	Recovers     Promise = "recovers"
	Evidence     Promise = "evidence"
)

// The rows that [Verdict.AddLies] adds.
const (
	LiesTold Promise = "lies_told"
	LiesFail Promise = "lies_fail"
)

var promises = []Promise{
	Committed, NoFork, SameFills, SameOutcomes, SameBook, Signed, WithinOrder, Cancels, Reasons, Expiry, Once, Outcomes, Priority, FairDrops,
	Keys, Triggers, Solvent, Isolated, Fees, Balances, Receipts, OpenOrders, History, Hyperliquid, OrderStatus, Current, NoSlander, Live, Halts,
	Trading, OnlyFills, Markets, Laggards, BookKept, Recovers, Evidence,
	Exits, CancelOnly, CancelsPass, Refusals, Fingerprints,
}

const maxEvidence = 4

// A Finding is how one promise fared.
type Finding struct {
	Cases, Violations int
	Evidence          []string // of the first few
}

// A Verdict is the judgement of a record.
type Verdict struct {
	Findings map[Promise]Finding
	Seen     map[string]int // how often each hard case arose
	promises []Promise
}

// expect counts one case of a promise, and reports whether it held.
func (v *Verdict) expect(p Promise, holds bool, format string, args ...any) bool {
	f := v.Findings[p]
	if f.Cases++; !holds {
		if f.Violations++; len(f.Evidence) < maxEvidence {
			f.Evidence = append(f.Evidence, fmt.Sprintf(format, args...))
		}
	}
	v.Findings[p] = f
	return holds
}

func (v *Verdict) saw(format string, args ...any) { v.Seen[fmt.Sprintf(format, args...)]++ }

// Err is nil only if every promise was exercised and kept.
func (v *Verdict) Err() error {
	var broken, idle []Promise
	for _, p := range v.promises {
		if f := v.Findings[p]; f.Violations > 0 {
			broken = append(broken, p)
		} else if f.Cases == 0 {
			idle = append(idle, p)
		}
	}
	if len(broken)+len(idle) > 0 {
		return fmt.Errorf("broken: %v; not exercised: %v", broken, idle)
	}
	return nil
}

func (v *Verdict) String() string {
	var b strings.Builder
	for _, what := range slices.Sorted(maps.Keys(v.Seen)) {
		fmt.Fprintf(&b, "%8d %s\n", v.Seen[what], what)
	}
	b.WriteString("\n")
	for _, p := range v.promises {
		f, result := v.Findings[p], "kept"
		if f.Violations > 0 {
			result = fmt.Sprintf("BROKEN %d times", f.Violations)
		} else if f.Cases == 0 {
			result = "not exercised"
		}
		fmt.Fprintf(&b, "%-14s %8d cases  %s\n", p, f.Cases, result)
		for _, evidence := range f.Evidence {
			fmt.Fprintf(&b, "    %s\n", evidence)
		}
	}
	return b.String()
}
