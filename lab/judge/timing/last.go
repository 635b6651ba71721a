package timing

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
)

// What sets a machine apart from the others.
const (
	muchStolen = 0.1 // of its cores
	muchMore   = 1.25
)

// A laggard is a validator's record among the last tenth to commit a block.
type laggard struct {
	behind []time.Duration // the median validator, in each such block
	causes map[string]int
	lostIn map[string]int // by activity
}

// whyLate names the likeliest reason that a validator committed a block late, having lost most in an activity of that kind.
func (r *run) whyLate(b *block, v int, behind time.Duration, lostIn kind, machines map[int]machine) string {
	least := b.limit.passed[milestone.Committed.Name]
	isFar := least[v] != never && least[v]-rankKnown(least, 0.5) >= behind/2
	exceeds := func(measure string) bool {
		return machines[v] != nil && machines[v][measure] > muchMore*rank(valuesOf(machines, measure), 0.5)
	}
	switch {
	case r.isAtFault(v, b.cut):
		return "a fault"
	case isFar:
		return "distance"
	case machines[v][stolen] > muchStolen*float64(r.machineOf(v).Cores):
		return "a robbed host"
	case exceeds(fixedWork):
		return "a slower host"
	case exceeds(ownCores):
		return "more work"
	case lostIn == onDisk:
		return "its disk"
	case lostIn == computing:
		return "its own computing"
	}
	return "waiting for others"
}

// isAtFault reports whether a fault held a validator at some time, or had only just ended.
func (r *run) isAtFault(v int, at time.Duration) bool {
	const recovery = 30 * time.Second
	for _, f := range r.Faults {
		if f.At <= at && at < f.End()+recovery && slices.Contains(f.Slice(r.network.FaultOrder), v) {
			return true
		}
	}
	return false
}

func (r *run) laggardsOf(blocks []*block, machines map[int]machine) map[int]*laggard {
	laggards := map[int]*laggard{}
	for _, b := range blocks {
		most, last := b.split()
		var rows [][]time.Duration
		for _, v := range most {
			rows = append(rows, gaps(r.timesOf(b, v)))
		}
		usual, median := means(rows), rankKnown(b.passed[milestone.Committed.Name], 0.5)
		for _, v := range last {
			if laggards[v] == nil {
				laggards[v] = &laggard{causes: map[string]int{}, lostIn: map[string]int{}}
			}
			l, behind := laggards[v], b.at(milestone.Committed.Name, v)-median
			worst := activities[mostBeyond(gaps(r.timesOf(b, v)), usual)]
			l.behind = append(l.behind, behind)
			l.causes[r.whyLate(b, v, behind, worst.kind, machines)]++
			l.lostIn[fmt.Sprint(worst.kind, ": ", worst.what)]++
		}
	}
	return laggards
}

func (r *run) describeLast(p *page, blocks []*block, machines map[int]machine) {
	const few = 6
	laggards := r.laggardsOf(blocks, machines)
	if len(laggards) == 0 {
		return
	}
	causes := map[string]int{}
	for _, l := range laggards {
		for cause, count := range l.causes {
			causes[cause] += count
		}
	}
	oftenest := slices.SortedFunc(maps.Keys(laggards), func(a, b int) int {
		return cmp.Or(len(laggards[b].behind)-len(laggards[a].behind), a-b)
	})
	var rows [][]any
	for _, v := range oftenest[:min(few, len(oftenest))] {
		l, m := laggards[v], machines[v]
		rows = append(rows, []any{
			v, r.region(v), percent(float64(len(l.behind)) / float64(len(blocks))), rank(l.behind, 0.5), commonest(l.causes, 1), commonest(l.lostIn, 1),
			figure(m[fixedWork]), figure(m[ownCores]), figure(m[stolen]), figure(m[served]),
		})
	}
	p.line("### Why the last were last\n\nThe last tenth to commit a block were late for: %s.", commonest(causes, len(causes)))
	p.table("Validator | Region | Blocks | Behind the median | Cause | Lost most in | Fixed work | Cores | Stolen | MB/s to clients", rows)
}
