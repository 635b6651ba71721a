package network

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/halyard-exchange/halyard/lab/workload"
)

// What a run writes, in bytes, rounded up from runs that were measured.
const (
	homeBytes            = 4 << 20
	homeBytesPerMessage  = 30       // fills, outcomes and history
	homeBytesPerPeerTime = 10 << 10 // a second's votes and price reports, of each validator
	recordPerMessage     = 35

	// The saved book has the batches of the newest messages, and up to three checkpoints with the anchors.
	savedBytesPerMessage = 55
	savedMessages        = 30e6
	savedBytesPerOrder   = 3 * 110
)

// diskNeeded is about how many bytes a run of w on one machine leaves on its disk.
func diskNeeded(w *workload.Workload) float64 {
	messages, validators := float64(w.Book.RestingOrders), float64(w.Network.Validators)
	for _, p := range w.Phases {
		messages += p.Flow.Rate * p.Duration.Seconds()
	}
	home := homeBytes + homeBytesPerMessage*messages + homeBytesPerPeerTime*validators*w.Duration().Seconds()
	home += savedBytesPerMessage*min(messages, savedMessages) + savedBytesPerOrder*float64(w.Book.RestingOrders)
	return float64(w.Network.Nodes())*home + recordPerMessage*messages
}

// CheckRoom refuses a run of w in dir that would fill the disk. Validators would
// stop half way, and that would look like a broken promise.
func CheckRoom(w *workload.Workload, dir string) error {
	free, err := freeAt(dir)
	if err != nil {
		return fmt.Errorf("measuring the disk of %s: %w", dir, err)
	}
	if need, room := diskNeeded(w), float64(free+sizeOf(filepath.Join(dir, homesDir))); room < need {
		return fmt.Errorf("no_room: %d validators will write about %.1f GB to %s, and its disk has %.1f GB free; make room, or choose another --out or fewer --validators",
			w.Network.Validators, need/1e9, dir, room/1e9)
	}
	return nil
}

// freeAt is the free bytes on the disk that holds dir, or will.
func freeAt(dir string) (int64, error) {
	var disk syscall.Statfs_t
	err := syscall.Statfs(dir, &disk)
	if parent := filepath.Dir(dir); errors.Is(err, fs.ErrNotExist) && parent != dir {
		return freeAt(parent)
	}
	return int64(disk.Bavail) * int64(disk.Bsize), err
}

// sizeOf measures an earlier run's homes, which this one will replace.
func sizeOf(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}
