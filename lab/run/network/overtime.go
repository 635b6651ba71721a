package network

// A run fails if one of its lies is never told. How many turns a liar gets in a given time depends on the machine,
// so a lie fault goes on past its end until each of its lies has been told. The record has the time that it really took.

import (
	"context"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxOvertime is how long a lie fault may go on past its end.
	maxOvertime = 90 * time.Second
	// overtimeStep is how much the liars are given at a time. They stop by themselves when it is over.
	overtimeStep = 2 * time.Second
)

// finishLie returns once the lie fault at that place in the workload is over, and records its end. Its own time has run out.
func (n *Network) finishLie(ctx context.Context, c *conspiracy, fault int) error {
	applied, due := &n.log.Faults[fault], time.Now()
	ended := due
	for n.Part == nil && time.Since(due) < maxOvertime { // One machine of several cannot read every liar's log.
		attempts, _, err := record.ReadLies(n.Dir, n.Workload.Seats())
		if err != nil {
			return err
		}
		owed := liesOwed(n.Workload, fault, attempts)
		if len(owed) == 0 {
			break
		}
		if ended.Equal(due) {
			n.Say("lie goes on until %v has been told", owed)
		}
		ended = time.Now().Add(overtimeStep)
		n.putOffEnd(ctx, c, fault, ended)
		if watch.Sleep(ctx, time.Until(ended)) != nil {
			return context.Cause(ctx)
		}
	}
	applied.Ended = unit.TimeOf(ended)
	n.Say("lie ends on validators %v", applied.Validators)
	return nil
}

func (n *Network) putOffEnd(ctx context.Context, c *conspiracy, fault int, until time.Time) {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.overtime[fault] = until
	_ = n.tellPlot(ctx, c) // A liar that is down or paused misses this step.
}

// liesOwed lists the lies of a fault that are not among the attempts, and that no fault which ends later could tell.
func liesOwed(w *workload.Workload, fault int, attempts []record.Attempt) (owed []workload.Behaviour) {
	own := w.Faults[fault]
	for _, b := range own.Behaviours {
		isTold := slices.ContainsFunc(attempts, func(a record.Attempt) bool { return a.Behaviour == b && a.Count > 0 })
		comesAgain := slices.ContainsFunc(w.Faults, func(f workload.Fault) bool {
			return f.From < f.To && f.End() > own.End() && slices.Contains(f.Behaviours, b)
		})
		if !isTold && !comesAgain {
			owed = append(owed, b)
		}
	}
	return owed
}
