package cutlog

// A book can follow a block only with its batches. If a validator's folders are copied one after another while it runs,
// or each is a volume with its own snapshots, the blocks may be newer than the book's folder. So each folder that has
// blocks also has a twin of the log, with the newest cuts. A twin is never synced, and a failure to write it stops nothing.

import (
	"errors"
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// twinHeights is how far back a twin reaches, if maxBytes allows.
const twinHeights unit.Height = 1024

// AddTwin keeps the newest cuts in dir as well. It first takes from there those that this log lacks after its checkpoint,
// unless it has none. Call it before any cut is saved or committed.
func (l *Log) AddTwin(dir string, hasCheckpoint bool) error {
	twin, err := open(l.disk, dir, true)
	if err != nil {
		return err
	}
	if hasCheckpoint {
		for _, f := range twin.needed[twin.firstAbove(l.checkpoint):] {
			err = errors.Join(err, l.takeFrom(twin, f))
		}
	}
	l.twins = append(l.twins, twin)
	return err
}

func (l *Log) takeFrom(twin *Log, f *cutFile) error {
	lacked := slices.DeleteFunc(slices.Clone(f.entries), func(e entry) bool {
		return slices.ContainsFunc(l.places[e.hash], func(p place) bool { return p.in.label == f.label })
	})
	if len(lacked) == 0 {
		return nil
	}
	err := l.save(f.label, twin.read(f.name, lacked))
	for _, taken := range l.needed[l.firstAbove(f.height-1):l.firstAbove(f.height)] {
		taken.restored = true
	}
	return err
}

// saveInTwins works while the log's own file is being synced.
func (l *Log) saveInTwins(label label, batches []*lane.Batch) (wait func()) {
	var saving sync.WaitGroup
	for _, twin := range l.twins {
		saving.Go(func() { _ = twin.save(label, batches) }) // The stores beside it report a disk that fails.
	}
	return saving.Wait
}
