package engine

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// A validator signs at the next height only after its app has the block, be that in a replay.
func TestACommitIsKeptBeforeItsBlockIsAppliedOrReplayed(t *testing.T) {
	w := newNetwork(t, 1)
	beside := &Engine{cfg: Config{Record: filepath.Join(w.configs[0].Dir, lastSignatureFile)}}
	requireKept := func(d Decided) error {
		if kept := beside.keptCommit(); kept == nil || uint64(kept.Height) != d.Height {
			return fmt.Errorf("the commit of block %d is not kept", d.Height)
		}
		return nil
	}
	w.apps[0].onApply = func(d Decided) error {
		if d.Height == 3 {
			return errDisk
		}
		return nil
	}
	w.start(0)
	_ = w.expectFailure(0)
	if err := os.Remove(beside.cfg.Record + lastCommitSuffix); err != nil { // as if it had been killed before the write
		t.Fatal(err)
	}
	w.apps[0].onApply = requireKept
	w.start(0)
	w.reach(6, 0)
}
