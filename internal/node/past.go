package node

// This file says whether the node has the past that it is set to keep.

import (
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/backfill"
	"github.com/halyard-exchange/halyard/internal/serve/health"
)

// isGainingPast is the engine's LacksPast. It leaves out what the history can compute from the archive.
func (n *node) isGainingPast() bool {
	// What a jump has left out is known only once there is a book, and once the index has seen where its hole ends.
	awaitsBook := n.hasJumped && !n.replica.Position.Load().HasBook
	if awaitsBook || n.backfill.Status().IsGaining(n.replica.AdoptedAt()) || n.hasJumped && n.history.IsInHole() {
		return true
	}
	lacking, areGone := n.history.LackingCandles()
	return lacking != 0 && !areGone
}

func (n *node) describeBackfill() health.Backfill {
	describe := func(lacks []backfill.Lack) (all []health.Lack) {
		for _, lack := range lacks {
			all = append(all, health.Lack{Part: lack.Part.String(), Number: lack.Number})
		}
		return all
	}
	status := n.backfill.Status()
	b := health.Backfill{
		Fetching: describe(status.Fetching), Gone: describe(slices.Concat(status.Gone, status.Forgone)), Unvouched: uint64(status.Unvouched),
		Stuck: status.IsStuck, AwaitsStore: status.AwaitsStore || n.coldStore != nil && n.survey.Load() == notSurveyed,
		Refetching: n.archive.Usage().Lost > status.LostInVain, // It is asked after the survey, which finds what is lost.
		Indexing:   n.history.IsMending(),                      // It is asked last, since it takes in what the backfill has fetched.
	}
	for _, u := range status.Untied {
		b.Untied = append(b.Untied, health.Untied{Block: fmt.Sprintf("%d-%v", u.Height, u.Hash), Time: time.UnixMicro(int64(u.Time)).UTC()})
	}
	b.Unfinished = status.IsUnfinished(n.replica.AdoptedAt()) || b.Indexing || b.AwaitsStore || b.Refetching
	if lacking, areGone := n.history.LackingCandles(); lacking != 0 {
		if lack := (health.Lack{Part: "candles", Number: uint64(lacking)}); areGone {
			b.Gone = append(b.Gone, lack)
		} else {
			b.Fetching, b.Unfinished = append(b.Fetching, lack), true
		}
	}
	return b
}
