package wal

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/consensus"
)

const (
	// syncWithin is the longest that an entry stays in memory, as in CometBFT's own log.
	syncWithin = 2 * time.Second
	// maxUnwrittenBytes is how far the disk may fall behind before consensus waits for it.
	maxUnwrittenBytes = 32 << 20
)

// A Writer is the log while CometBFT runs. The files are CometBFT's own. But entries gather in memory, so that consensus
// can go on during a sync, and a sync that CometBFT asks for is made only if its owner wants it.
type Writer struct {
	*consensus.BaseWAL
	obeysSyncs func() bool
	fail       func(error)

	soon     chan struct{}
	stopping chan struct{}
	stopped  chan struct{}
	stopOnce sync.Once

	mu        sync.Mutex
	unwritten *bytes.Buffer
	hasMark   bool // unwritten has the end of a height

	neededFrom atomic.Int64 // the number of the oldest file to keep

	syncing   sync.Mutex // for the rest
	spare     *bytes.Buffer
	markFiles []int // see noteMark
	failure   error // The files may then lack entries, so no later sync succeeds.
}

// NewWriter takes over a log that has been started. obeysSyncs is called from the consensus goroutine whenever CometBFT
// asks for a sync, and fail from any goroutine if the disk fails.
func NewWriter(files *consensus.BaseWAL, obeysSyncs func() bool, fail func(error)) *Writer {
	w := &Writer{
		BaseWAL: files, obeysSyncs: obeysSyncs, fail: fail, unwritten: new(bytes.Buffer), spare: new(bytes.Buffer),
		soon: make(chan struct{}, 1), stopping: make(chan struct{}), stopped: make(chan struct{}),
	}
	go w.syncInBackground()
	return w
}

// Write adds an entry in memory.
func (w *Writer) Write(entry consensus.WALMessage) error {
	w.mu.Lock()
	err := consensus.NewWALEncoder(w.unwritten).Encode(&consensus.TimedWALMessage{Time: time.Now().UTC(), Msg: entry})
	if _, isMark := entry.(consensus.EndHeightMessage); isMark {
		w.hasMark = true
	}
	isFull := w.unwritten.Len() > maxUnwrittenBytes
	w.mu.Unlock()
	if err == nil && isFull {
		return w.Sync()
	}
	return err
}

// WriteSync is Write and then FlushAndSync.
func (w *Writer) WriteSync(entry consensus.WALMessage) error {
	if err := w.Write(entry); err != nil {
		return err
	}
	return w.FlushAndSync()
}

// FlushAndSync is how CometBFT asks for a sync.
func (w *Writer) FlushAndSync() error {
	if w.obeysSyncs() {
		return w.Sync()
	}
	return nil
}

// Sync returns once every entry so far is durable. Any goroutine may call it.
func (w *Writer) Sync() error {
	w.syncing.Lock()
	defer w.syncing.Unlock()
	w.mu.Lock()
	entries, hasMark := w.unwritten, w.hasMark
	w.hasMark = false
	w.unwritten, w.spare = w.spare, entries
	w.mu.Unlock()
	defer entries.Reset()
	if w.failure != nil || entries.Len() == 0 {
		return w.failure
	}
	if hasMark {
		w.noteMark(w.Group().MaxIndex())
	}
	_, err := w.Group().Write(entries.Bytes())
	if err == nil {
		err = w.Group().FlushAndSync()
	}
	if err != nil {
		w.failure = fmt.Errorf("write-ahead log: %w", err)
		w.fail(w.failure)
	}
	return w.failure
}

// SyncSoon begins a Sync, and does not wait for it.
func (w *Writer) SyncSoon() {
	select {
	case w.soon <- struct{}{}:
	default:
	}
}

func (w *Writer) syncInBackground() {
	defer close(w.stopped)
	oldestFile := w.Group().MinIndex()
	for isStopping := false; !isStopping; {
		select {
		case <-w.soon:
		case <-time.After(syncWithin):
		case <-w.stopping:
			isStopping = true
		}
		_ = w.Sync() // It reports its own failure.
		oldestFile = w.trim(oldestFile)
	}
}

// Stop syncs the log and closes it.
func (w *Writer) Stop() error {
	w.stopOnce.Do(func() { close(w.stopping) })
	<-w.stopped
	return w.BaseWAL.Stop()
}
