package timing

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
)

const (
	memoryMiss = 100 * time.Nanosecond
	diskWrite  = 500 * time.Microsecond
)

const howLimitsAreCounted = `A *limit* is what the same block or order would take between the same places, by the file's round trips, if each block needed
only a proposal and two rounds of votes among those who voted. Each vote waits for one write of 0.5 ms. The match is one miss of the cache (100 ns) for each
message, shared among the cores. Nothing else costs anything, and no order waits for a batch. One block is voted on at a time, so an order waits half a block for its cut.`

// A limit is the least time from a block's cut until each validator could have passed its steps.
type limit struct {
	match  time.Duration
	passed map[string][]time.Duration // as in a block
}

func (r *run) oneWay(from, to int) time.Duration {
	if from == to {
		return 0
	}
	return r.Network.RTT[r.Network.RegionOf[from]][r.Network.RegionOf[to]] / 2
}

// quorumAt is when a validator would have a quorum of votes that were sent at those times, if only distance delayed
// them. It also returns when the vote that completes the quorum was sent.
func (r *run) quorumAt(validator int, sent []time.Duration) (arrived, lastSent time.Duration) {
	arrivals := make([]time.Duration, len(sent))
	for voter, at := range sent {
		arrivals[voter] = after(at, -r.oneWay(voter, validator))
	}
	arrived = nth(arrivals, r.quorum())
	for voter, at := range arrivals {
		if at == arrived {
			return arrived, sent[voter]
		}
	}
	return never, never
}

func (r *run) limitOf(b *block) *limit {
	l := &limit{match: r.leastMatch(b), passed: map[string][]time.Duration{}}
	voters := b.passed[milestone.Prevoted.Name]
	hasQuorum := nth(voters, r.quorum()) != never // The trace of one that crashed lacks its last second.
	step := func(name string, at func(v int) time.Duration) {
		times := make([]time.Duration, r.Network.Validators)
		for v := range times {
			if times[v] = never; !hasQuorum || voters[v] != never {
				times[v] = at(v)
			}
		}
		l.passed[name] = times
	}
	quorumOf := func(votes string, then time.Duration) func(int) time.Duration {
		return func(v int) time.Duration {
			arrived, _ := r.quorumAt(v, l.passed[votes])
			return arrived + then
		}
	}
	step(milestone.Asked.Name, func(v int) time.Duration { return r.oneWay(b.proposer, v) })
	step(milestone.Matched.Name, func(v int) time.Duration { return r.oneWay(b.proposer, v) + l.match })
	step(milestone.Prevoted.Name, func(v int) time.Duration { return r.oneWay(b.proposer, v) + l.match + diskWrite })
	step(milestone.Precommitted.Name, quorumOf(milestone.Prevoted.Name, diskWrite))
	step(milestone.Committed.Name, quorumOf(milestone.Precommitted.Name, 0))
	return l
}

// leastMatch counts the messages that were offered since the cut before.
func (r *run) leastMatch(b *block) time.Duration {
	phase, parent := r.PhaseAt(b.cut), r.blocks[b.height-1]
	if phase < 0 || parent == nil {
		return 0
	}
	messages := r.Phases[phase].Flow.Rate * (b.cut - parent.cut).Seconds()
	return time.Duration(messages) * memoryMiss / time.Duration(max(r.machineOf(b.proposer).Cores, 1))
}
