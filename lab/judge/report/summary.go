package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Summary is the report for a person, in a few lines for each phase.
func (r *Report) Summary() string {
	return fmt.Sprintf("%d validators, scale %v, seed %d: %d violations, %d fills checked\n",
		r.Validators, r.Scale, r.Seed, r.Violations, r.FillsChecked) + r.Figures()
}

// Figures is the Summary without the result of the safety checks.
func (r *Report) Figures() string {
	var b strings.Builder
	for i := range r.Phases {
		r.Phases[i].summarise(&b)
	}
	summariseSizes(&b, r.Sizes)
	fmt.Fprintf(&b, "\nproduced by:\n%v", r.Origin)
	if len(r.Lies) > 0 {
		b.WriteString("\nlies:\n")
	}
	for i := range r.Lies {
		r.Lies[i].summarise(&b)
	}
	b.WriteString("\ntargets:\n")
	for _, target := range r.Targets {
		fmt.Fprintf(&b, "  %v\n", target)
	}
	return b.String()
}

func (p *Phase) summarise(b *strings.Builder) {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(b, "  %-10s %s\n", label, fmt.Sprintf(format, args...))
	}
	verdict := "sustained"
	if !p.Sustained {
		verdict = "NOT sustained"
	}
	fmt.Fprintf(b, "\n%v to %v s: load %s\n", p.StartS, p.StartS+p.DurationS, verdict)
	line("messages/s", "%.0f offered, %.0f accepted, %.0f settled", p.OfferedPerS, p.AcceptedPerS, p.SettledPerS)
	line("fills/s", "%.1f (ideal %.1f), %.3f%% stale (%d, and %d excused); %d more fills by liquidation",
		p.FillsPerS, p.IdealFillsPerS, 100*p.StaleFillShare, p.StaleFills, p.ExcusedStaleFills, p.LiquidationFills)
	line("resting", "%d (ideal %d)", p.Resting, p.IdealResting)
	if len(p.BooksBehind) > 0 {
		line("behind", "the books of validators %v, which no fault touched", p.BooksBehind)
	}
	line("fill ms", "%v; never filled: %d counted, %d for margin, %d after a price jump (ideal %d)",
		p.FillMS, p.Misses.Counted, p.Misses.LackedMargin, p.Misses.AfterPriceJump, p.IdealMisses)
	line("cancel ms", "%v", p.CancelMS)
	line("receipts", "%v", p.Receipts)
	for _, span := range p.Spans {
		line("span", "%v", span)
	}
	line("fill gap", "at most %v ms passed without a fill", p.LongestWithoutFillMS)
	useful := p.UsefulCancels
	line("useful", "%d cancels, %v ms; refused and never received: %s; refused but received elsewhere: %d",
		useful.Sent, useful.MS, counts(useful.RefusedByCode), useful.RefusedButReceived)
	if useful.Refused > 0 {
		line("left open", "the orders of %d of those never received; %d ended without them, and %d may have while their clients were away",
			useful.LeftOpen, useful.Refused-useful.LeftOpen-useful.Unwatched, useful.Unwatched)
	}
	p.Stragglers.summarise(line)
	line("block ms", "%v; without empty blocks %v", p.BlockMS, p.TradingBlockMS)
	if p.CancelOnly != (CancelOnly{}) {
		line("", "%d cancel-only blocks, for %v s", p.CancelOnly.Blocks, p.CancelOnly.Seconds)
	}
	line("stages ms", "%v", p.Stages)
	line("validator", "%.2f cores, %d MiB, %.2f MB/s received, %.2f MB/s sent, %.2f MB/s served to clients",
		p.Validator.Cores, p.Validator.RSSMiB, p.Validator.ReceivedMB, p.Validator.SentMB, p.Validator.ServedMB)
	if len(p.ByObserver) > 0 {
		line("observer", "%.2f cores, %d MiB, %.2f MB/s received, %.2f MB/s served to clients",
			p.Observer.Cores, p.Observer.RSSMiB, p.Observer.ReceivedMB, p.Observer.ServedMB)
	}
	line("gossip", "%v", p.Gossip)
	line("refusals", "%s", counts(p.Refusals))
	line("failovers", "%s; %d forgeries caught", counts(p.Failovers), p.Forgeries)
	line("lab late", "%v ms", p.SendLateMS)
}

func (l Latency) String() string { return fmt.Sprintf("p50 %v, p99 %v, max %v", l.P50, l.P99, l.Max) }

func counts(byName map[string]int) string {
	if len(byName) == 0 {
		return "none"
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		parts = append(parts, fmt.Sprintf("%d %s", byName[name], name))
	}
	return strings.Join(parts, ", ")
}
