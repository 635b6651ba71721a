package main

import (
	"context"
	"time"

	"github.com/halyard-exchange/halyard/internal/node"
)

// callOperators has go-aheads given from now on, if a quorum of some validators have lost their records of signatures.
// Any other wait for an operator is a failure. The operators know how far the chain had come, and vouch for nothing else.
func (w *world) callOperators(validators []*machine) {
	var forgetful int64
	for _, m := range validators {
		if len(m.lostRecordAt) > 0 {
			forgetful += m.power
		}
	}
	if 3*forgetful <= 2*powerOf(validators) {
		return
	}
	go func() {
		for range time.Tick(500 * time.Millisecond) {
			for _, m := range w.machines {
				if m.takesGoAhead() {
					w.count("go-aheads")
					break // No more are given than are needed.
				}
			}
		}
	}()
}

func (m *machine) takesGoAhead() bool {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	goAhead, isWanted := node.WantedGoAhead(ctx, m.address(adminPort))
	return isWanted && goAhead.Height == m.judge.Height() && goAhead.Give(ctx, m.disk) == nil
}
