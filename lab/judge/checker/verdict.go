package checker

import (
	"fmt"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Promise is one thing that Halyard guarantees.
type Promise uint8

// The promises.
const (
	Committed Promise = iota
	NoFork
	NoDoubleSign
	SameChain
	Told
	Signed
	WithinOrder
	NoDeadFill
	OnlyFills
	Outcomes
	CancelsFirst
	NoStaleFill
	Priority
	FairDrops
	SameBook
	Solvent
	Margin
	Fees
	Conserved
	Index
	OnlyDue
	AllDue
	Triggers
	Exits
	Replacements
	Keys
	Isolated
	NoIdleLoss
	PaidInFull
	Collateral
	Allowance
	Dust
	Live
	Trading
	Recovers
	promiseCount
)

var promises = [promiseCount]struct{ name, unit string }{
	Committed:    {"committed", "commits and certificates"},
	NoFork:       {"no_fork", "heights"},
	NoDoubleSign: {"no_double_sign", "votes"},
	SameChain:    {"same_chain", "served blocks and lists"},
	Told:         {"told", "fills and statements"},
	Signed:       {"signed", "orders and transfers"},
	WithinOrder:  {"within_order", "sides of fills"},
	NoDeadFill:   {"no_dead_fill", "sides of fills"},
	OnlyFills:    {"only_fills", "orders in blocks"},
	Outcomes:     {"outcomes", "outcomes and book sizes"},
	CancelsFirst: {"cancels_first", "cancels"},
	NoStaleFill:  {"no_stale_fill", "fills of quotes"},
	Priority:     {"priority", "fills, misses and spreads"},
	FairDrops:    {"fair_drops", "dropped orders"},
	SameBook:     {"same_book", "hashes and digests"},
	Solvent:      {"solvent", "sides of fills"},
	Margin:       {"margin", "fills' sides and withdrawals"},
	Fees:         {"fees", "fees"},
	Conserved:    {"conserved", "sums and served balances"},
	Index:        {"index", "prices and reports"},
	OnlyDue:      {"only_due", "closing fills"},
	AllDue:       {"all_due", "due accounts"},
	Triggers:     {"triggers", "firings and waits"},
	Exits:        {"exits", "open exits and their fills"},
	Replacements: {"replacements", "replacements"},
	Keys:         {"keys", "fills, actions and answers"},
	Isolated:     {"isolated", "fills, actions and answers"},
	NoIdleLoss:   {"no_idle_loss", "answers and forced fills"},
	PaidInFull:   {"paid_in_full", "withdrawals"},
	Collateral:   {"collateral", "answers"},
	Allowance:    {"allowance", "account actions"},
	Dust:         {"dust", "actions and answers"},
	Live:         {"live", "waits for a block"},
	Trading:      {"trading", "waits for a cut"},
	Recovers:     {"recovers", "paces and restarts"},
}

func (p Promise) String() string { return promises[p].name }

// maxEvidence bounds the violations of one promise that are spelled out. One bug tends to repeat.
const maxEvidence = 5

// Finding is how one promise fared. If Checked is 0, the run says nothing about it.
type Finding struct {
	Checked, Violations int
	Evidence            []string // of the first few violations
}

// Verdict is the judgement of a run.
type Verdict struct {
	Findings [promiseCount]Finding // by Promise
	Fills    int                   // how many were replayed
	// Requests counts the orders and actions in blocks that were signed with EIP-712.
	Requests int
	Races    []Race
	Effects  [effectCount]int // by Effect
	Excuses  [excuseCount]int // by Excuse
	Measures []string         // figures behind the findings, in words
	Notes    []string         // what could not be checked, and why

	// What the lab sent and did.
	hasVariety, hasDesks, hasVaults, hasTakers, hasCancels, hasRestarts bool
	lostEveryBook                                                       bool

	sawReset bool
}

// Violations counts those of every promise.
func (v *Verdict) Violations() (n int) {
	for _, f := range v.Findings {
		n += f.Violations
	}
	return n
}

// Broken has a line for each broken promise, with its first evidence. It is for the end of a long output.
func (v *Verdict) Broken() string {
	var lines []string
	for p, f := range v.Findings {
		if len(f.Evidence) > 0 {
			lines = append(lines, fmt.Sprintf("  %s: %s", Promise(p), f.Evidence[0]))
		}
	}
	return strings.Join(lines, "\n")
}

// String is the verdict for a person: a line for each promise, with its evidence.
func (v *Verdict) String() string {
	var b strings.Builder
	for p, f := range v.Findings {
		result := "kept"
		if f.Violations > 0 {
			result = fmt.Sprintf("BROKEN %d times", f.Violations)
		} else if f.Checked == 0 && v.claims(Promise(p)) {
			result = "HAD NO CASE"
		} else if f.Checked == 0 {
			result = "not exercised"
		}
		fmt.Fprintf(&b, "  %-15s %9d %-29s %s\n", Promise(p), f.Checked, promises[p].unit, result)
		for _, evidence := range f.Evidence {
			fmt.Fprintf(&b, "      %s\n", evidence)
		}
	}
	if v.Requests > 0 {
		fmt.Fprintf(&b, "  %d of the signed orders and transfers were in EIP-712 requests\n", v.Requests)
	}
	for _, race := range v.Races {
		fmt.Fprintf(&b, "  %v\n", race)
	}
	for _, measure := range v.Measures {
		fmt.Fprintf(&b, "  %s\n", measure)
	}
	for _, note := range v.Notes {
		fmt.Fprintf(&b, "  note: %s\n", note)
	}
	v.describeExcuses(&b)
	v.describeEffects(&b)
	return b.String()
}

// fails counts one check of p, and reports whether it failed. The caller then gives
// its evidence to broke, and so formats nothing for the millions that pass.
func (v *Verdict) fails(p Promise, holds bool) bool {
	v.Findings[p].Checked++
	return !holds
}

func (v *Verdict) broke(p Promise, h unit.Height, format string, args ...any) {
	f := &v.Findings[p]
	if f.Violations++; len(f.Evidence) < maxEvidence {
		f.Evidence = append(f.Evidence, fmt.Sprintf("height %d: ", h)+fmt.Sprintf(format, args...))
	}
}

// expect is fails and broke in one, for the checks that are not made by the million.
func (v *Verdict) expect(p Promise, holds bool, h unit.Height, format string, args ...any) bool {
	if v.fails(p, holds) {
		v.broke(p, h, format, args...)
	}
	return holds
}

// take adds the findings of checks that were made apart.
func (v *Verdict) take(other *Verdict) {
	for p, from := range other.Findings {
		f := &v.Findings[p]
		f.Checked, f.Violations = f.Checked+from.Checked, f.Violations+from.Violations
		f.Evidence = append(f.Evidence, from.Evidence[:min(len(from.Evidence), maxEvidence-len(f.Evidence))]...)
	}
	for e, count := range other.Excuses {
		v.Excuses[e] += count
	}
}

func (v *Verdict) note(format string, args ...any) {
	v.Notes = append(v.Notes, fmt.Sprintf(format, args...))
}

func (v *Verdict) measured(format string, args ...any) {
	v.Measures = append(v.Measures, fmt.Sprintf(format, args...))
}
