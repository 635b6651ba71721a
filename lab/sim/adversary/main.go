// Command adversary runs whole validators, CometBFT included, against random liars on a simulated clock and
// network. See lab/sim/adversary/README.md.
package main

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/lab/sim/seeds"
)

// planted names the fix that the builder undid, if any.
var planted string

var (
	debug = flag.Bool("debug", false, "with -v, print debug logs too, which may change a seed's course")
	only  = flag.String("only", "", "pass over the seeds of all scenarios but these, as in disaster,blackout")
	// The next three run the worst cases, which the lineup leaves out; a seed of -row=60 -spoil takes 7 minutes. Rows
	// measured the longest stall, 14.7 s. Turn them on after a change to turns or deadlines, and -extra after one to
	// the budget or to halts. See journal/bugs/fixed/consensus/bug-44-turns-in-a-row.md, journal/bugs/fixed/ordering/bug-61-stays-slow.md and
	// journal/bugs/fixed/ordering/bug-113-slow-blocks-never-trade.md.
	rowAmong = flag.Int("row", 0, "run only networks of this size, in which f liars waste adjacent turns")
	spoiling = flag.Bool("spoil", false, "with -row, have the liars' lanes spoil the honest turns before and after theirs")
	extra    = flag.String("extra", "", "run only this scenario, which is not in the lineup: abandoned, absence, abstain, backlog, busy, crawl, decrees, deserted, doubles, drift, fastclock, forgotten, framing, halts, latevoter, lostpolka, oldreports, onset, overdrawn, refusers, relapse, replay, rollback, seats, siege, slowdisks, snapshots, starved, stores, stretch, struck, uncaught or wiped")
	founding = flag.Int("protocol", 0, "found the networks with this protocol, and not with the newest")
	uneven   = flag.Bool("uneven", false, "give a few validators most of the power")
	noHalts  = flag.Bool("no-halts", false, "fail a seed in which any gap between cuts counts as a halt")
	size     = flag.Int("validators", 0, "the size of the network, if it is not to be drawn; spenders always has its own")
)

func main() {
	flag.Parse()
	switch {
	case simulate == nil:
		fmt.Fprintln(os.Stderr, `The adversary needs its own build: run "make adversary".`)
		os.Exit(2)
	case slices.ContainsFunc(strings.FieldsFunc(*only, isComma), isNoScenario):
		fmt.Fprintf(os.Stderr, "-only=%s names a scenario that lab/sim/adversary/README.md does not list.\n", *only)
		os.Exit(2)
	case *extra != "" && extras[*extra] == nil:
		fmt.Fprintf(os.Stderr, "-extra=%s names a scenario that lab/sim/adversary/README.md does not list.\n", *extra)
		os.Exit(2)
	}
	adversary := seeds.Simulator{
		Simulate: simulate, Run: runSeed, Name: chosenScenario, Replay: replayCommand, IsLarge: *rowAmong > 0 || *size > 10,
		Env: []string{signrecord.RuntimeDirVariable + "=" + marksDir},
	}
	// A seed collects its own garbage, at moments when that reorders nothing. This is for one that gets no such moment.
	if !adversary.IsLarge {
		adversary.Env = append(adversary.Env, "GOMEMLIMIT=4GiB")
	}
	adversary.Main()
}

// chosenScenario names a seed's scenario, or gives "" if -only leaves it out.
func chosenScenario(seed uint64) string {
	name := scenarioOf(seed).name
	if *only != "" && !slices.Contains(strings.Split(*only, ","), name) {
		return ""
	}
	return name
}

func isComma(r rune) bool { return r == ',' }

func isNoScenario(name string) bool {
	return !slices.ContainsFunc(lineup, func(s scenario) bool { return s.name == name })
}

func replayCommand(seed uint64) string {
	command := fmt.Sprintf("make adversary SEED=%d", seed)
	if planted != "" {
		command += " UNDO=" + planted
	}
	if *rowAmong > 0 {
		command += fmt.Sprintf(" ARGS='-row=%d -spoil=%v'", *rowAmong, *spoiling)
	}
	if *extra != "" {
		command += fmt.Sprintf(" ARGS='-extra=%s -validators=%d -protocol=%d -uneven=%v'", *extra, *size, *founding, *uneven)
	} else if *rowAmong == 0 && (*size > 0 || *founding > 0 || *uneven) {
		command += fmt.Sprintf(" ARGS='-validators=%d -protocol=%d -uneven=%v'", *size, *founding, *uneven)
	}
	return command
}
