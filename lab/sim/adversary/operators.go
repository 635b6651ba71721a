package main

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
)

// callOperators has go-aheads given from now on, if those who have lost their records of signatures would be a quorum with f liars.
// Any other wait for an operator is a failure. The operators know how far the chain had come, and vouch for nothing else.
func (w *world) callOperators(validators []*machine) {
	var forgetful int64
	for _, m := range validators {
		if len(m.lostRecordAt) > 0 {
			forgetful += m.power
		}
	}
	total := powerOf(validators)
	if f := (total - 1) / 3; 3*(forgetful+f) <= 2*total {
		return
	}
	go w.giveGoAheads(func() bool { return true })
}

// callOperatorsAfterAStall is callOperators for seeds that take only f disks at a time. A validator that votes again stays
// in doubt until the chain has moved on, so over f can still lose their records within one stall. The operators leave when that
// doubt ends, so any later wait for one is a failure.
func (w *world) callOperatorsAfterAStall() {
	isInDoubt := func(m *machine) bool { return m.mayHaveForgotten(int64(w.judge.Height()) + 1) }
	areNeeded := func() bool { return powerOf(w.those(isInDoubt)) > w.f() }
	if areNeeded() {
		w.count("stalls that need operators")
		go w.giveGoAheads(areNeeded)
	}
}

func (w *world) giveGoAheads(areNeeded func() bool) {
	for range time.Tick(500 * time.Millisecond) {
		if !areNeeded() {
			return
		}
		for _, m := range w.machines {
			if m.takesGoAhead() {
				w.count("go-aheads")
				break // No more are given than are needed.
			}
		}
	}
}

func (m *machine) takesGoAhead() bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	validator := node.Config{Settings: config.Config{Listen: config.Listen{Admin: m.address(adminPort)}}, Dir: m.disk}.Operator()
	goAhead, isWanted := validator.Wanted(ctx)
	if !isWanted || goAhead.Height != m.judge.Height() {
		return false
	}
	m.judge.hasHadOperators = true
	return validator.Give(ctx, goAhead) == nil
}
