package api

// This file says when a stream's orders give way to its cancels. That helps only if those wait for their sender's own
// traffic. When the node has stalled for a moment, what has piled up takes little time, and to shed it only has it sent again.

import "time"

const (
	// longestStall is how long a lot may take that is not full, and the stream still be given time to catch up.
	longestStall = time.Second
	// For laggingTime after orders have given way, the node is taken to be short of processors, and no stall is excused.
	laggingTime = 5 * time.Second
)

// A grace puts off the time at which the orders of one stream give way.
type grace struct {
	maxBacklog time.Duration
	until      time.Time // no order gives way before
	keptUpAt   time.Time // when the last lot began, if it was in time and had all that waited
	gaveWayAt  time.Time
}

// begin follows a wait that was no backlog of the stream's.
func (g *grace) begin(now time.Time) { g.until = now.Add(g.maxBacklog) }

// nextLot returns how many of the first submissions make a lot, and puts off their giving way if that is due.
func (g *grace) nextLot(waiting []submission, now time.Time) (count int) {
	isLate := now.After(waiting[0].givesWayAt)
	if isLate && now.Sub(g.keptUpAt) <= longestStall && now.Sub(g.gaveWayAt) > laggingTime {
		g.begin(now)
	}
	for i := 0; i < len(waiting) && waiting[i].givesWayAt.Before(g.until); i++ {
		waiting[i].givesWayAt = g.until
	}
	if now.After(waiting[0].givesWayAt) {
		g.gaveWayAt = now
	}
	envelopes := 0
	for ; count < len(waiting) && envelopes < lotEnvelopes; count++ {
		if now.Before(waiting[count].givesWayAt) {
			envelopes += len(waiting[count].envelopes)
		}
	}
	if g.keptUpAt = now; isLate || envelopes >= lotEnvelopes {
		g.keptUpAt = time.Time{}
	}
	return count
}
