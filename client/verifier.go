package client

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

var (
	// ErrBadProof is wrapped by every complaint about what a validator served:
	// it is lying, broken, or of another network.
	ErrBadProof = errors.New("bad_proof")
	// ErrFork means that two blocks at one height each have a good commit, so
	// a third or more of the validators have lied. Stop trading.
	ErrFork = errors.New("fork")
)

func badProof(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrBadProof, fmt.Sprintf(format, args...))
}

// rememberedHeights bounds a Verifier's memory of the commits it has checked.
const rememberedHeights = 1024

// Verifier checks proofs against a genesis, and the handovers that follow from it. It does no I/O,
// and is safe for concurrent use. Share one, and each commit is checked once.
type Verifier struct {
	genesis *genesis.Genesis
	chainID string
	history *handover.History
	founded unit.Time                        // the time of the genesis
	recent  [rememberedHeights]checkedCommit // by height, modulo their number
	lineage atomic.Pointer[handover.Lineage] // nil until an outlived block is traced

	timelines timelineWatch

	learning sync.Mutex // keeps the calls of save in order, and is held to replace the lineage
	save     func([]handover.Handover)
	saved    atomic.Int64 // how many handovers
}

type checkedCommit struct {
	sync.Mutex
	height unit.Height
	hash   []byte
}

// hashAt returns nil unless c is of that height.
func (c *checkedCommit) hashAt(height unit.Height) []byte {
	c.Lock()
	defer c.Unlock()
	if c.height != height {
		return nil
	}
	return c.hash
}

// NewVerifier trusts g, which must be valid.
func NewVerifier(g *genesis.Genesis) *Verifier {
	return &Verifier{genesis: g, chainID: g.ChainID, history: handover.Founding(g), founded: unit.TimeOf(g.Time)}
}

// Block is a block that over two thirds of the validators have committed.
type Block struct {
	Height unit.Height
	Time   unit.Time    // the cut's; for an empty block, which has none, CometBFT's
	Empty  bool         // it raised the height and did nothing else
	Header block.Header // zero if Empty
}

// Block checks a block's commit, and that its header is the one committed.
// A past block whose height IsOutlived, or with which the handovers disagree, needs a Trace first, and fails with ErrOutlived until then.
func (v *Verifier) Block(proof *halyardv1.BlockProof) (Block, error) {
	blocks, err := v.checkRun([]*halyardv1.BlockProof{proof})
	if err != nil {
		return Block{}, err
	}
	return blocks[0], nil
}

// checkRun checks one or more consecutive blocks. Only the last needs a commit: a header holds
// the hash of the one before, so the commit of a block is that of its ancestors too.
// It returns blocks with no other error than ErrFork, of which they are the evidence.
func (v *Verifier) checkRun(proofs []*halyardv1.BlockProof) ([]Block, error) {
	if err := v.RolledBack(); err != nil {
		return nil, err
	}
	blocks, headers := make([]Block, len(proofs)), make([]cmt.Header, len(proofs))
	hashes := make([][]byte, len(proofs))
	var header cmt.Header // in the end, the newest
	var signers *handover.Set
	var err error
	for i, proof := range proofs {
		header, err = handover.ParseHeader(v.chainID, proof.GetSignedHeader())
		if err != nil {
			return nil, badProof("signed header: %v", err)
		}
		blocks[i], err = blockOf(&header, proof)
		if err != nil {
			return nil, err
		}
		headers[i], hashes[i] = header, header.Hash()
		if err := v.checkHandoversStand(&header, proof.GetSignedHeader()); err != nil {
			return nil, err
		}
		if signers, err = v.signersOf(&header); err != nil {
			return nil, err
		}
		if i > 0 && (blocks[i].Height != blocks[i-1].Height+1 || !bytes.Equal(header.LastBlockID.Hash, hashes[i-1])) {
			return nil, badProof("block %d does not follow the block that came before it", blocks[i].Height)
		}
	}

	newest := len(proofs) - 1
	if signers == nil {
		if err := v.checkAncestry(&header, hashes[newest]); err != nil {
			return nil, err
		}
		return blocks, nil
	}
	err = v.admit(&header, hashes[newest], func() error {
		return signers.CheckCommit(v.chainID, proofs[newest].GetSignedHeader(), hashes[newest])
	})
	for i := 0; i < newest && err == nil; i++ {
		err = v.admit(&headers[i], hashes[i], func() error { return nil })
	}
	if err != nil && !errors.Is(err, ErrFork) {
		return nil, err
	}
	return blocks, err
}

