package node

// This file warns of a disk that is filling, stops the node when it is full, and prunes before the next start.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/node/room"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/history"
)

const (
	measureDisksEvery = time.Second
	warnOfDisksEvery  = 10 * time.Minute
)

// ErrDiskFull says that the node has stopped, or cannot start, for want of room.
var ErrDiskFull = errors.New("disk_full")

// disks allows for stores that are links, or are mounted apart.
func (c *Config) disks() room.Disks {
	d := c.data()
	disks := room.Disks{Gauge: c.DiskUsage, Folders: []string{c.Dir, d.Path(archiveDir), d.Path(engineDir), d.Path(historyDir), d.Path(bookDir)}}
	disks.Folders = append(disks.Folders, d.Path(historyDir+history.VolumesSuffix))
	if disks.Gauge == nil {
		disks.Gauge = vfs.Default.GetDiskUsage
	}
	return disks
}

// whileThereIsRoom calls run, and ends its context when a disk is full.
func (c *Config) whileThereIsRoom(ctx context.Context, run func(context.Context, Config) error) error {
	if c.DiskUsage == nil {
		return run(ctx, *c)
	}
	c.forecast = new(room.Forecast)
	err := c.makeRoomToStart(ctx)
	if ctx.Err() != nil {
		return nil
	}
	if err == nil {
		group, running := errgroup.WithContext(ctx)
		group.Go(func() error { return c.watchDisks(running) })
		group.Go(func() error { return run(running, *c) })
		err = group.Wait()
	}
	if !durable.IsFull(err) {
		return err
	}
	cause, _, _ := strings.Cut(err.Error(), "\n") // Several stores may have said the same.
	remedy := "lower keep_blocks"
	if c.coldStore != nil {
		remedy = "see that the cold store works, or lower store.local_blocks"
	}
	full := fmt.Errorf("%w: %s. Nothing is lost. Enlarge the disk, or %s, keep_outcomes or history.keep, and start again", ErrDiskFull, cause, remedy)
	return errors.Join(full, c.disks().Release())
}

// watchDisks returns nil when ctx ends, or the error of a full disk.
func (c *Config) watchDisks(ctx context.Context) error {
	disks := c.disks()
	warnings := rate.Sometimes{Interval: warnOfDisksEvery}
	for {
		c.forecast.Note(disks, time.Now())
		err := disks.Keep()
		if durable.IsFull(err) {
			return err
		}
		if err != nil {
			warnings.Do(func() { c.Logger.Warn("the disk is nearly full, and no reserve could be set aside", "err", err) })
		} else if d := disks.Fullest(); room.IsLow(d.Free, d.Size) {
			warnings.Do(func() {
				c.Logger.Warn("the disk is over 90% full, and the node stops when it is full", "folder", d.Folder, "free_mib", d.Free>>20)
			})
		}
		if watch.Sleep(ctx, measureDisksEvery) != nil {
			return nil
		}
	}
}

// makeRoomToStart prunes if a disk is too full for a start, and fails if it still is. So a node that is restarted
// again and again does not use up the room that pruning needs.
func (c *Config) makeRoomToStart(ctx context.Context) error {
	disks := c.disks()
	tooFull := disks.CheckStart()
	if tooFull == nil || c.data().Place(archiveDir).IsEmpty() || !c.data().IsSettled() {
		return tooFull
	}
	c.Logger.Warn("the disk is full: pruning all that the config allows before starting")
	if err := disks.Release(); err != nil {
		return err
	}
	if err := c.pruneStores(ctx, disks.AreAmple); err != nil && ctx.Err() == nil {
		c.Logger.Warn("pruning did not finish", "err", err) // If that is damage, the start deals with it.
	}
	return disks.CheckStart()
}

// pruneStores drops or moves at once what a running node would by and by. No store may be open.
func (c *Config) pruneStores(ctx context.Context, isEnough func() bool) (err error) {
	data := c.data()
	a, err := archive.Open(data.Path(archiveDir), c.archiveOptions())
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, a.Close()) }()
	// History is opened first, since it may need blocks that the archive would otherwise drop.
	index, err := history.Open(data.Path(historyDir), c.Genesis, a, c.historyOptions())
	if err != nil {
		return err
	}
	err = errors.Join(a.Prune(ctx, isEnough), index.Prune(ctx, isEnough))
	err = errors.Join(err, a.MakeRoom(ctx, c.Settings.Store.LocalBlocks, isEnough), index.MakeRoom(ctx, isEnough), index.Close())
	if !data.Has(engineDir) {
		return err
	}
	consensus := engine.Config{Dir: data.Path(engineDir), KeepBlocks: c.Settings.KeepBlocks, Logger: c.Logger}
	return errors.Join(err, engine.Prune(ctx, consensus, uint64(a.Height()), isEnough))
}
