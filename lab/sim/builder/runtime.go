package main

// runtimeEdits make a synctest bubble repeatable, given one processor and no
// garbage collection, and give each simulated machine a clock of its own.
var runtimeEdits = []edit{
	// Each goroutine inherits a clock, and a stream of random numbers, from its parent.
	{"runtime2.go", "\tvalgrindStackID uintptr\n",
		"\tvalgrindStackID uintptr\n\tsimRand uint64\n\tsimClock func() int64\n\tsimMeter *uint64\n"},
	{"proc.go", "\t\tnewg.bubble = callergp.bubble\n", `
		newg.bubble, newg.simClock, newg.simMeter = callergp.bubble, callergp.simClock, callergp.simMeter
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

	// When over 256 goroutines are ready, some go to the global queue. That is served only when the thread's own is empty,
	// and not at every 61st switch, since the collector's switches count too and their number depends on real time.
	{"proc.go", "\tif pp.schedtick%61 == 0 && ", "\tif !simulating && pp.schedtick%61 == 0 && "},

	// Nor does a collection empty any sync.Pool. Its moment depends on the heap's layout, and a refill may draw a random number.
	{"mgc.go", "\tif poolcleanup != nil {\n", "\tif poolcleanup != nil && !simulating {\n"},

	// A goroutine's clock may be wrong, and reading it may block. Simulated time
	// passes even for those who wait on a mutex that the blocked one holds.
	{"time.go", "\t\tsec = bubble.now / (1000 * 1000 * 1000)\n\t\tnsec = int32(bubble.now % (1000 * 1000 * 1000))\n", `
		var now int64
		if clock := getg().simClock; clock != nil {
			now = clock()
		}
		now += bubble.now
		sec, nsec = now/1e9, int32(now%1e9)
		if SteadyClock {
			return sec, nsec, bubble.now
		}
`},
	{"runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{\n", `var isIdleInSynctest = [len(waitReasonStrings)]bool{
	waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,
`},

	// A goroutine's allocations are added to a meter that it inherits. They stand in for the work that it does.
	{"malloc.go", mallocgc, mallocgc + "\tif meter := getg().simMeter; meter != nil {\n" +
		"\t\t*meter += uint64(size)\n\t}\n"},
}

const (
	mallocgc = "func mallocgc(size uintptr, typ *_type, needzero bool) unsafe.Pointer {\n"
	dial     = "func (d *Dialer) DialContext(ctx context.Context, network, address string) (Conn, error) {\n"
	listen   = "func (lc *ListenConfig) Listen(ctx context.Context, network, address string) (Listener, error) {\n"
	fileSync = "func (f *File) Sync() error {\n"
	rename   = "func Rename(oldpath, newpath string) error {\n"
	notify   = "func Notify(c chan<- os.Signal, sig ...os.Signal) {\n"
)

// collectionEdits take out the collections for which a validator waits. Other goroutines run meanwhile,
// for as long as the collection takes in real time.
var collectionEdits = []edit{
	{"internal/orders/replica/adopt.go", "runtime.GC()", "_ = runtime.GC"},
}

// libraryEdits let the adversary run code that opens sockets and syncs files, CometBFT included,
// on the simulated clock. Each adds a hook that does nothing until it is set.
var libraryEdits = []edit{
	{"net/dial.go", dial, "var SimulatedDial func(address string) (Conn, error)\n" + dial +
		"if SimulatedDial != nil { return SimulatedDial(address) }\n"},
	{"net/dial.go", listen, "var SimulatedListen func(address string) (Listener, error)\n" + listen +
		"if SimulatedListen != nil { return SimulatedListen(address) }\n"},
	{"os/file_posix.go", fileSync, "var SimulatedSync func(*File)\n" + fileSync +
		"if SimulatedSync != nil { SimulatedSync(f); return f.checkValid(\"sync\") }\n"},
	{"os/file.go", rename, "var SimulatedRename func(from, to string)\n" + rename +
		"if SimulatedRename != nil { SimulatedRename(oldpath, newpath) }\n"},

	// CometBFT's log listens for SIGHUP. A goroutine that waits for a signal would keep the clock from moving.
	{"os/signal/signal.go", notify, "var Ignoring bool\n" + notify + "if Ignoring { return }\n"},
}

const runtimeAdditions = `
var (
	// SteadyClock gives times a monotonic reading, so that only the wall clock of a goroutine can be wrong.
	SteadyClock bool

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

func Meter() *uint64         { return getg().simMeter }
func SetMeter(meter *uint64) { getg().simMeter = meter }
func AwaitIdle()             { synctestWait() }

// Yield goes to the back of this thread's queue. Gosched would use the global queue, whose turn
// depends on how often goroutines were switched before the simulation began.
func Yield() { goyield() }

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