// blockOf checks that a proof's Halyard header is the one inside CometBFT's header.
func blockOf(signed *cmt.Header, proof *halyardv1.BlockProof) (Block, error) {
	b := Block{Height: unit.Height(signed.Height), Time: unit.TimeOf(signed.Time), Empty: len(proof.Header) == 0}
	data := unit.Sum(nil)
	if !b.Empty {
		header, err := wire.Decode[block.Header](proof.Header)
		if err != nil || header.Height != b.Height {
			return Block{}, badProof("block %d: the header is malformed, or of another height", b.Height)
		}
		b.Header, b.Time = *header, header.Time
		headerHash := unit.Sum(proof.Header)
		txs := [block.TxCount][]byte{headerHash[:], header.Body[:], proof.CertificateHash}
		data = merkle.Build(len(txs), func(i int) unit.Hash { return merkle.Leaf(txs[i]) }).Root()
	}
	if !bytes.Equal(data[:], signed.DataHash) {
		return Block{}, badProof("block %d: the header is not the one that the validators signed", b.Height)
	}
	return b, nil
}

// admit remembers that the header with that hash was committed, if prove finds it so.
// A header that is already known needs no proof, and a second one for a height is a fork,
// unless retired keys could have made it: those must not be able to stop a Client.
func (v *Verifier) admit(header *cmt.Header, hash []byte, prove func() error) error {
	height := unit.Height(header.Height)
	parent := v.recent[(height-1)%rememberedHeights].hashAt(height - 1)
	known := &v.recent[height%rememberedHeights]
	known.Lock()
	defer known.Unlock()
	if known.height == height && bytes.Equal(known.hash, hash) {
		return nil
	}
	if err := prove(); err != nil {
		return badProof("block %d: %v", height, err)
	}
	// An opening block stands at a height that has been used before. The next header says what it gave up.
	if err := v.timelines.note(header, hash); err != nil || timeline.MayOpen(header) {
		return err
	}
	if named := header.LastBlockID.Hash; parent != nil && len(named) > 0 && !bytes.Equal(parent, named) && !v.IsOutlived(height-1) {
		return fmt.Errorf("%w: both %X and %X were committed at height %d", ErrFork, parent, named, height-1)
	}
	if known.height == height && !v.IsOutlived(height) {
		return fmt.Errorf("%w: both %X and %X were committed at height %d", ErrFork, known.hash, hash, height)
	}
	known.height = height
	known.hash = hash
	return nil
}

// Fill is a proved fill, and its place in the ledger.
type Fill struct {
	Cursor
	block.Fill
}

// Fill checks that leaf is one of b's fills.
func (b *Block) Fill(leaf *halyardv1.Leaf) (Fill, error) {
	fill, err := proved[block.Fill](b.Height, "fill", b.Header.Fills, leaf)
	return Fill{Cursor{b.Height, leaf.GetIndex()}, fill}, err
}

// Statement checks that leaf is one of b's statements.
func (b *Block) Statement(leaf *halyardv1.Leaf) (block.Statement, error) {
	return proved[block.Statement](b.Height, "statement", b.Header.Statements, leaf)
}

// Withdrawal is a proved withdrawal, and its place among its block's.
type Withdrawal struct {
	Cursor
	block.Withdrawal
}

// Withdrawal checks that leaf is one of b's withdrawals.
func (b *Block) Withdrawal(leaf *halyardv1.Leaf) (Withdrawal, error) {
	withdrawal, err := proved[block.Withdrawal](b.Height, "withdrawal", b.Header.Withdrawals, leaf)
	return Withdrawal{Cursor{b.Height, leaf.GetIndex()}, withdrawal}, err
}

func proved[T any, P wire.Item[T]](height unit.Height, what string, list block.List, leaf *halyardv1.Leaf) (none T, err error) {
	const size = len(unit.Hash{})
	var stack [32]unit.Hash // a list has fewer than 2^32 items
	path, rest := stack[:0], leaf.GetPath()
	for ; len(rest) >= size && len(path) < len(stack); rest = rest[size:] {
		path = append(path, unit.Hash(rest))
	}
	if len(rest) > 0 || !list.Holds(int(leaf.GetIndex()), leaf.GetItem(), path) {
		return none, badProof("block %d has no such %s at index %d", height, what, leaf.GetIndex())
	}
	item, err := wire.Decode[T, P](leaf.GetItem())
	if err != nil {
		return none, badProof("block %d: %s %d is %v", height, what, leaf.GetIndex(), err)
	}
	return *item, nil
}
