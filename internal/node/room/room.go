// Package room watches the free space on the disks that hold a node's data.
//
// A database needs room even to delete something. So when a disk is nearly full, the node sets some of it aside in a
// file, the reserve. When the disk is full the node stops and removes that file, which leaves room to edit the
// config and to prune. It runs again only once it could set the reserve aside anew.
package room

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// ReserveFile is the reserve's name. What it holds means nothing.
	ReserveFile = "reserve"

	// The reserve is half as large as the data, within these bounds. Pruning must first turn logs into tables.
	minReserve, maxReserve = 8 << 20, 256 << 20
	// reserveBelow is the free space under which the reserve is made. It is over an hour of the peak.
	reserveBelow = 4 << 30
	// stopBelow is the free space under which a disk counts as full, so that the node can usually close its stores.
	stopBelow = 2 << 20
	// startMargin is what a start needs beside the reserve.
	startMargin = 16 << 20
)

// IsLow reports whether an operator should be warned of a disk.
func IsLow(free, size uint64) bool { return free < size/10 }

// A Gauge measures the disk that holds a path.
type Gauge func(path string) (vfs.DiskUsage, error)

// Disks are those that hold some folders.
type Disks struct {
	Gauge   Gauge
	Folders []string // those that do not exist are passed over
}

// A Disk is one of them as it was just now.
type Disk struct {
	Folder     string // the first that lies on it, which holds its reserve
	Free, Size uint64
}

func (d Disk) String() string {
	return fmt.Sprintf("the disk of %s has %d of its %d MiB free", d.Folder, d.Free>>20, d.Size>>20)
}

func (ds Disks) measure() (disks []Disk) {
	seen := map[vfs.DeviceID]bool{}
	for _, folder := range ds.Folders {
		info, err := vfs.Default.Stat(folder)
		if err != nil || seen[info.DeviceID()] {
			continue
		}
		seen[info.DeviceID()] = true
		if usage, err := ds.Gauge(folder); err == nil && usage.TotalBytes > 0 {
			disks = append(disks, Disk{Folder: folder, Free: usage.AvailBytes, Size: usage.TotalBytes})
		}
	}
	return disks
}

// Fullest returns the disk that has the smallest share free, or the zero Disk if none can be measured.
func (ds Disks) Fullest() (fullest Disk) {
	shareFree := func(d Disk) float64 { return float64(d.Free) / float64(d.Size) }
	for i, d := range ds.measure() {
		if i == 0 || shareFree(d) < shareFree(fullest) {
			fullest = d
		}
	}
	return fullest
}

// AreAmple reports whether no disk is low, or so full that it needs a reserve.
func (ds Disks) AreAmple() bool {
	return !slices.ContainsFunc(ds.measure(), func(d Disk) bool { return d.Free < reserveBelow || IsLow(d.Free, d.Size) })
}

// CheckStart returns an error that wraps ENOSPC unless each disk has room for its reserve and for the node to run.
func (ds Disks) CheckStart() error {
	for _, d := range ds.measure() {
		if needed := d.reserveLacks() + startMargin; d.Free < needed {
			return fmt.Errorf("%w: %v, and a start needs %d", syscall.ENOSPC, d, needed>>20)
		}
	}
	return nil
}

// Keep makes or enlarges the reserves that are due. It returns an error that wraps ENOSPC if a disk is full.
func (ds Disks) Keep() error {
	for _, d := range ds.measure() {
		lacks := d.reserveLacks()
		if d.Free < lacks+stopBelow {
			return fmt.Errorf("%w: %v", syscall.ENOSPC, d)
		}
		if err := d.enlargeReserve(lacks); err != nil {
			return err
		}
	}
	return nil
}

// Release removes the reserves.
func (ds Disks) Release() (err error) {
	for _, d := range ds.measure() {
		err = errors.Join(err, os.RemoveAll(d.reserve()))
	}
	return err
}

func (d Disk) reserve() string { return filepath.Join(d.Folder, ReserveFile) }

// reserveLacks says by how many bytes the reserve should grow now, in whole MiB.
func (d Disk) reserveLacks() uint64 {
	var held int64
	if info, err := os.Stat(d.reserve()); err == nil {
		held = info.Size()
	}
	if d.Free >= reserveBelow || held >= maxReserve {
		return 0
	}
	wanted := min(max(d.dataBytes()/2, minReserve), maxReserve)
	return uint64(max(wanted-held, 0)) >> 20 << 20
}

// dataBytes adds up the folder's files, as far as that matters to the reserve.
func (d Disk) dataBytes() (total int64) {
	_ = fs.WalkDir(os.DirFS(d.Folder), ".", func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() == ReserveFile {
			return nil // Files come and go.
		}
		if info, err := entry.Info(); err == nil {
			total += info.Size()
		}
		if total >= 2*maxReserve {
			return fs.SkipAll
		}
		return nil
	})
	return total
}

// enlargeReserve writes random bytes, since a disk that compresses would keep no room for zeros.
// It syncs each piece, so that no vote has to wait while all of them are written out.
func (d Disk) enlargeReserve(by uint64) error {
	if by == 0 {
		return nil
	}
	file, err := os.OpenFile(d.reserve(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	piece := make([]byte, 1<<20)
	for ; by > 0 && err == nil; by -= uint64(len(piece)) {
		rand.Read(piece)
		_, err = file.Write(piece)
		err = cmp.Or(err, file.Sync())
	}
	return errors.Join(err, file.Close())
}
