package timing

import (
	"cmp"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/lab/workload"
)

// The steps of a block that every validator may pass.
var steps = [][2]string{
	{milestone.Asked.Name, "Has the cut"},
	{milestone.Ready.Name, "Has its book at the block before"},
	{milestone.Read.Name, "Has the cut's batches"},
	{milestone.Computed.Name, "Has matched"},
	{milestone.Matched.Name, "Has saved the match"},
	{milestone.Arrived.Name, "Has the block"},
	{milestone.Received.Name, "Stops holding it"},
	{milestone.Checked.Name, "Has checked it"},
	{milestone.Prevoted.Name, "Has prevoted"},
	{milestone.Polka.Name, "Has a quorum's prevotes"},
	{milestone.Precommitted.Name, "Has precommitted"},
	{milestone.Decided.Name, "Has a quorum's precommits"},
	{milestone.Committed.Name, "Has committed"},
}

// spreadOf describes a step, given its times from the start for each block or batch, and then by validator.
func (r *run) spreadOf(all [][]time.Duration) []any {
	var counts []int
	var half, quorum, most, last []time.Duration
	for _, times := range all {
		counts = append(counts, len(known(times)))
		half, quorum = append(half, rankKnown(times, 0.5)), append(quorum, nth(times, r.quorum()))
		most, last = append(most, rankKnown(times, 0.9)), append(last, rankKnown(times, 1))
	}
	return []any{rank(counts, 0.5), rankKnown(half, 0.5), rankKnown(quorum, 0.5), rankKnown(most, 0.5), rankKnown(last, 0.5), rankKnown(quorum, 0.99)}
}

func (r *run) describeSpread(p *page, phase workload.Phase, blocks []*block) {
	var intervals, proposals []time.Duration
	laterRounds := 0
	for _, b := range blocks {
		intervals, proposals = append(intervals, r.intervalBefore(b)), append(proposals, after(b.proposed(), b.cut))
		laterRounds += int(min(b.round, 1))
	}
	p.line("### A block\n\n%d blocks, of which %d needed more than one round. They came %s apart (p99 %s), and were proposed %s after their cuts (p99 %s).",
		len(blocks), laterRounds, ms(rankKnown(intervals, 0.5)), ms(rankKnown(intervals, 0.99)), ms(rankKnown(proposals, 0.5)), ms(rankKnown(proposals, 0.99)))
	var rows [][]any
	if batches := r.sampledIn(phase); len(batches) > 0 {
		rows = append(rows, slices.Concat([]any{"(Has verified a batch, from its seal)"}, r.spreadOf(batches), []any{""}))
	}
	for _, step := range steps {
		var all [][]time.Duration
		var limits []time.Duration
		for _, b := range blocks {
			var times []time.Duration
			for _, at := range b.passed[step[0]] {
				times = append(times, after(at, b.cut))
			}
			all, limits = append(all, times), append(limits, nth(b.limit.passed[step[0]], r.quorum()))
		}
		rows = append(rows, slices.Concat([]any{step[1]}, r.spreadOf(all), []any{rankKnown(limits, 0.5)}))
	}
	p.table("From the cut, in the median block | Validators | Half | Quorum | 90% | Last | Quorum, p99 block | Quorum's limit", rows)
}

func (r *run) sampledIn(phase workload.Phase) (batches [][]time.Duration) {
	for key, times := range r.sampled {
		if holds(phase, r.since(key.origin, key.stamp)) {
			batches = append(batches, append(slices.Clone(times), 0)) // Its origin has it at once.
		}
	}
	return batches
}

// intervalBefore is the time from the commit of a block's parent to its own, at the median validator.
func (r *run) intervalBefore(b *block) time.Duration {
	parent := rankKnown(r.commits[b.height-1], 0.5)
	if parent == never {
		return never
	}
	return after(rankKnown(r.commits[b.height], 0.5), parent)
}

func (r *run) describeSlowBlocks(p *page, blocks []*block) {
	const few = 5
	blocks = slices.DeleteFunc(slices.Clone(blocks), func(b *block) bool { return r.intervalBefore(b) == never })
	slices.SortFunc(blocks, func(a, b *block) int { return cmp.Compare(r.intervalBefore(b), r.intervalBefore(a)) })
	var rows [][]any
	for _, b := range blocks[:min(few, len(blocks))] {
		row := []any{b.height, int(b.cut.Seconds()), b.round, b.proposer, r.intervalBefore(b), b.cut - rankKnown(r.commits[b.height-1], 0.5)}
		row = append(row, after(b.at(milestone.Matched.Name, b.proposer), b.cut), after(b.proposed(), b.cut))
		for _, name := range []string{milestone.Read.Name, milestone.Computed.Name, milestone.Matched.Name, milestone.Prevoted.Name, milestone.Precommitted.Name, milestone.Committed.Name} {
			row = append(row, after(nth(b.passed[name], r.quorum()), b.cut))
		}
		rows = append(rows, row)
	}
	p.line("### The slowest blocks\n\nThe cut is timed from the parent's commit, and all that follows from the cut.")
	p.table("Height | Second | Round | Proposer | Took | Cut | Proposer has saved | Proposed | Quorum has batches | Matched | Saved | Prevoted | Precommitted | Committed", rows)
}
