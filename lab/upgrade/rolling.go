package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// leastValidators can do without one of them. If there are more, the last retires at the end.
const leastValidators = 4

// rollUnderLoad gives the validators and an observer of an earlier release this one, each in its turn, and then
// begins the next protocol by decree. The chain is never stopped, and the bots must trade between any two steps.
func rollUnderLoad(n *network, validators int, next genesis.Protocol) {
	n.found(n.oldBinary(), validators)
	n.addObserver(n.oldBinary())
	first, all := n.validators[0], append(slices.Clone(n.validators), n.observer)
	load := n.startLoad()
	n.leaveBelongings()
	var vault string
	if next > genesis.Protocol4 {
		vault = n.leaveVault()
	}
	load.awaitFills(0, 500)
	recorded := append(n.recordAnswers(first.api), n.recordLoad(first.api)...)

	// While one validator is down, each block needs all the others, whatever their releases.
	install := func(binary string, v *node, end func(...*node)) {
		height := v.status().Height
		end(v)
		load.awaitFills(height+4, 100)
		n.start(binary, v)
		n.awaitReady(binary, v)
		load.awaitFills(v.status().Height, 100)
		log.Printf("%s runs %s, and %d orders have filled", filepath.Base(v.home), binary, load.filled(0))
	}
	if n.oldTree == *secondTree { // This release talks to no earlier one than the third, but must open the second's home.
		for _, v := range all[1:] {
			install(filepath.Join(*thirdTree, "bin", "halyard"), v, stopCleanly)
		}
	} else {
		install(*newBinary, first, stopCleanly)
		install(n.oldBinary(), first, kill)
	}
	for i, v := range all {
		install(*newBinary, v, []func(...*node){stopCleanly, kill}[i%2])
	}
	n.checkAnswers(recorded, all...)
	if protocol := first.status().Protocol; protocol != next-1 {
		log.Panicf("the network has protocol %d before any decree", protocol)
	}

	recorded = append(recorded, n.recordLoad(first.api)...)
	begins := n.decree("protocol.json", "--protocol", fmt.Sprint(next))
	const lead = 40 // blocks, which is well within switchDelay
	first.awaitHeight(begins - lead)
	n.startClocks()
	if vault != "" {
		n.leaveRequests(vault, begins)
	}
	load.awaitFills(begins, 100)
	log.Printf("protocol %d began at block %d, and at most %d blocks in a row had no fill of the taker's around it", next, begins, load.longestLull(begins-lead))
	n.checkAnswers(recorded, all...)

	// One restarts from a book that it may have saved under the earlier protocol, and one fetches the past of both protocols.
	install(*newBinary, n.validators[1], kill)
	install(*newBinary, n.validators[2], func(wiped ...*node) {
		kill(wiped...)
		check(os.RemoveAll(filepath.Join(wiped[0].home, "data")))
	})
	n.checkAnswers(recorded, all...)
	for _, v := range all {
		if protocol := v.status().Protocol; protocol != next {
			log.Panicf("%s has protocol %d", v.home, protocol)
		}
	}
	if validators > leastValidators {
		leaver := n.genesis.Validators[validators-1].Name
		retired := n.decree("retirement.json", "--retire", leaver)
		first.awaitHeight(retired)
		load.awaitFills(retired, 100)
		log.Printf("%s retired at block %d, and at most %d blocks in a row had no fill of the taker's around it", leaver, retired, load.longestLull(retired-lead))
		n.checkAnswers(recorded, n.validators[:validators-1]...)
	}
	if vault != "" {
		n.checkRequestsWereServed(begins)
	}
	n.useBelongings(begins)
	load.finish()
	log.Printf("%d orders filled under protocol %d", load.filled(begins), next)
}

// decree takes the operators' steps of docs/operating/decrees.md, and returns the charter's first height.
func (n *network) decree(file string, changes ...string) uint64 {
	must(n.try(*newBinary, append([]string{"decree", "draft", file}, changes...)...))
	for i := range n.validators {
		must(n.try(*newBinary, "decree", "sign", file, "--key", config.OperatorKeyOf(n.folder(), i)))
	}
	var sent struct {
		Begins uint64 `json:"beginsAt,string"`
	}
	check(json.Unmarshal([]byte(must(n.try(*newBinary, "decree", "send", file, "--json"))), &sent))
	return sent.Begins
}
