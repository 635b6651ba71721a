package engine

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"

	"github.com/halyard-exchange/halyard/internal/testkit/program"
)

// storedBytes is the size of all that a validator's consensus database holds.
func (w *network) storedBytes(v int) (bytes int) {
	it, err := w.engines[v].stores.DB().Iterator(nil, nil)
	if err != nil {
		w.t.Fatal(err)
	}
	defer it.Close()
	for ; it.Valid(); it.Next() {
		bytes += len(it.Key()) + len(it.Value())
	}
	return bytes
}

// A validator jumps whenever it has been down for about a minute.
func TestBlocksFromBeforeAJumpArePrunedLikeAnyOthers(t *testing.T) {
	for name, jumps := range map[string]bool{"control": false, "jump": true} {
		t.Run(name, func(t *testing.T) {
			const keep, blockBytes = 2 * pruneEvery, 32 << 10
			w := newNetwork(t, 4)
			for i := range w.configs {
				w.apps[i].pace, w.apps[i].blockBytes = 0, blockBytes
				w.configs[i].Absent = func(v int) bool { return v == 3 }
			}
			w.configs[3].KeepBlocks = keep
			w.start(w.all()...)
			w.reach(keep+pruneEvery, w.all()...)
			w.engines[3].Stop()
			had := w.apps[3].height()
			w.reach(had+pruneEvery, 0, 1, 2)

			if jumps {
				w.apps[3].onApply = func(Decided) error { <-w.engines[3].ctx.Done(); return w.engines[3].ctx.Err() }
				w.start(3)
				to := w.apps[1].height() - 2
				if err := w.engines[3].PrepareJump(t.Context(), uint64(to)); err != nil {
					t.Fatal(err)
				}
				w.engines[3].Stop()
				w.apps[1].mu.Lock()
				w.apps[3].roots, w.apps[3].blocks, w.apps[3].durable = slices.Clone(w.apps[1].roots), slices.Clone(w.apps[1].blocks), to
				w.apps[1].mu.Unlock()
				w.apps[3].onApply = nil
			}
			w.start(3)
			w.reach(w.apps[1].height()+3*keep, 3)

			old := 0
			for height := 1; height <= had; height++ {
				if _, err := w.engines[3].Block(uint64(height)); err == nil {
					old++
				}
			}
			if old > 0 {
				t.Errorf("at height %d, with keep_blocks = %d, it still stores %d whole blocks from height %d and below",
					w.apps[3].height(), keep, old, had)
			}
		})
	}
}

func TestTheConsensusStoreStopsGrowingWithKeepBlocks(t *testing.T) {
	const keep, validators = 2 * pruneEvery, 4
	w := newNetwork(t, validators)
	for i := range w.configs {
		w.configs[i].KeepBlocks, w.apps[i].pace = keep, 0
	}
	w.start(w.all()...)
	const from, to = 8 * keep, 32 * keep
	w.reach(from, 0)
	before := w.storedBytes(0)
	w.reach(to, 0)
	if after := w.storedBytes(0); after > 2*before {
		t.Errorf("with keep_blocks = %d, the store grew from %d bytes at height %d to %d at height %d: %d for each block, with %d validators",
			keep, before, from, after, to, (after-before)/(to-from), validators)
	}
}

