// Package shard splits the accounts into ranges of addresses, so that the work
// of one block can be spread over cores.
//
// The shards are the same on every machine. Only the number of goroutines that
// go through them varies, and that can change nothing but speed.
package shard

import (
	"os"
	"runtime"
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

func processor() int

var affine = os.Getenv("AFFINE") != ""

func (c Crew) Each(n int, do func(task int)) {
	lanes := 1
	if affine {
		lanes = min(max(int(c), 1), runtime.GOMAXPROCS(0))
	}
	taken := make([]atomic.Int64, lanes)
	var unfinished sync.WaitGroup
	unfinished.Add(n)
	work := func() {
		home := processor()
		for i := range lanes {
			lane := (home + i) % lanes
			for {
				task := lane + lanes*int(taken[lane].Add(1)-1)
				if task >= n {
					break
				}
				do(task)
				unfinished.Done()
			}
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
