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

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// In the clients' log an entry is a 4-byte length, its tag, and its encoding.
const (
	lengthBytes    = 4
	maxEntryBytes  = 1 << 30
	logBufferBytes = 1 << 20
)

// Writer records the clients' side of a run. It is safe for concurrent use.
type Writer struct {
	dir      string
	manifest manifest
	file     *os.File

	mu      sync.Mutex
	out     *bufio.Writer // keeps its first error, for Close
	scratch []byte
}

func newWriter(dir string, m manifest) (*Writer, error) {
	file, err := os.Create(LogPath(dir))
	if err != nil {
		return nil, fmt.Errorf("create record: %w", err)
	}
	return &Writer{dir: dir, manifest: m, file: file, out: bufio.NewWriterSize(file, logBufferBytes)}, nil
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
	b := e.Append(append(w.scratch[:0], 0, 0, 0, 0, e.tag()))
	binary.BigEndian.PutUint32(b, uint32(len(b)-lengthBytes))
	w.out.Write(b)
	w.scratch = b
}

// Close completes the log, and reports whether all of it was written.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.out.Flush(), w.file.Close())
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
// far as that keeps the order of each. It stops after the first error.
//
// The result is causal if the machines' clocks differ by less than an order takes to commit.
func Merge(logs ...io.Reader) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		var open []*logReader
		for _, log := range logs {
			open = append(open, &logReader{in: bufio.NewReaderSize(log, logBufferBytes)})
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

func readEntry(in io.Reader) (Entry, error) {
	var prefix [lengthBytes]byte
	if _, err := io.ReadFull(in, prefix[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(prefix[:])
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
