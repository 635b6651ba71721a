package main

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	cmtrand "github.com/cometbft/cometbft/libs/rand"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/adversary/simnet"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/lab/sim/garbage"
	"github.com/halyard-exchange/halyard/lab/sim/seeds"
	"github.com/halyard-exchange/halyard/lab/sim/traders"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A world is one seed's network of validators.
type world struct {
	seed          uint64
	genesis       *genesis.Genesis
	settings      config.Config
	network       simnet.Network
	outside       *simnet.Host // for the judge's calls to the validators' APIs
	machines      []*machine
	observers     []*machine
	processes     map[*uint64]*process // by meter
	plot          *plot
	turn          engine.Turn   // the latest that any validator has come to
	drip          *drip         // or nil
	row           *row          // or nil
	slowness      slowness      // or nil
	siege         *siege        // or nil
	polka         *lonePolka    // or nil
	relics        *relics       // or nil
	syncTime      time.Duration // or 0 while disks are quick
	laggards      []*machine
	lateVoter     *machine        // or nil
	reportAge     time.Duration   // of price reports as they are sent
	synced        map[inode]int64 // how many bytes of each file would outlast a power cut
	replacedFiles int             // see noteRename
	judge         *judge
	traders       *traders.Traders

	pardonsLiars bool  // see pardoned
	neverRest    []int // what pardoned gave when the chain began

	oldBlocksFrom time.Time      // see losesRequest
	faultsToCome  sync.WaitGroup // see inflictAfter

	shortestStorm time.Duration
	isCalm        bool           // a storm has ended
	changing      sync.WaitGroup // a change of seats is under way

	trace  hash.Hash
	counts map[string]int
}

func newWorld(validators int, hasHalts bool) *world {
	cmtrand.Seed(rand.Int64()) // CometBFT's own source, which picks what to gossip
	w := &world{processes: map[*uint64]*process{}, synced: map[inode]int64{}, trace: sha256.New(), counts: map[string]int{}}
	w.genesis = drawGenesis(validators)
	if hasHalts {
		w.genesis.Rules.HaltGap = genesis.DefaultRules().HaltGap
	}
	if *extra == "decrees" || *extra == "seats" || *extra == "forgotten" {
		testkit.WithOperators(w.genesis).Rules.DecreeNotice = 16
	}
	if *extra == "backlog" {
		fundStrangers(w.genesis)
	}
	if *extra == "forgotten" {
		w.genesis.Upgrade.Founding = genesis.Newest - 1
	}
	if *founding != 0 {
		w.genesis.Upgrade.Founding = genesis.Protocol(*founding)
	}
	w.outside = w.network.NewHost(netip.MustParseAddr("10.0.1.1"), 0)
	w.settings = config.Default()
	w.settings.Gossip.Capacity = 2_000_000 // Work takes no time here, and a seed must not depend on the number of cores.
	w.settings.StateSyncAfter = dice.OneOf(8, w.settings.StateSyncAfter)
	if dice.Chance(0.25) {
		w.settings.Gossip.DirectKiB = 1 // so that every lane goes through relays
	}
	if dice.Chance(0.4) {
		*minSketched = 512 // which most bodies are, and no header
	}
	if dice.Chance(0.3) {
		*maxDirect = 0
	}
	reach := dice.OneOf(time.Millisecond, 20*time.Millisecond, 50*time.Millisecond)
	for v := range w.genesis.Validators {
		m := newMachine(w, unit.Validator(v), dice.Between(0, reach))
		w.machines = append(w.machines, m)
		w.settings.Peers = append(w.settings.Peers, m.peer())
	}
	w.pardonsLiars = dice.Chance(0.6)
	w.judge = newJudge(w)
	w.traders = traders.New(w.genesis, w.judge.Checker, time.Now)
	replaceSystem(w)
	return w
}

// drawGenesis draws the number of validators too, if that is 0.
func drawGenesis(validators int) *genesis.Genesis {
	if validators == 0 {
		validators = dice.OneOf(4, 4, 4, 5, 7, 7, 7, 7, 7, 7, 7, 10)
	}
	g := traders.Genesis(validators, time.Now())
	g.Draw = fmt.Sprint(rand.Uint64())
	if dice.Chance(0.15) && *rowAmong == 0 && *extra != "lostpolka" {
		for v := range g.Validators {
			g.Validators[v].Power = dice.Between[int64](2, 5)
		}
	}
	if *uneven {
		drawUnevenPowers(g.Validators)
	}
	return g
}

// A scenario is a kind of seed.
type scenario struct {
	name       string
	play       func(*world)
	validators int // or 0 if that is drawn
}

var (
	lies     = scenario{name: "lies", play: (*world).runLies}
	storm    = scenario{name: "storm", play: (*world).runStorm}
	disaster = scenario{name: "disaster", play: (*world).runDisaster}
)

// lineup gives each seed its scenario, from seed 1 on and round and round. Every kind comes early, so that a short run has them all.
var lineup = []scenario{
	{name: "spenders", play: (*world).runSpenders, validators: spendersNetwork},
	{name: "clocks", play: (*world).runWrongClocks},
	{name: "slow", play: (*world).runSlowMatches},
	{name: "drip", play: (*world).runDrip},
	{name: "books", play: (*world).runFewBooks},
	{name: "blackout", play: (*world).runBlackout},
	disaster, storm,
	lies, lies, lies, lies, lies, lies, lies, lies,
	disaster, storm, storm, lies,
}

