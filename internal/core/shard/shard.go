// Package shard splits the accounts into ranges of addresses, so that the work
// of one block can be spread over cores.
//
// The shards are the same on every machine. Only the number of goroutines that
// go through them varies, and that can change nothing but speed.
package shard

import (
	"sync"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Count is the number of shards. It is several for each core, so that a core
// that is slow or comes late does fewer.
const Count = 16

// Of is an account's shard. A higher address is never in a lower shard.
func Of(account unit.Address) int { return int(account[0]) * Count / 256 }

// Padding ends a struct that is written beside its neighbours in an array, and
// keeps them off its cache lines.
type Padding [128]byte

// A Crew is how many goroutines may work at once, the caller's included.
type Crew int

// Each does the tasks from 0 to n-1, in any order, and returns when all are
// done. None may write what another reads or writes.
//
// The caller works too, and never waits for a helper to start. So on a machine
// with no idle core, this is hardly slower than a loop.
func (c Crew) Each(n int, do func(task int)) {
	var taken atomic.Int64
	var unfinished sync.WaitGroup
	unfinished.Add(n)
	work := func() {
		for task := int(taken.Add(1)) - 1; task < n; task = int(taken.Add(1)) - 1 {
			do(task)
			unfinished.Done()
		}
	}
	for range min(int(c), n) - 1 {
		go work()
	}
	work()
	unfinished.Wait()
}

// Do is Each for tasks that differ. The longest should come first.
func (c Crew) Do(tasks ...func()) { c.Each(len(tasks), func(i int) { tasks[i]() }) }
