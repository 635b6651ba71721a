package background

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// slowDisk takes a millisecond for each step.
type slowDisk struct{ vfs.File }

func (slowDisk) Write(p []byte) (int, error) { return len(p), nil }

func (slowDisk) SyncTo(int64) (bool, error) {
	time.Sleep(time.Millisecond)
	return true, nil
}

func TestOnlyAnUrgentWriteTakesNoRests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, began := File(slowDisk{}), time.Now()
		if _, err := WriteUrgently(f, make([]byte, 4*StepBytes)); err != nil || time.Since(began) != 3*time.Millisecond {
			t.Errorf("three steps with no rests took %v: %v", time.Since(began), err)
		}
		began = time.Now()
		if _, err := f.Write([]byte{1}); err != nil || time.Since(began) != 2*time.Millisecond {
			t.Errorf("the next step and its rest took %v: %v", time.Since(began), err)
		}
	})
}
