package network

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// startPollInterval is how often a starting validator is asked whether it is at work.
	startPollInterval = 100 * time.Millisecond
	// maxRestartWait is how much longer than for its first start the lab waits for a validator.
	maxRestartWait = time.Minute
)

// Restart finds out whether the liars left anything behind that slows or stops a validator's next
// start. It kills every validator, starts it again on the same disk, and records how long that took.
// It does nothing if the workload has no lies, or more liars than the network tolerates.
//
// It comes after Collect, so it disturbs neither the measured phases nor the record of the chain.
// All restart at once, as all started at once, so the two starts compete for the machine alike.
func (n *Network) Restart(ctx context.Context) error {
	if len(liars(n.Workload, n.Workload.FaultOrder(nil))) == 0 || overrun(n.Workload) {
		return nil
	}
	n.Say("restarting every validator, to see whether the lies have made that slower")
	n.stopWatching()
	n.watchers.Wait()

	nextHeight := n.tip(ctx) + 1
	if err := n.each(func(v *validator) error { return v.suffer(ailments{down: true}) }); err != nil {
		return err
	}
	restarts := make([]record.Restart, n.Workload.Network.Nodes())
	launched := time.Now()
	err := n.each(func(v *validator) error {
		if err := v.suffer(ailments{}); err != nil {
			return err
		}
		restart := &restarts[v.index]
		if err := v.awaitWork(ctx, nextHeight, v.firstStart+maxRestartWait); err != nil {
			restart.Failure = err.Error()
		}
		restart.Validator = v.index
		restart.Before = v.firstStart
		restart.After = time.Since(launched)
		return nil
	})
	for _, v := range n.validators {
		n.log.Restarts = append(n.log.Restarts, restarts[v.index])
	}
	return err
}

// awaitWork waits until the validator votes and has its book at height. If patience runs out first,
// it says what is still wrong.
func (v *validator) awaitWork(ctx context.Context, height unit.Height, patience time.Duration) error {
	deadline := time.Now().Add(patience)
	for {
		status, err := v.status(ctx)
		wrong := lagging(record.Sample{
			Up: err == nil, Voting: atWork(status), HasBook: status.GetHasBook(),
			Height: unit.Height(status.GetHeight()), BookHeight: unit.Height(status.GetBookHeight()),
		}, height)
		if wrong == nil || time.Now().After(deadline) {
			return wrong
		}
		if watch.Sleep(ctx, startPollInterval) != nil {
			return wrong
		}
	}
}
