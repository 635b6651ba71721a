package engine

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

func (w *network) halt(indexes ...int) {
	for _, v := range indexes {
		w.engines[v].Stop()
	}
}

// clearMemory does to stopped validators what a reboot does.
func (w *network) clearMemory(indexes ...int) {
	for _, v := range indexes {
		if err := signrecord.Unmark(w.engines[v].cfg.Record); err != nil {
			w.t.Fatal(err)
		}
	}
}

// snapshotVolume returns how to roll a stopped validator back, with its record's own inode.
func (w *network) snapshotVolume(v int) (restore func()) {
	data, link := w.t.TempDir(), filepath.Join(w.t.TempDir(), "record")
	record, height := w.engines[v].cfg.Record, w.apps[v].height()
	if err := errors.Join(os.CopyFS(data, os.DirFS(w.configs[v].Dir)), os.Link(record, link)); err != nil {
		w.t.Fatal(err)
	}
	return func() {
		if err := os.Rename(link, record); err != nil {
			w.t.Fatal(err)
		}
		w.configs[v].Dir, w.configs[v].Record, w.apps[v].durable = data, record, height
	}
}

// Validators 0, 1 and 2 decide blocks while 3 is down. Then 0 and 1 are rolled back, and make a quorum with 3.
func TestRolledBackVolumesDoNotForkTheChain(t *testing.T) {
	for name, rebooted := range map[string][]int{"on running machines": nil, "with reboots": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t, 4)
			w.start(w.all()...)
			w.reach(3, w.all()...)
			w.halt(w.all()...)
			restores := []func(){w.snapshotVolume(0), w.snapshotVolume(1)}
			decided := w.apps[3].height() + 5
			w.start(0, 1, 2)
			w.reach(decided, 0, 1, 2)
			w.halt(0, 1, 2)
			for _, restore := range restores {
				restore()
			}
			w.clearMemory(rebooted...)

			w.start(0, 1, 3)
			for _, v := range []int{0, 1} {
				await(t, "it to wait for validator 2", func() bool {
					if w.apps[3].height() >= decided {
						t.Fatalf("block %d has been decided a second time", decided)
					}
					return slices.Equal(w.engines[v].Progress().Unheard, []int{2})
				})
			}
			w.start(2)
			w.reach(decided+3, w.all()...)
			w.reach(decided, w.all()...)
		})
	}
}

func TestTheChainResumesWhenEveryValidatorHasRebooted(t *testing.T) {
	for name, n := range map[string]int{"one": 1, "four": 4} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t, n)
			for range 4 {
				w.start(w.all()...)
				w.reach(w.apps[0].height()+3, w.all()...)
				w.halt(w.all()...)
				w.clearMemory(w.all()...)
			}
		})
	}
}

// Five validators have slack in their quorums, as sixty do.
func TestOneRebootResumesBesideValidatorsThatStayDown(t *testing.T) {
	w := newNetwork(t, 5)
	for i := range w.configs {
		w.configs[i].Absent = func(v int) bool { return v == 4 }
	}
	w.start(0, 1, 2, 3)
	w.reach(3, 0, 1, 2, 3)
	w.halt(3)
	w.clearMemory(3)
	w.start(3)
	w.reach(w.apps[0].height()+5, 0, 1, 2, 3)
}
