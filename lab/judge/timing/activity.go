package timing

import (
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/lab/workload"
)

// A kind is what holds a block up at some moment. A validator's other goroutines go on with gossip meanwhile.
type kind string

const (
	computing kind = "computing"
	sending   kind = "sending"
	onDisk    kind = "on disk"
	waiting   kind = "waiting"
)

// The activities that fill a validator's time from a block's cut to its commit, in order. See timesOf.
var activities = []struct {
	kind kind
	what string
}{
	{sending, "the cut"},
	{waiting, "for its book to reach the block before"},
	{waiting, "for the cut's batches"},
	{computing, "the match"},
	{onDisk, "batches and outcomes"},
	{waiting, "for the proposer"},
	{sending, "the block"},
	{waiting, "for the block before to commit"},
	{waiting, "for the others' word, its floors, or the engine's queue"},
	{computing, "the check"},
	{onDisk, "before the prevote"},
	{waiting, "for others to prevote"},
	{sending, "prevotes"},
	{computing, "prevotes, and their queues"},
	{onDisk, "before the precommit"},
	{waiting, "for others to precommit"},
	{sending, "precommits"},
	{computing, "precommits, and their queues"},
	{onDisk, "the block"},
}

// timesOf is when each of a validator's activities began, and then when the last one ended.
func (r *run) timesOf(b *block, v int) []time.Duration {
	at := func(name string) time.Duration { return b.at(name, v) }
	parent := never
	if commits := r.commits[b.height-1]; commits != nil {
		parent = commits[v]
	}
	prevotesArrive, lastPrevote := r.quorumHeard(b, v, milestone.Prevoted.Name, at(milestone.Polka.Name))
	precommitsArrive, lastPrecommit := r.quorumHeard(b, v, milestone.Precommitted.Name, at(milestone.Decided.Name))
	// These may come while the validator is busy with something else, and then they did not hold it up.
	since := func(t, busyUntil time.Duration) time.Duration {
		if busyUntil == never {
			return t
		}
		return max(t, busyUntil)
	}
	matched, prevoted, precommitted := at(milestone.Matched.Name), at(milestone.Prevoted.Name), at(milestone.Precommitted.Name)
	arrived := since(min(at(milestone.Arrived.Name), at(milestone.Received.Name)), matched)
	return inOrder([]time.Duration{
		b.cut, at(milestone.Asked.Name), at(milestone.Ready.Name), at(milestone.Read.Name), at(milestone.Computed.Name), matched,
		since(b.proposed(), matched), arrived, since(parent, arrived), at(milestone.Received.Name), at(milestone.Checked.Name), prevoted,
		since(lastPrevote, prevoted), since(prevotesArrive, prevoted), at(milestone.Polka.Name), precommitted,
		since(lastPrecommit, precommitted), since(precommitsArrive, precommitted), at(milestone.Decided.Name), at(milestone.Committed.Name),
	})
}

// quorumHeard is quorumAt for a block's votes of one kind, of which a validator had a quorum at a known time. A liar traces
// even the votes that it withholds. So liars' votes are left out if that comes nearer to the known time.
func (r *run) quorumHeard(b *block, v int, votes string, had time.Duration) (arrived, lastSent time.Duration) {
	honest := slices.Clone(b.passed[votes])
	for _, f := range r.Faults {
		if f.Kind != workload.Lie || b.cut < f.At || b.cut >= f.End() {
			continue
		}
		for _, liar := range f.Slice(r.network.FaultOrder) {
			if liar < len(honest) {
				honest[liar] = never
			}
		}
	}
	arrived, lastSent = r.quorumAt(v, b.passed[votes])
	if without, sent := r.quorumAt(v, honest); without != never && had != never && (without-had).Abs() < (arrived-had).Abs() {
		return without, sent
	}
	return arrived, lastSent
}

// split parts the validators that committed a block into the first 90%, and the rest.
func (b *block) split() (most, last []int) {
	commits := b.passed[milestone.Committed.Name]
	edge := rankKnown(commits, 0.9)
	for v, at := range commits {
		if at <= edge {
			most = append(most, v)
		} else if at != never {
			last = append(last, v)
		}
	}
	return most, last
}

// awaitedIn follows, for each block, the validator whose prevote completed the quorum. It returns the
// mean time of its activities, and how often each validator was that one.
func (r *run) awaitedIn(blocks []*block) (mean []time.Duration, counts map[int]int) {
	var took [][]time.Duration
	counts = map[int]int{}
	for _, b := range blocks {
		prevotes := b.passed[milestone.Prevoted.Name]
		if at := nth(prevotes, r.quorum()); at != never {
			v := slices.Index(prevotes, at)
			took = append(took, gaps(r.timesOf(b, v)))
			counts[v]++
		}
	}
	if len(took) == 0 {
		return slices.Repeat([]time.Duration{never}, len(activities)), counts
	}
	return means(took), counts
}

func (r *run) describeActivity(p *page, blocks []*block) {
	var took, used [][]time.Duration
	for _, b := range blocks {
		most, _ := b.split()
		for _, v := range most {
			times := r.timesOf(b, v)
			cpu := make([]time.Duration, len(times))
			for i, at := range times {
				cpu[i] = r.cpuAt(v, at)
			}
			if cpu[0] <= cpu[len(cpu)-1] { // or else it has restarted
				took, used = append(took, gaps(times)), append(used, gaps(cpu))
			}
		}
	}
	if len(took) == 0 {
		return
	}
	mean, cpu := means(took), means(used)
	total, byKind := sum(mean), map[kind]time.Duration{}
	awaited, counts := r.awaitedIn(blocks)
	var rows [][]any
	for i, a := range activities {
		byKind[a.kind] += mean[i]
		cores := ""
		if mean[i] >= time.Millisecond { // A shorter one is lost in the rounding of processor time.
			cores = fmt.Sprintf("%.1f", cpu[i].Seconds()/mean[i].Seconds())
		}
		rows = append(rows, []any{fmt.Sprint(a.kind, ": ", a.what), mean[i], percent(mean[i].Seconds() / total.Seconds()), cores, awaited[i]})
	}
	share := func(k kind) string { return percent(byKind[k].Seconds() / total.Seconds()) }
	p.line("### What held a validator up\n\nThe first 90%% to commit a block took a mean of %s from its cut: %s computing, %s sending, %s on disk and %s waiting.",
		ms(total), share(computing), share(sending), share(onDisk), share(waiting))
	p.table("Activity | Mean | Share | Cores that the process used meanwhile | Mean for the quorum's last prevoter", rows)
	p.line("That last prevoter was most often validator %s.", commonest(counts, 5))
}
