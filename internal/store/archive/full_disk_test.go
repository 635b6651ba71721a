package archive

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// roomless is a disk that has no room for a table while it is full.
type roomless struct {
	vfs.FS
	full atomic.Bool
}

func (d *roomless) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.full.Load() && strings.HasSuffix(name, ".sst") {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, category)
}

// At a start Pebble writes its log out as a table. If that fails, it tries again for ever.
func TestAStartOnAFullDiskFailsAndLosesNothing(t *testing.T) {
	disk := &roomless{FS: vfs.NewMem()}
	c := newChain(t, Options{FS: disk})
	c.trade(3, false)
	if err := c.Close(); err != nil {
		t.Fatal(err)
	}
	disk.full.Store(true)
	opened := make(chan error, 1)
	go func() {
		_, err := Open("data", Options{FS: disk})
		opened <- err
	}()
	select {
	case err := <-opened:
		if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged) {
			t.Errorf("it opened with the error %v", err)
		}
	case <-time.After(30 * time.Second):
		t.Error("the start hangs")
	}

	disk.full.Store(false)
	if !t.Failed() {
		c.open(Options{FS: disk})
		c.checkBlock(3)
	}
}
