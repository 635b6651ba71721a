// Package bubble runs tests on the fake clock of package synctest.
package bubble

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// Test is synctest.Test on one core. Under the race detector, Go 1.26 can crash when two goroutines of a
// bubble find expired timers at once, since it runs both in one context. The test must not be parallel.
func Test(t *testing.T, f func(*testing.T)) {
	t.Helper()
	cores := runtime.GOMAXPROCS(1)
	defer runtime.GOMAXPROCS(cores)
	synctest.Test(t, f)
}

// EmptyPools empties every sync.Pool, now and when the test ends. Call it before a bubble in which Pebble may write
// tables: it pools channels, and one that was made in a bubble must not be used outside.
func EmptyPools(t *testing.T) {
	empty := func() { runtime.GC(); runtime.GC() }
	empty()
	t.Cleanup(empty)
}
