// Package cancellog keeps the cancels of batches that have not committed in a file beside the saved book.
// The book outlives a restart of all validators, so the cancels of its orders that were called received must too.
//
// A Log belongs to one goroutine at a time.
package cancellog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// spareBytes is how much the file may hold beyond twice what is needed, before it is written afresh.
const spareBytes = 1 << 20

// An Entry is the cancels of one batch. Their signatures have been verified. One with none tells only when its batch came.
type Entry struct {
	Origin    unit.Validator
	Tip       block.Tip
	Charter   charter.Number
	Came      unit.Time // by this validator's clock
	Envelopes []*envelope.Envelope
}

// Append encodes e.
func (e *Entry) Append(b []byte) []byte {
	b = wire.AppendUint(e.Tip.Append(wire.AppendUint(b, e.Origin)), e.Charter)
	b = wire.AppendInt(b, e.Came)
	for _, each := range e.Envelopes {
		b = wire.AppendBytes(wire.AppendBool(b, each.CancelsOnly), each.Raw)
	}
	return b
}

// Read decodes e from all that is left of r.
func (e *Entry) Read(r *wire.Reader) {
	e.Origin = wire.Uint[unit.Validator](r)
	e.Tip.Read(r)
	e.Charter = wire.Uint[charter.Number](r)
	e.Came = wire.Int[unit.Time](r)
	for len(r.Rest()) > 0 {
		cancelsOnly := r.Bool()
		decoded, err := envelope.Decode(r.Bytes(envelope.MaxBytes))
		if err != nil {
			r.Fail("%v", err)
			return
		}
		decoded.CancelsOnly = cancelsOnly
		e.Envelopes = append(e.Envelopes, decoded)
	}
}

// A Log is a file of checksummed records. The first names the chain, and each other is an Entry.
type Log struct {
	disk    vfs.FS
	path    string
	chainID string

	file    vfs.File // nil until the file has been written afresh, and after an error, since its end may be torn
	records *record.Writer
	out     struct{ io.Writer } // where records writes: a draft, and then the file that it has become
}

// New returns the Log at a path, in a folder that exists. It does not touch the disk.
func New(disk vfs.FS, path, chainID string) *Log {
	return &Log{disk: disk, path: path, chainID: chainID}
}

// Load returns the entries that an earlier run saved. With an error, they are those before the damage.
func (l *Log) Load() (entries []*Entry, err error) {
	file, err := l.disk.Open(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	records := record.NewReader(file, 0)
	if chainID, err := next(records); err != nil || string(chainID) != l.chainID {
		return nil, errors.Join(fmt.Errorf("%s does not begin with this chain's id", l.path), err)
	}
	for {
		encoded, err := next(records)
		if errors.Is(err, io.EOF) {
			return entries, nil
		} else if err != nil {
			return entries, err
		}
		entry, err := wire.Decode[Entry](encoded)
		if err != nil {
			return entries, err
		}
		entries = append(entries, entry)
	}
}

func next(records *record.Reader) ([]byte, error) {
	r, err := records.Next()
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}

// Save returns once the encoded entries of both lists are on disk. Those of kept have been given to Save before.
// It may drop any others.
func (l *Log) Save(kept, added [][]byte) (err error) {
	needed := 0
	for _, entry := range kept {
		needed += len(entry)
	}
	if l.file == nil || l.records.Size() > int64(2*needed+spareBytes) {
		err = l.rewrite(slices.Concat([][]byte{[]byte(l.chainID)}, kept, added))
	} else {
		err = errors.Join(l.write(added), l.file.SyncData())
	}
	if err != nil {
		l.Close()
	}
	return err
}

func (l *Log) rewrite(records [][]byte) error {
	l.Close()
	draft, err := durable.NewUrgentDraftOn(l.disk, l.path)
	if err != nil {
		return err
	}
	defer draft.Close()
	l.out.Writer, l.records = draft, record.NewWriter(&l.out)
	if err := l.write(records); err != nil {
		return err
	}
	if err := draft.Commit(); err != nil {
		return err
	}
	file, err := l.disk.OpenReadWrite(l.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.file, l.out.Writer = file, io.NewOffsetWriter(file, l.records.Size())
	return nil
}

func (l *Log) write(records [][]byte) error {
	for _, r := range records {
		if _, err := l.records.WriteRecord(r); err != nil {
			return err
		}
	}
	return l.records.Flush()
}

// Close frees the file. The next Save writes it afresh.
func (l *Log) Close() {
	if l.file != nil {
		_ = l.file.Close() // All that was saved has been synced.
		l.file = nil
	}
}
