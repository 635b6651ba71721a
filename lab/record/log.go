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
	file     *os.File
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
	packer, err := zstd.NewWriter(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Writer{dir: dir, manifest: m, file: file, packer: packer, out: bufio.NewWriterSize(packer, logBufferBytes)}, nil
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
		batches, stop := make(chan []Entry, batchesAhead), make(chan struct{})
		defer close(stop)
		var err error
		go func() {
			defer close(batches)
			err = r.readBatches(batches, stop)
		}()
		for batch := range batches {
			for _, e := range batch {
				if !yield(e, nil) {
					return
				}
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

func (r *Run) readBatches(batches chan<- []Entry, stop <-chan struct{}) error {
	file, err := os.Open(LogPath(r.Dir))
	if err != nil {
		return err
	}
	defer file.Close()
	var batch []Entry
	send := func() bool {
		select {
		case batches <- batch:
			batch = make([]Entry, 0, batchEntries)
			return true
		case <-stop:
			return false
		}
	}
	defer send()
	for e, err := range Merge(file) {
		if err != nil {
			return err
		}
		if batch = append(batch, e); len(batch) == batchEntries && !send() {
			break
		}
	}
	return nil
}

// Merge yields the entries of several machines' logs as one log: in order of time, as
// far as that keeps the order of each. It stops after the first error.
//
// The result is causal if the machines' clocks differ by less than an order takes to commit.
func Merge(logs ...io.Reader) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		var open []*logReader
		for _, log := range logs {
			// With no goroutine of its own, which Close would wait for while a log is silent.
			unpacker, err := zstd.NewReader(log, zstd.WithDecoderConcurrency(1))
			if err != nil {
				yield(nil, err)
				return
			}
			defer unpacker.Close()
			open = append(open, &logReader{in: bufio.NewReaderSize(unpacker, logBufferBytes)})
		}
		for {
			var first *logReader
			for _, r := range open {
				if err := r.fill(); err != nil {
					yield(nil, fmt.Errorf("%s: %w", clientsFile, err))
					return
				}
				if r.next != nil && (first == nil || r.next.time() < first.next.time()) {
					first = r
				}
			}
			if first == nil || !yield(first.next, nil) {
				return
			}
			first.next = nil
		}
	}
}

// A logReader reads one entry ahead.
type logReader struct {
	in    *bufio.Reader
	next  Entry
	ended bool
}

func (r *logReader) fill() (err error) {
	if r.next != nil || r.ended {
		return nil
	}
	if _, err = r.in.Peek(1); err == io.EOF {
		r.ended = true
		return nil
	} else if err != nil {
		return err
	}
	r.next, err = readEntry(r.in)
	return err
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
