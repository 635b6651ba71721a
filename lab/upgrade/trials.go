package main

import (
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/lab/upgrade/answers"
)

// upgradeUnderLoad upgrades seven validators and an observer, which end in the middle of a block.
// Five start again at once. One has lost all but its keys, and one stops early and comes late.
func upgradeUnderLoad(n *network, end func(...*node)) {
	n.found(n.oldBinary(), 7)
	n.addObserver(n.oldBinary())
	first, wiped, late := n.validators[0], n.validators[5], n.validators[6]
	prompt := n.validators[:6]
	all := append(slices.Clone(n.validators), n.observer)

	load := n.startLoad()
	n.leaveBelongings()
	load.awaitFills(0, 500)
	entries := n.enter()
	end(late)
	n.startClocks()
	recorded := append(n.recordAnswers(first.api), n.recordLoad(first.api)...)

	n.freezeWhileLocked(prompt)
	end(prompt...)
	end(n.observer)
	locked, holders := n.newestLock()
	log.Printf("ended with %d validators locked on block %d, %d orders filled and %d answers recorded", holders, locked.height, load.filled(0), len(recorded))

	before := fingerprint(all...)
	signed := n.sign(entries, n.validators[:5])
	for _, v := range all {
		n.expectRefusal(*newBinary, v, "not_upgraded")
	}
	if fingerprint(all...) != before {
		log.Panic("a home folder has changed before its operator agreed")
	}
	check(os.RemoveAll(filepath.Join(wiped.home, "data")))
	check(os.Remove(filepath.Join(wiped.home, signrecord.FileName)))
	n.agree(signed, prompt...)
	n.expectRefusal(n.oldBinary(), first, "other_format")
	agreed := filepath.Join(first.home, config.UpgradeFile)
	height := uint64(must(config.ReadUpgrade(agreed)).Height)

	started := time.Now()
	n.start(*newBinary, prompt...)
	load.awaitFills(height, 1)
	log.Printf("protocol 2 began at block %d, and the bots traded %v after the start", height, time.Since(started).Round(100*time.Millisecond))
	n.checkDecided(locked)
	n.checkAnswers(recorded, prompt...)
	const doubt = "the record of signatures cannot be relied on"
	if first.hasLogged(doubt) == nil || wiped.hasLogged(doubt) != nil {
		log.Panic("agreeing must vouch for a record of signatures that is there, and for no other")
	}

	n.start(n.oldBinary(), late, n.observer)
	await("the old observer to be told why it is refused", func() error { return n.observer.hasLogged("of the follow protocol") })
	await("the old release to be refused by name", func() error {
		return first.hasLogged(`validator=6 why="it runs a release that speaks \"halyard-mesh/1\"`)
	})
	end(late, n.observer)
	n.agree(signed, n.observer)
	n.start(*newBinary, n.observer)
	n.checkAnswers(recorded, n.observer)

	first.awaitHeight(height + *lateBlocks)
	n.agree([]string{agreed}, late)
	started = time.Now()
	n.start(*newBinary, late)
	n.checkAnswers(recorded, late)
	log.Printf("a validator that came %d blocks late had every answer after %v", *lateBlocks, time.Since(started).Round(time.Second))

	// From here on no block commits without the late validator and the wiped one.
	end(n.validators[2:4]...)
	n.useBelongings(height)
	load.awaitFills(first.status().Height, 100)
	load.finish()
	n.observer.awaitHeight(first.status().Height)
	log.Printf("%d orders filled after the upgrade", load.filled(height))
}

// checkAnswers requires that nodes get ready with nothing set aside and no reset, and answer as recorded.
func (n *network) checkAnswers(recorded []answers.Answer, nodes ...*node) {
	n.awaitReady(*newBinary, nodes...)
	for _, v := range nodes {
		await(v.home+" to answer as before", func() error { return answers.Check(v.api, recorded) })
		if v.status().IDFloor != 0 {
			log.Panic("the book was reset")
		}
		for _, pattern := range []string{"damaged-*", "restored-*", "history-aside-*"} {
			if aside := must(fs.Glob(os.DirFS(v.home), "data/"+pattern)); len(aside) > 0 {
				log.Panicf("%s has set aside %v", v.home, aside)
			}
		}
	}
}

// tradeOnNewNetwork has the first release's command and clients use a network that this release founded.
func tradeOnNewNetwork(n *network) {
	n.found(*newBinary, 4)
	load := n.startLoad()
	n.leaveBelongings()
	n.startClocks()
	n.useBelongings(1)
	load.awaitFills(0, 500)
	load.finish()
}
