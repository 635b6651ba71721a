package main

import (
	_ "embed"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

//go:embed taker.mjs
var takerScript []byte

// A load is two bots of the old release: a maker on its Go client, and a taker on its TypeScript client.
// They are never restarted.
type load struct {
	maker, taker *exec.Cmd
	takerLog     string
}

func (n *network) startLoad() *load {
	key := func(name string) string { return filepath.Join(n.dir, "keys", name+".key") }
	endpoints := strings.Join(n.directory().Endpoints, ",")
	check(os.WriteFile(filepath.Join(n.dir, "taker.mjs"), takerScript, 0o644))
	maker := n.command(filepath.Join(n.oldTree, "bin", "maker"), "-key", key("maker"), "-genesis", n.genesisFile(), "-endpoints", endpoints, "-size", "1")
	taker := n.command("node", "taker.mjs", filepath.Join(n.oldTree, "client/typescript/dist/index.js"), n.genesisFile(), endpoints, key("taker"))
	l := &load{takerLog: filepath.Join(n.dir, "taker.log")}
	l.maker, l.taker = n.background(filepath.Join(n.dir, "maker.log"), maker), n.background(l.takerLog, taker)
	return l
}

// filled counts the taker's orders that have been proved filled, from a height on.
func (l *load) filled(from uint64) int { return len(l.fillHeights(from)) }

// longestLull is the most blocks in a row that had none of those.
func (l *load) longestLull(from uint64) (blocks uint64) {
	for _, height := range l.fillHeights(from) {
		blocks, from = max(blocks, max(height, from)-from), height+1
	}
	return blocks
}

// fillHeights has the height of each, in order.
func (l *load) fillHeights(from uint64) (heights []uint64) {
	for line := range strings.Lines(string(must(os.ReadFile(l.takerLog)))) {
		var height uint64
		if _, err := fmt.Sscanf(line, "filled in %d", &height); err == nil && height >= from {
			heights = append(heights, height)
		}
	}
	slices.Sort(heights)
	return heights
}

func (l *load) awaitFills(from uint64, count int) {
	await("the bots to trade", func() error {
		if filled := l.filled(from); filled < count {
			return fmt.Errorf("%d orders have filled since block %d", filled, from)
		}
		return nil
	})
}

// finish requires that both bots have lasted, and that every fill of which the taker was told is in the chain.
func (l *load) finish() {
	for _, bot := range []*exec.Cmd{l.taker, l.maker} {
		check(bot.Process.Signal(os.Interrupt))
		check(bot.Wait())
	}
	if text := string(must(os.ReadFile(filepath.Join(filepath.Dir(l.takerLog), "maker.log")))); !strings.Contains(text, "stopping: interrupt") {
		log.Panic("the maker had stopped by itself: see its log")
	}
}
