package main

// runtimeEdits make a synctest bubble repeatable, given one processor and no
// garbage collection, and give each simulated machine a clock of its own.
var runtimeEdits = []edit{
	// Each goroutine inherits a clock, and a stream of random numbers, from its parent.
	{"runtime2.go", "\tvalgrindStackID uintptr\n", "\tvalgrindStackID uintptr\n\tsimRand uint64\n\tsimClock func() int64\n"},
	{"proc.go", "\t\tnewg.bubble = callergp.bubble\n", `
		newg.bubble, newg.simClock = callergp.bubble, callergp.simClock
		if newg.bubble != nil {
			newg.simRand = seededRand(callergp)
		}
`},
	{"rand.go", "//go:linkname maps_rand ", runtimeAdditions + "//go:linkname maps_rand "},

	// That stream decides math/rand, the order of maps, a select with several
	// cases ready, and the order of timers that fall due together.
	{"rand.go", "func rand() uint64 {\n", "func rand() uint64 {\n\tif gp := getg(); gp.bubble != nil {\n\t\treturn seededRand(gp)\n\t}\n"},
	{"rand.go", "\tglobalRand.state.Init(*seed)\n", "\tglobalRand.state.Init([32]byte{1})\n"},
	{"select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"},
	{"time.go", "t.rand = cheaprand()", "t.rand = uint32(rand())"},

	// Real time decides nothing: no goroutine is preempted, and no mutex starves.
	{"proc.go", "func retake(now int64) uint32 {\n", "func retake(now int64) uint32 {\n\tif simulating {\n\t\treturn 0\n\t}\n"},
	{"sema.go", "func internal_sync_nanotime() int64 {\n\treturn nanotime()", "func internal_sync_nanotime() int64 {\n\treturn 1"},

	// A goroutine's clock may be wrong, and reading it may block. Simulated time
	// passes even for those who wait on a mutex that the blocked one holds.
	{"time.go", "\t\tsec = bubble.now / (1000 * 1000 * 1000)\n\t\tnsec = int32(bubble.now % (1000 * 1000 * 1000))\n", `
		var now int64
		if clock := getg().simClock; clock != nil {
			now = clock()
		}
		now += bubble.now
		sec, nsec = now/1e9, int32(now%1e9)
`},
	{"runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{\n", `var isIdleInSynctest = [len(waitReasonStrings)]bool{
	waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,
`},
}

const runtimeAdditions = `
var (
	simulating bool
	timersRand uint64 // for the system stack, on which timers run
)

func Simulate(seed uint64, f func()) {
	simulating, timersRand = true, seed
	getg().simRand = ^seed
	synctestRun(f)
}

func SwapClock(clock func() int64) (old func() int64) {
	gp := getg()
	old, gp.simClock = gp.simClock, clock
	return old
}

// seededRand is SplitMix64.
//
//go:nosplit
func seededRand(gp *g) uint64 {
	state := &gp.simRand
	if gp == gp.m.g0 {
		state = &timersRand
	}
	*state += 0x9e3779b97f4a7c15
	z := (*state ^ *state>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

`
