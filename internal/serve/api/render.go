package api

import (
	"bytes"
	"encoding/hex"
	"math/bits"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// renderer writes a block's contents in the format that a client asked for.
type renderer struct {
	charters func() charter.History // A stream may outlast a listing.
	decoded  bool                   // readable fields
	leaves   bool                   // canonical bytes
	proofs   bool                   // paths and the commit
}

func newRenderer(charters func() charter.History, format pb.Format) (renderer, error) {
	switch format {
	case pb.Format_FORMAT_DECODED:
		return renderer{charters: charters, decoded: true}, nil
	case pb.Format_FORMAT_PROVED:
		return renderer{charters: charters, leaves: true, proofs: true}, nil
	case pb.Format_FORMAT_BOTH:
		return renderer{charters: charters, decoded: true, leaves: true, proofs: true}, nil
	case pb.Format_FORMAT_CANONICAL:
		return renderer{charters: charters, leaves: true}, nil
	}
	return renderer{}, refusal.Errorf(refusal.BadRequest, "unknown format %d", format)
}

func (r renderer) block(record *archive.Record) *pb.Block {
	header := &record.Header
	b := &pb.Block{
		Height: uint64(record.Height), Time: int64(record.Time), Proposer: uint32(record.Proposer),
		Empty: record.Empty(), BookReset: header.Reset, CancelOnly: header.CancelOnly,
		Fills: header.Fills.Count, Withdrawals: header.Withdrawals.Count, Statements: header.Statements.Count,
		BookOrders: header.Book.Orders, BookDigest: header.Book.Digest,
	}
	if !record.Empty() {
		b.LedgerRoot = header.Ledger.String()
	}
	if r.leaves {
		b.Proof = r.proof(record)
	}
	return b
}

func (r renderer) proof(record *archive.Record) *pb.BlockProof {
	proof := new(pb.BlockProof)
	if !record.Empty() {
		proof.Header = record.RawHeader
		proof.CertificateHash = record.CertificateHash[:]
	}
	if r.proofs {
		proof.SignedHeader = record.Commit
	}
	return proof
}

// leaf asks for the tree only if the client wants paths, as it may have to be built.
func (r renderer) leaf(index int, item []byte, tree func() merkle.Tree) *pb.Leaf {
	leaf := &pb.Leaf{Index: uint32(index), Item: item}
	if r.proofs {
		var stack [32]unit.Hash
		path := tree().AppendPath(stack[:0], index)
		leaf.Path = make([]byte, 0, len(path)*len(unit.Hash{}))
		for i := range path {
			leaf.Path = append(leaf.Path, path[i][:]...)
		}
	}
	return leaf
}

// maxFillBytes is the encoding of a fill with large numbers.
const maxFillBytes = 96

// pathBytes bounds a leaf's path in a list of that length, with the leaf's other fields.
func (r renderer) pathBytes(length int) int {
	const fieldBytes = 16
	if !r.proofs {
		return fieldBytes
	}
	return fieldBytes + bits.Len(uint(length))*len(unit.Hash{})
}

// fillsBytes is about the size of what fills makes of so many of a block's.
func (r renderer) fillsBytes(record *archive.Record, count int) (bytes int) {
	if r.decoded {
		bytes += count * itemBytes
	}
	if r.leaves {
		bytes += count * (maxFillBytes + r.pathBytes(len(record.Fills)))
	}
	return bytes
}

// leavesFit reports whether those fills' proved leaves take at most so many bytes of a protobuf message. It keeps none of them.
func (r renderer) leavesFit(record *archive.Record, sequences []uint32, bytes int) bool {
	if r.fillsBytes(record, len(sequences)) <= bytes {
		return true
	}
	var hashes [32]unit.Hash
	tree, leaf, path := record.FillTree(), new(pb.Leaf), make([]byte, len(hashes)*len(unit.Hash{}))
	for _, sequence := range sequences {
		leaf.Index, leaf.Item = sequence, record.Fills[sequence].Append(leaf.Item[:0])
		leaf.Path = path[:len(tree.AppendPath(hashes[:0], int(sequence)))*len(unit.Hash{})]
		bytes -= protowire.SizeTag(1) + protowire.SizeBytes(proto.Size(leaf))
	}
	return bytes >= 0
}

// statementBytes is about the size of what statement makes.
func (r renderer) statementBytes(all archive.Listing, index int) int {
	return len(all.Item(index)) + r.pathBytes(all.Len())
}

func (r renderer) fills(record *archive.Record, sequences []uint32) (fills []*pb.Fill, leaves []*pb.Leaf) {
	for _, sequence := range sequences {
		f := &record.Fills[sequence]
		if r.decoded {
			charters := r.charters()
			market := &charters.Newest().Markets[f.Market]
			fills = append(fills, &pb.Fill{
				Height: uint64(record.Height), Sequence: sequence,
				Kind: f.Kind.String(), Market: market.Name, TakerSide: f.TakerSide.String(),
				Price: market.FormatPrice(f.Price), Size: market.FormatSize(f.Size),
				Maker: party(f.Kind, f.Maker, false), Taker: party(f.Kind, f.Taker, true),
				Cause: f.Kind.Cause(charters, f.Market, record.Height, f.Maker.Fee, f.Taker.Fee),
			})
		}
		if r.leaves {
			const usualBytes = 80
			leaves = append(leaves, r.leaf(int(sequence), f.Append(make([]byte, 0, usualBytes)), record.FillTree))
		}
	}
	return fills, leaves
}

func party(kind block.FillKind, p block.Party, taker bool) *pb.Party {
	fee, haircut := describeFee(kind, p.Fee, taker)
	return &pb.Party{Account: p.Account.String(), OrderId: uint64(p.Order), Fee: fee, Haircut: haircut}
}

// describeFee leaves the haircut empty in the kinds of fill that cannot have one.
func describeFee(kind block.FillKind, charged unit.Micros, taker bool) (fee, haircut string) {
	feePart, haircutPart := kind.SplitFee(charged, taker)
	if kind != block.Deleverage {
		return feePart.String(), ""
	}
	return feePart.String(), haircutPart.String()
}

func (r renderer) withdrawals(record *archive.Record, from, to int) (withdrawals []*pb.Withdrawal, leaves []*pb.Leaf) {
	for i := from; i < to; i++ {
		w := &record.Withdrawals[i]
		if r.decoded {
			withdrawals = append(withdrawals, &pb.Withdrawal{
				Height: uint64(record.Height), Number: w.Number, Account: w.Account.String(), Id: uint64(w.ID),
				Amount: w.Amount.String(), Destination: printable(w.Destination),
			})
		}
		if r.leaves {
			leaves = append(leaves, r.leaf(i, w.Append(nil), record.WithdrawalTree))
		}
	}
	return withdrawals, leaves
}

func (r renderer) statement(all archive.Listing, index int) *pb.Leaf {
	return r.leaf(index, bytes.Clone(all.Item(index)), all.Tree) // A page that waits must not hold the whole block.
}

func outcome(height unit.Height, sequence uint32, account string, o *block.Outcome) *pb.Outcome {
	return &pb.Outcome{
		Height: uint64(height), Sequence: sequence, Account: account, Id: uint64(o.ID),
		Status: o.Status.String(), Reason: o.Reason.String(), FilledLots: int64(o.Filled), ClientId: clientID(o.ClientID),
		Envelope: o.Envelope.String(),
	}
}

func (r renderer) depthChange(sequence uint32, l *block.Level) *pb.DepthChange {
	market := &r.charters().Newest().Markets[l.Market]
	return &pb.DepthChange{
		Sequence: sequence, Market: market.Name, Side: l.Side.String(),
		Price: market.FormatPrice(l.Price), Size: market.FormatSize(l.Size),
	}
}

func clientID(id unit.ClientID) string {
	if id == (unit.ClientID{}) {
		return ""
	}
	return hex.EncodeToString(id[:])
}

// printable makes a trader's bytes fit for a protobuf string. One that is not
// UTF-8 would fail the whole response, and so hide a block from everybody.
func printable(s string) string { return strings.ToValidUTF8(s, "\uFFFD") }