// By default CometBFT spares the header and the commit of a block that is under 48 hours old when it is pruned.
// With 60 validators those are about 7 kB a block.
func TestKeepBlocksBoundsTheBlockStore(t *testing.T) {
	w := newNetwork(t, 1)
	w.configs[0].KeepBlocks, w.apps[0].pace = 64, 0
	keysAt := func(height int) (keys int) {
		w.start(0)
		w.reach(height, 0)
		defer w.engines[0].Stop()
		all, err := dbm.NewPrefixDB(w.engines[0].stores.DB(), []byte("b/")).Iterator(nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer all.Close()
		for ; all.Valid(); all.Next() {
			keys++
		}
		return keys
	}
	// A pruning is due every pruneEvery blocks, and a block has six keys or so.
	if early, late := keysAt(200), keysAt(1200); late > early+20*pruneEvery {
		t.Errorf("with 64 blocks kept, the store has %d keys at height 200 and %d at height 1200", early, late)
	}
}

// poweredVariable turns TestValidatorsThatAwaitAPowerCut into a network.
const poweredVariable = "HALYARD_TEST_POWER_CUT"

type poweredNetwork struct {
	Dirs, Addresses []string
	BlockBytes      int
}

// TestValidatorsThatAwaitAPowerCut is the process that loses its power. It prints each block that it would show to
// clients. It dies once every validator has shown the block during which its block store began a new journal.
func TestValidatorsThatAwaitAPowerCut(t *testing.T) {
	var p poweredNetwork
	if json.Unmarshal([]byte(os.Getenv(poweredVariable)), &p) != nil {
		t.Skip("it is run by TestEveryValidatorStartsAgainAfterAPowerCut")
	}
	var mu sync.Mutex
	moved := map[int]bool{}
	for v, dir := range p.Dirs {
		var first string
		app := &chainApp{blockBytes: p.BlockBytes, pace: 100 * time.Millisecond, onApply: func(d Decided) error {
			journals, _ := filepath.Glob(filepath.Join(dir, "*", "*.log"))
			mu.Lock()
			defer mu.Unlock()
			fmt.Printf("shown %d %q\n", d.Height, d.Txs[:min(1, len(d.Txs))])
			newest := strings.Join(journals[max(0, len(journals)-1):], "")
			if first == "" {
				first = newest
			}
			if newest != first || int(d.Height)*p.BlockBytes > 80<<20 {
				moved[v] = true
			}
			if len(moved) == len(p.Dirs) {
				_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
				select {}
			}
			return nil
		}}
		if _, err := Start(testConfig(dir, v, p.Addresses), app); err != nil {
			t.Fatal(err)
		}
	}
	time.Sleep(patience)
	t.Fatal("the power was never cut")
}

var (
	tracedCall   = regexp.MustCompile(`^(\d+) +(write|fsync|fdatasync)\(\d+<([^>]*)>`)
	tracedResult = regexp.MustCompile(`^(\d+) .*\) += (\d+)$`)
)

// dropUnsyncedBytes cuts from each file in those folders the bytes that no finished fsync has covered. It is the
// mildest power cut: every name in every folder survives, and so does every synced byte.
func dropUnsyncedBytes(t *testing.T, trace string, dirs []string) {
	file, err := os.Open(trace)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	type call struct {
		name, path string
		written    int64 // when the call began
	}
	calls := map[string]call{} // by thread
	written, synced := map[string]int64{}, map[string]int64{}
	for lines := bufio.NewScanner(file); lines.Scan(); {
		if m := tracedCall.FindStringSubmatch(lines.Text()); m != nil {
			calls[m[1]] = call{m[2], m[3], written[m[3]]}
		}
		if m := tracedResult.FindStringSubmatch(lines.Text()); m != nil {
			c := calls[m[1]]
			delete(calls, m[1])
			if n, _ := strconv.ParseInt(m[2], 10, 64); c.name == "write" {
				written[c.path] += n
			} else {
				synced[c.path] = max(synced[c.path], c.written)
			}
		}
	}
	for v, dir := range dirs {
		for path := range written {
			lost := written[path] - synced[path]
			info, err := os.Stat(path)
			if name, ours := strings.CutPrefix(path, dir+"/"); ours && err == nil && lost > 0 {
				t.Logf("validator %d loses the last %d of the %d bytes of %s", v, lost, info.Size(), name)
				if err := os.Truncate(path, max(info.Size()-lost, 0)); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
}

// CometBFT writes the parts of a block of over 640 KiB without a sync, and counts on the synced write that follows.
// That must hold even if the database begins a new journal in between.
func TestEveryValidatorStartsAgainAfterAPowerCut(t *testing.T) {
	program.Need(t, "strace", "to see which bytes have been synced")
	for name, blockBytes := range map[string]int{"small blocks": 500 << 10, "large blocks": 1500 << 10} {
		t.Run(name, func(t *testing.T) {
			const n = 4
			p := poweredNetwork{Addresses: freeAddresses(t, n), BlockBytes: blockBytes}
			for range n {
				p.Dirs = append(p.Dirs, t.TempDir())
			}
			trace := filepath.Join(t.TempDir(), "trace")
			child := exec.Command("strace", "-f", "--seccomp-bpf", "-y", "-s0", "-o", trace, "-e", "trace=write,fsync,fdatasync",
				"-e", "signal=none", os.Args[0], "-test.run=^TestValidatorsThatAwaitAPowerCut$")
			encoded, _ := json.Marshal(p)
			child.Env = append(os.Environ(), poweredVariable+"="+string(encoded))
			out, _ := child.CombinedOutput() // It is killed.
			var height int
			var last string
			for line := range strings.Lines(string(out)) {
				var h int
				if _, err := fmt.Sscanf(line, "shown %d", &h); err == nil && h > height {
					height, last = h, line
				}
			}
			if height == 0 || strings.Contains(string(out), "FAIL") {
				t.Fatalf("the network did not run: %s", out)
			}
			dropUnsyncedBytes(t, trace, p.Dirs)

			w := &network{t: t, engines: make([]*Engine, n)}
			for v, dir := range p.Dirs {
				w.configs = append(w.configs, testConfig(dir, v, p.Addresses))
				w.apps = append(w.apps, &chainApp{pace: 50 * time.Millisecond})
				e, err := Start(w.configs[v], w.apps[v])
				if err != nil {
					t.Errorf("the power was cut after clients were shown block %d, and validator %d cannot start: %v", height, v, err)
					continue
				}
				w.engines[v] = e
				t.Cleanup(e.Stop)
			}
			if t.Failed() {
				return
			}
			w.reach(height+2, w.all()...)
			d, _ := w.apps[0].block(height)
			if now := fmt.Sprintf("shown %d %q\n", height, d.Txs[:min(1, len(d.Txs))]); now != last {
				t.Errorf("before the power cut: %safter it: %s", last, now)
			}
		})
	}
}
