// Package record is the audit's file of all that it signed, sent and received: one JSON
// object a line, under zstd. The checker reads nothing else.
package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/halyard-exchange/halyard/audit/wire"
)

// window is long enough that an answer which several validators give is stored once.
const window = 64 << 20

// An Entry has one of its fields. The first is the Start. Times are microseconds since the Unix epoch.
type Entry struct {
	Start  *Start  `json:",omitzero"`
	Signed *Signed `json:",omitzero"`
	Call   *Call   `json:",omitzero"`
}

// Start describes the run.
type Start struct {
	Plan
	Genesis  json.RawMessage
	Zero     int64
	Height   int64 // the first that was followed; nothing had been signed
	Accounts []wire.Address
}

// Signed is an envelope or a request, written down before it is first sent.
type Signed struct {
	At              int64
	Account, Signer wire.Address
	ID              int64 // of the first action
	Actions         []wire.Action
	Wallet          bool   `json:",omitzero"`
	Signature       []byte `json:",omitzero"` // if it is no wallet's
	Fingerprint     string `json:",omitzero"` // the same
	// Attack says why it must have no effect, if it must not.
	Attack string `json:",omitzero"`
}

// A Call is a request to one validator and its answer. Each page of a stream is one.
type Call struct {
	At, Done  int64
	Validator int
	Method    string
	Request   json.RawMessage
	Status    int             `json:",omitzero"` // HTTP's, or 0 if there was no answer
	Response  json.RawMessage `json:",omitzero"`
	Error     string          `json:",omitzero"`
	// Of a page, the height that was due. Of a submission, whose it was and its first ID.
	Height  int64        `json:",omitzero"`
	Account wire.Address `json:",omitzero"`
	ID      int64        `json:",omitzero"`
}

// A Writer is safe for concurrent use.
type Writer struct {
	mu   sync.Mutex
	file *os.File
	zstd *zstd.Encoder
	err  error
}

// Create replaces any record at path.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	z, err := zstd.NewWriter(file, zstd.WithWindowSize(window), zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	return &Writer{file: file, zstd: z}, err
}

// Add appends an entry. Close reports any failure.
func (w *Writer) Add(e Entry) {
	line, err := json.Marshal(e)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.zstd.Write(append(line, '\n'))
	}
	if w.err == nil {
		w.err = err
	}
}

// Close ends the record.
func (w *Writer) Close() error { return errors.Join(w.err, w.zstd.Close(), w.file.Close()) }

// Read loads a whole record.
func Read(path string) ([]Entry, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	z, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer z.Close()
	var entries []Entry
	for lines := json.NewDecoder(z); ; {
		var e Entry
		if err := lines.Decode(&e); err == io.EOF {
			return entries, nil
		} else if err != nil {
			return entries, fmt.Errorf("%s, entry %d: %w", path, len(entries)+1, err)
		}
		entries = append(entries, e)
	}
}
