package archive

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Block is a committed block, as the node hands it over.
type Block struct {
	Height   unit.Height
	Proposer unit.Validator
	Time     unit.Time // CometBFT's; used only if the block is empty
	Commit   []byte    // the SignedHeader, in protobuf
	Txs      [][]byte
	Result   *ledger.Result // nil if the block is empty
}

// Record is what is kept of a block: what it did, and the proof. It is immutable.
type Record struct {
	Height   unit.Height
	Proposer unit.Validator
	Time     unit.Time // the cut's, or CometBFT's if the block is empty
	Commit   []byte

	// These are zero if the block is empty.
	RawHeader       []byte
	Header          block.Header
	CertificateHash unit.Hash
	Fills           []block.Fill
	Withdrawals     []block.Withdrawal
	Index           block.Index

	notes []byte   // as ledger.ProvesNotes takes them; nil if the record was read back
	step  *Step    // nil likewise, and if the block is empty
	txs   [][]byte // nil likewise, and unless they are kept

	fillTree, withdrawalTree lazy[merkle.Tree]
	decodedNotes             lazy[decodedNotes]
	fillsByAccount           lazy[fillIndex]
}

// PublishBlock shows a block to readers at once. Only Save makes it durable,
// but it is final already: after a crash the engine replays it.
func (a *Archive) PublishBlock(b Block) {
	record := &Record{Height: b.Height, Proposer: b.Proposer, Time: b.Time, Commit: b.Commit}
	if a.keepTxs {
		record.txs = b.Txs
	}
	if b.Result != nil {
		// The header is encoded afresh, since a slice of Txs would pin the whole block.
		record.Header, record.RawHeader = b.Result.Header, b.Result.Header.Append(nil)
		record.Time, record.CertificateHash = record.Header.Time, unit.Sum(b.Txs[block.TxCount-1])
		record.Fills, record.Withdrawals = b.Result.Fills, b.Result.Withdrawals
		record.Index = b.Result.Index
		record.step = stepOf(b)
		if tree := b.Result.FillTree; tree.Len() > 0 {
			record.fillTree.get(func() merkle.Tree { return tree }) // so that no reader builds it again
		}
		record.notes = b.Result.ProvenNotes
		if state := b.Result.State; state != nil {
			a.noteCharters(state.Charters())
		}
	}
	err := a.dropOutcomesOfAnother(record)
	a.mu.Lock()
	defer a.mu.Unlock()
	if err != nil {
		a.failure = fmt.Errorf("archive: check the outcomes of block %d: %w", b.Height, err)
	}
	a.unsaved = append(a.unsaved, record)
	a.blocks.put(b.Height, record)
}

// Height is that of the newest block published.
func (a *Archive) Height() unit.Height {
	head, _ := a.blocks.top()
	return head
}

// Block returns the record of a height, ErrNotYet or a *NotKeptError.
func (a *Archive) Block(h unit.Height) (*Record, error) { return a.blocks.get(h) }

// AwaitBlock waits until Block would no longer say ErrNotYet.
func (a *Archive) AwaitBlock(ctx context.Context, h unit.Height) error {
	return a.blocks.await(ctx, h, a.closing)
}

func (a *Archive) readBlock(h unit.Height) (*Record, error) {
	value, err := a.ledgerStore.get(numbered(blockSpace, h))
	if err != nil {
		return nil, err
	} else if value == nil {
		return nil, a.blocks.notKept(h, a.ledgerStore, blockSpace)
	}
	return DecodeRecord(h, value)
}

// DecodeRecord reads what Encoded gave. It is safe on hostile bytes, and verifies nothing.
func DecodeRecord(h unit.Height, encoded []byte) (*Record, error) {
	record, r := &Record{Height: h}, wire.NewReader(encoded)
	record.Proposer, record.Time, record.Commit = wire.Uint[unit.Validator](r), wire.Int[unit.Time](r), r.Bytes(math.MaxInt32)
	record.Commit = bytes.Clone(record.Commit) // so that a page which holds it does not hold all that was encoded
	if r.Bool() {
		record.Header.Read(r)
		record.RawHeader = record.Header.Append(nil)
		r.Fill(record.CertificateHash[:])
		record.Fills = wire.List[block.Fill](r, block.MaxFills)
		record.Withdrawals = wire.List[block.Withdrawal](r, block.MaxActions)
		record.Index.Read(r)
	}
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("archive: the record of block %d: %w", h, err)
	}
	return record, nil
}

