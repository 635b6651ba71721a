package wal

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/consensus"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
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

	mu             sync.Mutex
	unwritten      []unwritten
	unwrittenBytes int
	// asked is how many of those a sync that CometBFT asks for must cover. It stops short of a block that no message of this
	// validator's has followed, since a prevote need not wait for its block.
	asked int

	neededFrom atomic.Int64 // the number of the oldest file to keep

	syncing   sync.Mutex // for the rest
	encoder   *consensus.WALEncoder
	markFiles []int // see noteMark
	failure   error // The files may then lack entries, so no later sync succeeds.
}

// An unwritten is an entry in memory. A part is encoded only as it is written, so that consensus does not wait for that.
// Any other is encoded at once, since CometBFT may change it.
type unwritten struct {
	part    *consensus.TimedWALMessage
	encoded []byte
	bytes   int
	isMark  bool // of the end of a height
}

// NewWriter takes over a log that has been started. obeysSyncs is called from the consensus goroutine whenever CometBFT
// asks for a sync, and fail from any goroutine if the disk fails.
func NewWriter(files *consensus.BaseWAL, obeysSyncs func() bool, fail func(error)) *Writer {
	w := &Writer{
		BaseWAL: files, obeysSyncs: obeysSyncs, fail: fail, encoder: consensus.NewWALEncoder(files.Group()),
		soon: make(chan struct{}, 1), stopping: make(chan struct{}), stopped: make(chan struct{}),
	}
	go w.syncInBackground()
	return w
}

// Write adds an entry in memory.
func (w *Writer) Write(entry consensus.WALMessage) error { return w.add(entry, false) }

// WriteSync is Write and then FlushAndSync. CometBFT calls it for this validator's own messages, and for the end of a height.
func (w *Writer) WriteSync(entry consensus.WALMessage) error {
	if err := w.add(entry, true); err != nil {
		return err
	}
	return w.FlushAndSync()
}

func (w *Writer) add(entry consensus.WALMessage, isOwn bool) error {
	timed := &consensus.TimedWALMessage{Time: time.Now().UTC(), Msg: entry}
	var added unwritten
	if part := comet.LoggedPart(entry); part != nil {
		added = unwritten{part: timed, bytes: len(part.Bytes)}
	} else {
		var encoded bytes.Buffer
		if err := consensus.NewWALEncoder(&encoded).Encode(timed); err != nil {
			return err
		}
		added = unwritten{encoded: encoded.Bytes(), bytes: encoded.Len()}
		_, added.isMark = entry.(consensus.EndHeightMessage)
	}
	w.mu.Lock()
	isAsked := isOwn || added.part == nil && w.asked == len(w.unwritten)
	w.unwritten = append(w.unwritten, added)
	w.unwrittenBytes += added.bytes
	if isAsked {
		w.asked = len(w.unwritten)
	}
	isFull := w.unwrittenBytes > maxUnwrittenBytes
	w.mu.Unlock()
	if isFull {
		return w.Sync()
	}
	return nil
}

// FlushAndSync is how CometBFT asks for a sync.
func (w *Writer) FlushAndSync() error {
	if w.obeysSyncs() {
		return w.sync(false)
	}
	return nil
}

// Sync returns once every entry so far is durable. Any goroutine may call it.
func (w *Writer) Sync() error { return w.sync(true) }

func (w *Writer) sync(all bool) error {
	w.syncing.Lock()
	defer w.syncing.Unlock()
	entries := w.take(all)
	if w.failure != nil || len(entries) == 0 {
		return w.failure
	}
	if err := w.write(entries); err != nil {
		w.failure = fmt.Errorf("write-ahead log: %w", err)
		w.fail(w.failure)
	}
	return w.failure
}

// take removes all the entries from memory, or those that CometBFT's sync must cover.
func (w *Writer) take(all bool) []unwritten {
	w.mu.Lock()
	defer w.mu.Unlock()
	count := w.asked
	if all {
		count = len(w.unwritten)
	}
	taken := w.unwritten[:count]
	w.unwritten, w.asked = append([]unwritten(nil), w.unwritten[count:]...), 0
	for _, entry := range taken {
		w.unwrittenBytes -= entry.bytes
	}
	return taken
}

// write needs w.syncing.
func (w *Writer) write(entries []unwritten) (err error) {
	if slices.ContainsFunc(entries, func(entry unwritten) bool { return entry.isMark }) {
		w.noteMark(w.Group().MaxIndex())
	}
	for _, entry := range entries {
		if entry.part != nil {
			err = w.encoder.Encode(entry.part)
		} else {
			_, err = w.Group().Write(entry.encoded)
		}
		if err != nil {
			return err
		}
	}
	return w.Group().FlushAndSync()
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
