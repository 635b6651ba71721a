package main

import (
	"cmp"
	"context"
	"slices"
)

const (
	// headroom is how many cores a timed job is given for each that it uses on average, since its work comes in bursts.
	headroom = 2
	// A timed job is given at least and at most so many cores.
	leastCores, mostCores = 0.5, 12
)

// A lane starts its jobs in order, each when the cores that it is given are free.
type lane struct {
	waiting []job
	running int
	free    float64
}

// schedule runs the jobs, and calls report on this goroutine as each ends. Once ctx ends it starts no more.
func schedule(ctx context.Context, jobs []job, known costs, cores int, report func(result)) {
	jobs = slices.Clone(jobs)
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Compare(known.of(b).wall, known.of(a).wall) })
	timed, untimed := &lane{free: float64(cores)}, &lane{free: float64(cores)}
	laneOf := map[bool]*lane{true: timed, false: untimed}
	for _, j := range jobs {
		laneOf[j.isTimed].waiting = append(laneOf[j.isTimed].waiting, j)
	}
	type ending struct {
		job
		result
	}
	ended := make(chan ending)
	for {
		for _, l := range laneOf {
			for ctx.Err() == nil && l.hasRoomForNext(known) {
				j := l.waiting[0]
				l.waiting, l.running, l.free = l.waiting[1:], l.running+1, l.free-known.cores(j)
				go func() { ended <- ending{j, j.run(ctx)} }()
			}
		}
		if timed.running+untimed.running == 0 {
			return
		}
		e := <-ended
		l := laneOf[e.isTimed]
		l.running, l.free = l.running-1, l.free+known.cores(e.job)
		report(e.result)
	}
}

// hasRoomForNext reports whether a job can start. One that wants more cores than the machine has runs alone.
func (l *lane) hasRoomForNext(known costs) bool {
	return len(l.waiting) > 0 && (l.running == 0 || known.cores(l.waiting[0]) <= l.free)
}

// cores is how many cores of its lane a job is given.
func (known costs) cores(j job) float64 {
	if !j.isTimed {
		return 1
	}
	c := known.of(j)
	return min(max(headroom*c.cpu.Seconds()/c.wall.Seconds(), leastCores), mostCores)
}
