// Package block is what validators agree on, and what a client can be shown
// proof of.
//
// A Halyard block rides in a CometBFT block as three transactions: header,
// body and certificate. A CometBFT block with none is an empty block: it
// raises the height and does nothing else.
package block

import (
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// TxCount is the number of transactions in a block that is not empty.
const TxCount = 3

// Block is a block that is not empty.
type Block struct {
	Header      Header
	Body        Body
	Certificate Certificate
}

// Header commits to all that a block does. Witnesses sign it, and since it is
// inside block H, H's own commit proves what H did.
type Header struct {
	Height unit.Height
	Time   unit.Time // the cut's; every exchange rule uses this and never CometBFT's
	// Reset marks a block that only declares the book lost, and so empty. Its
	// body is zero and its time is that of the last cut.
	Reset bool
	// CancelOnly marks a block in which nothing took liquidity, because makers' cancels were
	// held up. A reset is never marked so.
	CancelOnly bool

	// Voters check these.
	Parent      unit.Hash // the ledger's root before the block
	Body        unit.Hash
	Fills       List
	Withdrawals List
	Ledger      unit.Hash // the ledger's root after the block

	// Only the witnesses vouch for these.
	Statements List
	Book       BookSummary
}

// List commits to a list of items, each of which can then be proved alone.
type List struct {
	Root  unit.Hash
	Count uint32
}

// ListOf is the commitment to a tree.
func ListOf(t merkle.Tree) List { return List{t.Root(), uint32(t.Len())} }

// Holds reports whether path proves that item is the list's index-th.
func (l List) Holds(index int, item []byte, path []unit.Hash) bool {
	root, ok := merkle.Climb(merkle.Leaf(item), index, int(l.Count), path)
	return ok && root == l.Root
}

// BookSummary describes the book after a block. The digest is a tripwire for
// drift through bugs; it is not proof against an adversary.
type BookSummary struct {
	Orders uint64
	Digest uint64
}

// Hash identifies the header.
func (h *Header) Hash() unit.Hash { return unit.Sum(h.Append(nil)) }

// A header's kind encodes Reset and CancelOnly together.
const (
	ordinaryKind uint8 = iota
	resetKind
	cancelOnlyKind
)

func (h *Header) kind() uint8 {
	switch {
	case h.Reset:
		return resetKind
	case h.CancelOnly:
		return cancelOnlyKind
	}
	return ordinaryKind
}

// Append encodes h.
func (h *Header) Append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendInt(wire.AppendUint(b, h.Height), h.Time), h.kind())
	b = append(append(append(b, h.Parent[:]...), h.Body[:]...), h.Ledger[:]...)
	for _, l := range []*List{&h.Fills, &h.Withdrawals, &h.Statements} {
		b = wire.AppendUint(append(b, l.Root[:]...), l.Count)
	}
	return wire.AppendUint(wire.AppendUint(b, h.Book.Orders), h.Book.Digest)
}

// Read decodes h.
func (h *Header) Read(r *wire.Reader) {
	h.Height = wire.Uint[unit.Height](r)
	h.Time = wire.Int[unit.Time](r)
	kind := wire.UpTo(r, cancelOnlyKind)
	h.Reset = kind == resetKind
	h.CancelOnly = kind == cancelOnlyKind
	r.Fill(h.Parent[:])
	r.Fill(h.Body[:])
	r.Fill(h.Ledger[:])
	for _, l := range []*List{&h.Fills, &h.Withdrawals, &h.Statements} {
		r.Fill(l.Root[:])
		l.Count = wire.Uint[uint32](r)
	}
	h.Book = BookSummary{wire.Uint[uint64](r), wire.Uint[uint64](r)}
}

// Txs encodes b as CometBFT transactions.
func (b *Block) Txs() [][]byte { return Txs(&b.Header, b.Body.Append(nil), b.Certificate) }

// Txs is Block.Txs for a body that is already encoded.
func Txs(h *Header, body []byte, c Certificate) [][]byte {
	return [][]byte{h.Append(nil), body, wire.AppendList(nil, c)}
}

// Decode reads a block's transactions, and checks that its body is the one
// that its header names. It returns nil for an empty block.
func Decode(txs [][]byte) (*Block, error) {
	if len(txs) == 0 {
		return nil, nil
	}
	if len(txs) != TxCount {
		return nil, fmt.Errorf("%w: block of %d transactions", wire.ErrMalformed, len(txs))
	}
	header, err := wire.Decode[Header](txs[0])
	if err != nil {
		return nil, fmt.Errorf("header: %w", err)
	}
	if unit.Sum(txs[1]) != header.Body {
		return nil, fmt.Errorf("%w: the body is not the header's", wire.ErrMalformed)
	}
	body, err := wire.Decode[Body](txs[1])
	if err != nil {
		return nil, fmt.Errorf("body: %w", err)
	}
	certificate, err := DecodeCertificate(txs[2])
	if err != nil {
		return nil, err
	}
	return &Block{*header, *body, certificate}, nil
}

// DecodeCertificate reads a block's last transaction.
func DecodeCertificate(tx []byte) (Certificate, error) {
	r := wire.NewReader(tx)
	certificate := wire.List[Endorsement](r, genesis.MaxValidators)
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("certificate: %w", err)
	}
	return certificate, nil
}
