// Command upgrade takes networks that earlier releases really made to this release, by the commands of the operators'
// guides, and checks that nothing is lost. All trading is done by the earlier release's own command and
// clients. Run it with "make upgrade", which builds those releases. README.md describes the trials.
package main

import (
	"flag"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
)

var (
	oldTree    = flag.String("old", "out/db3998e8", "the folder with the first release's bin/halyard, bin/maker and client/typescript, all built")
	secondTree = flag.String("second", "out/4c3007b0", "the same for the second release, which has protocol 2")
	thirdTree  = flag.String("third", "out/a55afadd", "the same for the third release, which has protocol 3")
	fourthTree = flag.String("fourth", "out/76b2f28f", "the same for the fourth release, which has protocol 4")
	newBinary  = flag.String("new", "bin/halyard", "this release's binary")
	outDir     = flag.String("out", "out/upgrade", "the folder for each trial's nodes, which is kept if the trial fails")
	chosen     = flag.String("trials", "stopped,killed,founded,rolling,founded-second,rolling-third,books-third,rolling-fourth,founded-fourth", "those to run; there are also timed and fixtures")
	lateBlocks = flag.Uint64("late", 300, "how many blocks the late validator misses; an hour has 14400")
	interval   = flag.Duration("interval", 250*time.Millisecond, "the least time between blocks")
	resting    = flag.Int("resting", 3_000_000, "how many orders rest in the timed trial")
)

var trials = map[string]func(*network){
	"stopped":        func(n *network) { upgradeUnderLoad(n, stopCleanly) },
	"killed":         func(n *network) { upgradeUnderLoad(n, kill) },
	"founded":        tradeOnNewNetwork,
	"rolling":        withRelease(secondTree, func(n *network) { rollUnderLoad(n, leastValidators, genesis.Protocol3) }),
	"rolling-third":  withRelease(thirdTree, func(n *network) { rollUnderLoad(n, leastValidators+1, genesis.Protocol4) }),
	"books-third":    withRelease(thirdTree, loseBooksBeside),
	"founded-second": withRelease(secondTree, tradeOnNewNetwork),
	"rolling-fourth": withRelease(fourthTree, func(n *network) { rollUnderLoad(n, leastValidators+1, genesis.Protocol5) }),
	"founded-fourth": withRelease(fourthTree, tradeOnNewNetwork),
	"timed":          timeLargeUpgrade,
	"fixtures":       makeFixtures,
}

func main() {
	flag.Parse()
	for _, path := range []*string{oldTree, secondTree, thirdTree, fourthTree, newBinary, outDir} {
		*path = must(filepath.Abs(*path))
	}
	for name := range strings.SplitSeq(*chosen, ",") {
		if trials[name] == nil {
			log.Fatalf("there is no trial %q", name)
		}
		log.SetPrefix(name + ": ")
		dir := filepath.Join(*outDir, name)
		check(os.RemoveAll(dir))
		check(os.MkdirAll(dir, 0o700))
		run(trials[name], dir)
		check(os.RemoveAll(dir))
		log.Print("passed")
	}
}

// run leaves no process behind. A trial fails by a panic.
func run(trial func(*network), dir string) {
	n := &network{dir: dir, oldTree: *oldTree}
	defer n.close()
	trial(n)
}

// withRelease has a trial take that tree for the old release.
func withRelease(tree *string, trial func(*network)) func(*network) {
	return func(n *network) {
		n.oldTree = *tree
		trial(n)
	}
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// await calls attempt until it returns nil.
func await(what string, attempt func() error) {
	const patience = 3 * time.Minute
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		err := attempt()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			log.Panicf("waiting for %s: %v", what, err)
		}
	}
}
