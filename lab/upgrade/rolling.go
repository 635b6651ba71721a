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

// rollUnderLoad gives four validators and an observer of the second release this one, each in its turn, and then
// begins protocol 3 by decree. The chain is never stopped, and the bots must trade between any two steps.
func rollUnderLoad(n *network) {
	n.found(n.oldBinary(), 4)
	n.addObserver(n.oldBinary())
	first, all := n.validators[0], append(slices.Clone(n.validators), n.observer)
	load := n.startLoad()
	n.leaveBelongings()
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
	for i, v := range all {
		install(*newBinary, v, []func(...*node){stopCleanly, kill}[i%2])
	}
	n.checkAnswers(recorded, all...)
	if protocol := first.status().Protocol; protocol != genesis.Protocol2 {
		log.Panicf("the network has protocol %d before any decree", protocol)
	}

	recorded = append(recorded, n.recordLoad(first.api)...)
	begins := n.decreeProtocol(genesis.Protocol3)
	const lead = 40 // blocks, which is well within switchDelay
	first.awaitHeight(begins - lead)
	n.startClocks()
	load.awaitFills(begins, 100)
	log.Printf("protocol 3 began at block %d, and at most %d blocks in a row had no fill of the taker's around it", begins, load.longestLull(begins-lead))
	n.checkAnswers(recorded, all...)

	// One restarts from a book that it may have saved under protocol 2, and one fetches the past of both protocols.
	install(*newBinary, n.validators[1], kill)
	install(*newBinary, n.validators[2], func(wiped ...*node) {
		kill(wiped...)
		check(os.RemoveAll(filepath.Join(wiped[0].home, "data")))
	})
	n.checkAnswers(recorded, all...)
	for _, v := range all {
		if protocol := v.status().Protocol; protocol != genesis.Protocol3 {
			log.Panicf("%s has protocol %d", v.home, protocol)
		}
	}
	n.useBelongings(begins)
	load.finish()
	log.Printf("%d orders filled under protocol 3", load.filled(begins))
}

// decreeProtocol takes the operators' steps of docs/operating/decrees.md, and returns the protocol's first height.
func (n *network) decreeProtocol(protocol genesis.Protocol) uint64 {
	const file = "protocol.json"
	must(n.try(*newBinary, "decree", "draft", file, "--protocol", fmt.Sprint(protocol)))
	for i := range n.validators {
		must(n.try(*newBinary, "decree", "sign", file, "--key", config.OperatorKeyOf(n.folder(), i)))
	}
	var sent struct {
		Begins uint64 `json:"beginsAt,string"`
	}
	check(json.Unmarshal([]byte(must(n.try(*newBinary, "decree", "send", file, "--json"))), &sent))
	return sent.Begins
}