// extras are the scenarios that run only when they are asked for.
var extras = map[string]func(*world){
	"abandoned": (*world).runAbandoned, "abstain": (*world).runAbstain, "absence": (*world).runAbsence, "drift": (*world).runDrift,
	"fastclock": (*world).runFastClock, "replay": (*world).runReplay, "struck": (*world).runStruck, "uncaught": (*world).runUncaught,
	"onset": (*world).runOnset, "slowdisks": (*world).runLiesOnSlowDisks, "stretch": (*world).runStretch, "wiped": (*world).runWiped,
	"stores": (*world).runStores, "refusers": (*world).runRefusers,
	"siege": (*world).runSiege, "overdrawn": (*world).runOverdrawn, "latevoter": (*world).runLateVoter, "oldreports": (*world).runOldReports,
	"busy": (*world).runBusyLane, "backlog": (*world).runBacklog, "lostpolka": (*world).runLostPolka, "snapshots": (*world).runFalseSnapshots,
	"deserted": (*world).runDeserted, "doubles": (*world).runDoubleVotes,
	"crawl": (*world).runCrawl, "decrees": (*world).runDecrees, "seats": (*world).runSeats, "forgotten": (*world).runForgottenSeats,
	"framing": (*world).runFraming, "halts": (*world).runHalts, "relapse": (*world).runRelapse, "rollback": (*world).runRollback, "starved": (*world).runStarved,
}

func scenarioOf(seed uint64) scenario {
	if *rowAmong > 0 {
		return scenario{name: "row", play: func(w *world) { w.runRow(seed) }, validators: *rowAmong}
	}
	if *extra == "lostpolka" {
		return scenario{name: *extra, play: extras[*extra], validators: 4}
	}
	if *extra != "" {
		return scenario{name: *extra, play: extras[*extra], validators: *size}
	}
	s := lineup[(seed-1)%uint64(len(lineup))]
	s.validators = cmp.Or(s.validators, *size)
	return s
}

func runSeed(seed uint64) seeds.Result {
	s := scenarioOf(seed)
	w := newWorld(s.validators, hasHalts(seed))
	w.seed = seed
	return w.run(s.play)
}

// hasHalts reports whether a seed's genesis has the usual halt gap, as in every second round of the lineup.
// In the other seeds no gap counts as a halt, so there cancel-only blocks can hide no fault.
func hasHalts(seed uint64) bool {
	round := (seed - 1) / uint64(len(lineup))
	return *extra != "" || round%2 == 1
}

func (w *world) run(play func(*world)) seeds.Result {
	go garbage.Collect(awaitIdle)
	play(w)
	if gaps := w.judge.LongGaps(); *noHalts && len(gaps) > 0 {
		w.fail("trading: there was a halt of %v", (gaps[0].To - gaps[0].From).Duration())
	}
	w.counts["simulated seconds"] = int(w.age().Seconds())
	w.count(fmt.Sprintf("networks of %2d", len(w.machines)))
	return seeds.Result{Trace: hex.EncodeToString(w.trace.Sum(nil)), Counts: w.counts}
}

// listen is net.Listen, for whichever process calls it.
func (w *world) listen(address string) (net.Listener, error) {
	return w.processes[currentMeter()].host.Listen(address)
}

// dial is net.Dial, for whichever process calls it. Every consensus connection passes through a wiretap.
func (w *world) dial(address string) (net.Conn, error) {
	caller := w.processes[currentMeter()]
	if caller == nil {
		return w.outside.Dial(address, nil)
	}
	callee := slices.IndexFunc(w.machines, func(m *machine) bool { return m.address(consensusPort) == address })
	if callee < 0 {
		return caller.host.Dial(address, nil)
	}
	return caller.host.Dial(address, func(toCaller net.Conn) net.Conn {
		toCallee, accepted := simnet.Extend(toCaller)
		go w.wiretap(caller.machine, toCaller, w.machines[callee], toCallee)
		return accepted
	})
}

// note formats its line even when it is not printed, because formatting a map draws a random number.
func (w *world) note(format string, args ...any) {
	line := fmt.Sprintf("%8.3f %s\n", w.age().Seconds(), fmt.Sprintf(format, args...))
	if *seeds.Verbose {
		fmt.Fprint(os.Stderr, line)
	}
}

func (w *world) count(what string) { w.counts[what]++ }

// fail ends the run.
func (w *world) fail(format string, args ...any) {
	fmt.Fprintf(os.Stderr, "at %.3f s: %s\n", w.age().Seconds(), fmt.Sprintf(format, args...))
	os.Exit(1)
}

func (w *world) age() time.Duration { return time.Since(w.genesis.Time) }

// those lists the machines for which keep is true.
func (w *world) those(keep func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !keep(m) })
}

// honest leaves out those that have retired.
func (w *world) honest() []*machine {
	return w.those(func(m *machine) bool { return !m.liar && m.power > 0 })
}

func (w *world) liars() []*machine { return w.those(func(m *machine) bool { return m.liar }) }

// f is the most power that may be faulty.
func (w *world) f() int64 { return w.genesis.Validators.OneHonest() - 1 }

func powerOf(machines []*machine) (power int64) {
	for _, m := range machines {
		power += m.power
	}
	return power
}

// poll waits for a condition, and reports false if it does not come within the limit.
func poll(limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