// fillBytes is about the size of an encoded fill.
const fillBytes = 80

func (r *Record) encode() []byte {
	b := make([]byte, 0, len(r.Commit)+len(r.RawHeader)+fillBytes*(1+len(r.Fills)))
	b = wire.AppendBytes(wire.AppendInt(wire.AppendUint(b, r.Proposer), r.Time), r.Commit)
	b = wire.AppendBool(b, !r.Empty())
	if r.Empty() {
		return b
	}
	b = append(append(b, r.RawHeader...), r.CertificateHash[:]...)
	b = wire.AppendList(wire.AppendList(b, r.Fills), r.Withdrawals)
	return r.Index.Append(b)
}

func (r *Record) put(b *batch) {
	b.put(numbered(blockSpace, r.Height), r.encode())
	r.putReceipt(b)
	if r.Height%handover.Stride == 0 {
		r.putHeader(b)
	}
	r.putTxs(b)
	r.putStep(b)
	r.putSpare(b)
	if r.notes != nil {
		b.put(numbered(notesSpace, r.Height), r.notes)
	}
}

type decodedNotes struct {
	notes *ledger.Notes
	err   error
}

// Notes returns the ledger's notes on a block, or nil if they are not here.
func (a *Archive) Notes(r *Record) (*ledger.Notes, error) {
	if r.Empty() {
		return new(ledger.Notes), nil
	}
	if r.notes != nil { // It is a recent block, which has many readers.
		decoded := r.decodedNotes.get(func() decodedNotes { return decodeNotes(r.Height, r.notes) })
		return decoded.notes, decoded.err
	}
	proven, err := a.provenNotes(r.Height)
	if err != nil || proven == nil {
		return nil, err
	}
	decoded := decodeNotes(r.Height, proven)
	return decoded.notes, decoded.err
}

func decodeNotes(h unit.Height, proven []byte) decodedNotes {
	notes, err := ledger.DecodeNotes(proven)
	if err != nil {
		return decodedNotes{err: fmt.Errorf("archive: the notes on block %d: %w", h, err)}
	}
	return decodedNotes{notes: notes}
}

// provenNotes returns nil if they are not here.
func (a *Archive) provenNotes(h unit.Height) ([]byte, error) {
	if record, ok := a.blocks.held(h); ok {
		return record.notes, nil
	}
	return a.ledgerStore.get(numbered(notesSpace, h))
}

// Empty reports whether the block only raised the height.
func (r *Record) Empty() bool { return r.RawHeader == nil }

// FillTree proves Fills.
func (r *Record) FillTree() merkle.Tree {
	return r.fillTree.get(func() merkle.Tree { return merkle.Of(r.Fills) })
}

// WithdrawalTree proves Withdrawals.
func (r *Record) WithdrawalTree() merkle.Tree {
	return r.withdrawalTree.get(func() merkle.Tree { return merkle.Of(r.Withdrawals) })
}

// FillsOf lists the sequences of an account's fills, in order.
func (r *Record) FillsOf(account unit.Address) []uint32 {
	return slices.Collect(r.FillsFrom(account, 0))
}

// FillsFrom yields those from a sequence on. If that fill is the account's, it takes no time to pass the earlier ones.
func (r *Record) FillsFrom(account unit.Address, first uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		index := r.fillsByAccount.get(func() fillIndex { return newFillIndex(r.Fills) })
		index.visit(account, first, yield)
	}
}

// lazy is a value that its first reader builds for all. A validator that
// nobody asks builds none.
type lazy[T any] struct {
	once  sync.Once
	value T
}

func (l *lazy[T]) get(build func() T) T {
	l.once.Do(func() { l.value = build() })
	return l.value
}
