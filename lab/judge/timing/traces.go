package timing

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// traces is the validators' events, sorted by what they are about.
type traces struct {
	blocks  map[unit.Height]*block
	orders  map[orderKey][]passage
	batches map[batchKey]time.Duration
	sampled map[batchKey][]time.Duration // the times from a batch's stamp until each peer had it; keyed with no holder
	commits map[unit.Height][]time.Duration
	cpu     [][]cpuReading // by validator, in order of time
}

type orderKey struct {
	id      unit.ID
	account int64
}

// A passage is an order's way into one validator's lane.
type passage struct {
	validator        int
	admitted, sealed time.Duration
	stamp            unit.Time
}

type batchKey struct {
	holder, origin int
	stamp          unit.Time
}

type cpuReading struct{ at, used time.Duration }

// A block is a committed one that has a cut. Of its height's rounds and cuts it has only those that won.
type block struct {
	height   unit.Height
	round    int64
	proposer int
	cut      time.Duration
	passed   map[string][]time.Duration // by the milestone's name, and then by validator
	limit    *limit
}

// at is when a validator passed a milestone.
func (b *block) at(name string, validator int) time.Duration {
	if times := b.passed[name]; validator < len(times) {
		return times[validator]
	}
	return never
}

// The milestones of a block that are traced by its round. The others are traced by its cut.
var byRound = []string{
	milestone.Arrived.Name, milestone.Prevoted.Name, milestone.Polka.Name, milestone.Precommitted.Name, milestone.Decided.Name,
}

type blockEvent struct {
	*record.Event
	validator int
	at        time.Duration
	started   time.Duration // the time of the first event of that process
}

func indexTraces(events [][]record.Event, since func(validator int, t unit.Time) time.Duration) traces {
	t := traces{
		blocks: map[unit.Height]*block{}, orders: map[orderKey][]passage{}, batches: map[batchKey]time.Duration{},
		sampled: map[batchKey][]time.Duration{}, commits: map[unit.Height][]time.Duration{}, cpu: make([][]cpuReading, len(events)),
	}
	heights := map[unit.Height][]blockEvent{}
	for v := range events {
		var started, used time.Duration = never, 0
		for i := range events[v] {
			e := &events[v][i]
			at := since(v, e.At)
			switch e.Name {
			case milestone.Admitted.Name, milestone.Sealed.Name:
				t.addOrder(v, e, at)
			case milestone.Verified.Name:
				t.addBatch(v, e, at, since)
			default:
				if hasRestarted := e.CPU < used/2; hasRestarted || started == never {
					started = at
				}
				used = e.CPU
				heights[unit.Height(e.Of)] = append(heights[unit.Height(e.Of)], blockEvent{e, v, at, started})
				t.cpu[v] = append(t.cpu[v], cpuReading{at, e.CPU})
			}
		}
		slices.SortStableFunc(t.cpu[v], func(a, b cpuReading) int { return cmp.Compare(a.at, b.at) })
	}
	for height, all := range heights {
		b := newBlock(height, withoutCatchingUp(all), len(events))
		t.commits[height] = b.passed[milestone.Committed.Name]
		if b.cut != never {
			t.blocks[height] = b
		}
	}
	return t
}

func (t *traces) addOrder(v int, e *record.Event, at time.Duration) {
	key := orderKey{unit.ID(e.Of), e.Key}
	i := slices.IndexFunc(t.orders[key], func(p passage) bool { return p.validator == v })
	if i < 0 {
		i, t.orders[key] = len(t.orders[key]), append(t.orders[key], passage{validator: v, admitted: never, sealed: never})
	}
	switch p := &t.orders[key][i]; {
	case e.Name == milestone.Admitted.Name:
		p.admitted = min(p.admitted, at)
	case p.sealed == never:
		p.sealed, p.stamp = at, e.At
	}
}

func (t *traces) addBatch(v int, e *record.Event, at time.Duration, since func(int, unit.Time) time.Duration) {
	key := batchKey{v, int(e.Of), unit.Time(e.Key)}
	if _, isCopy := t.batches[key]; isCopy {
		return
	}
	t.batches[key] = at
	if key.holder = 0; record.IsSampled(*e) {
		t.sampled[key] = append(t.sampled[key], at-since(key.origin, key.stamp))
	}
}

// withoutCatchingUp drops the events of validators that were down when a height was decided, and only fetched its block later.
func withoutCatchingUp(events []blockEvent) []blockEvent {
	decided := never
	for _, e := range events {
		if e.Name == milestone.Committed.Name {
			decided = min(decided, e.at)
		}
	}
	return slices.DeleteFunc(events, func(e blockEvent) bool { return e.started > decided })
}

// newBlock has a cut of never if the block is empty, or its proposer's trace is missing.
func newBlock(height unit.Height, events []blockEvent, validators int) *block {
	b := &block{height: height, cut: never, passed: map[string][]time.Duration{}}
	var cut int64
	for _, e := range events {
		switch e.Name {
		case milestone.Committed.Name:
			cut = e.Key
		case milestone.Decided.Name:
			b.round = e.Key
		}
	}
	for _, e := range events {
		won := cut
		if slices.Contains(byRound, e.Name) {
			won = b.round
		}
		if e.Key != won {
			continue
		}
		if b.passed[e.Name] == nil {
			b.passed[e.Name] = slices.Repeat([]time.Duration{never}, validators)
		}
		b.passed[e.Name][e.validator] = min(b.passed[e.Name][e.validator], e.at)
		if e.Name == milestone.Cut.Name && e.at < b.cut {
			b.cut, b.proposer = e.at, e.validator
		}
	}
	return b
}

// proposed is when the block was last handed to consensus. A later proposer may have taken over its cut.
func (b *block) proposed() time.Duration { return rankKnown(b.passed[milestone.Proposed.Name], 1) }

// blocksIn returns those that were cut in a phase, in order.
func (t *traces) blocksIn(phase workload.Phase) (blocks []*block) {
	for _, height := range slices.Sorted(maps.Keys(t.blocks)) {
		if b := t.blocks[height]; holds(phase, b.cut) && nth(b.passed[milestone.Committed.Name], 1) != never {
			blocks = append(blocks, b)
		}
	}
	return blocks
}

// cpuAt is the processor time that a validator had used by some time, going by its nearest events.
func (t *traces) cpuAt(validator int, at time.Duration) time.Duration {
	readings := t.cpu[validator]
	later, _ := slices.BinarySearchFunc(readings, at, func(r cpuReading, at time.Duration) int { return cmp.Compare(r.at, at) })
	before, next := readings[max(later-1, 0)], readings[min(later, len(readings)-1)]
	if before.at == next.at {
		return before.used
	}
	return before.used + time.Duration(float64(next.used-before.used)*float64(at-before.at)/float64(next.at-before.at))
}
