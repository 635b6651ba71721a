package record

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// The clients' log is one zstd stream. In it an entry is its length, its tag, and its encoding.
const (
	maxEntryBytes  = 1 << 30
	logBufferBytes = 1 << 16
	// A reader decodes up to so many batches of so many entries ahead of its caller.
	batchesAhead, batchEntries = 32, 1024
)

// Writer records the clients' side of a run. It is safe for concurrent use.
type Writer struct {
	dir      string
	manifest manifest
	file     *spool
	packer   *zstd.Encoder // compresses on goroutines of its own

	mu      sync.Mutex
	out     *bufio.Writer // keeps its first error, for Close
	scratch []byte
}

func newWriter(dir string, m manifest) (*Writer, error) {
	file, err := os.Create(LogPath(dir))
	if err != nil {
		return nil, fmt.Errorf("create record: %w", err)
	}
	spool := newSpool(file)
	packer, err := zstd.NewWriter(spool, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, errors.Join(err, spool.Close())
	}
	return &Writer{dir: dir, manifest: m, file: spool, packer: packer, out: bufio.NewWriterSize(packer, logBufferBytes)}, nil
}

// SetZero notes the workload's time 0.
func (w *Writer) SetZero(zero unit.Time) error {
	m := w.manifest
	m.Zero = zero
	return m.write(w.dir)
}

// Add appends an entry to the log. A failure shows at Close.
func (w *Writer) Add(e Entry) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.scratch = e.Append(append(w.scratch[:0], e.tag()))
	w.out.Write(binary.AppendUvarint(w.out.AvailableBuffer(), uint64(len(w.scratch))))
	w.out.Write(w.scratch)
}

// Close completes the log, and reports whether all of it was written.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.out.Flush(), w.packer.Close(), w.file.Close())
}

// Entries yields the clients' log from its start, and stops after the first error.
// The caller may keep each entry.
func (r *Run) Entries() iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		file, err := os.Open(LogPath(r.Dir))
		if err != nil {
			yield(nil, err)
			return
		}
		defer file.Close()
		Merge(file)(yield)
	}
}

// Merge yields the entries of several machines' logs as one log: in order of time, as
// far as that keeps the order of each. It stops after the first error. Each log is decoded on a
// goroutine of its own, which may stay in a read until the caller closes that log.
//
// The result is causal if the machines' clocks differ by less than an order takes to commit.
func Merge(logs ...io.Reader) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		var sources []func() (Entry, error)
		for _, log := range logs {
			next, stop := readAhead(decode(log))
			defer stop()
			sources = append(sources, next)
		}
		heads := make([]Entry, len(sources))
		for {
			first := -1
			for i, next := range sources {
				if heads[i] == nil {
					head, err := next()
					if err != nil {
						yield(nil, fmt.Errorf("%s: %w", clientsFile, err))
						return
					}
					heads[i] = head
				}
				if heads[i] != nil && (first < 0 || heads[i].time() < heads[first].time()) {
					first = i
				}
			}
			if first < 0 || !yield(heads[first], nil) {
				return
			}
			heads[first] = nil
		}
	}
}

// Tee yields entries after adding each to w. The entries are produced and written on another
// goroutine, so that the caller has its own to itself.
func (w *Writer) Tee(entries iter.Seq2[Entry, error]) iter.Seq2[Entry, error] {
	written := func(yield func(Entry, error) bool) {
		for e, err := range entries {
			if err == nil {
				w.Add(e)
			}
			if !yield(e, err) {
				return
			}
		}
	}
	return func(yield func(Entry, error) bool) {
		next, stop := readAhead(written)
		defer stop()
		for {
			e, err := next()
			if e == nil && err == nil || !yield(e, err) {
				return
			}
		}
	}
}

// readAhead runs entries on a goroutine of its own, up to their first error. After the last entry,
// next returns nil. The goroutine ends at its next batch once stop is called.
func readAhead(entries iter.Seq2[Entry, error]) (next func() (Entry, error), stop func()) {
	batches := make(chan []Entry, batchesAhead)
	stopped := make(chan struct{})
	var failure error // is read only once batches is closed
	go func() {
		defer close(batches)
		var batch []Entry
		send := func() bool {
			select {
			case batches <- batch:
				batch = make([]Entry, 0, batchEntries)
				return true
			case <-stopped:
				return false
			}
		}
		for e, err := range entries {
			if err != nil {
				failure = err
				break
			}
			batch = append(batch, e)
			if len(batch) == batchEntries && !send() {
				return
			}
		}
		send()
	}()

	var current []Entry
	next = func() (Entry, error) {
		for len(current) == 0 {
			batch, open := <-batches
			if !open {
				err := failure
				failure = nil
				return nil, err
			}
			current = batch
		}
		e := current[0]
		current = current[1:]
		return e, nil
	}
	return next, func() { close(stopped) }
}

// decode yields the entries of one compressed log.
func decode(log io.Reader) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		unpacker, err := zstd.NewReader(log, zstd.WithDecoderConcurrency(1))
		if err != nil {
			yield(nil, err)
			return
		}
		defer unpacker.Close()
		in := bufio.NewReaderSize(unpacker, logBufferBytes)
		for {
			_, err := in.Peek(1)
			if err == io.EOF {
				return
			}
			var e Entry
			if err == nil {
				e, err = readEntry(in)
			}
			if !yield(e, err) || err != nil {
				return
			}
		}
	}
}

// LogPath is the file that holds the clients' log of the record in dir.
func LogPath(dir string) string { return filepath.Join(dir, clientsFile) }

func readEntry(in *bufio.Reader) (Entry, error) {
	length, err := binary.ReadUvarint(in)
	if err != nil {
		return nil, err
	}
	if length == 0 || length > maxEntryBytes {
		return nil, fmt.Errorf("entry of %d bytes", length)
	}
	b := make([]byte, length)
	if _, err := io.ReadFull(in, b); err != nil {
		return nil, err
	}
	newEntry, ok := entryOfTag[b[0]]
	if !ok {
		return nil, fmt.Errorf("entry of unknown kind %d", b[0])
	}
	e, r := newEntry(), wire.NewReader(b[1:])
	e.Read(r)
	return e, r.Close()
}
