package client

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/merkle"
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

// Verifier checks proofs against a genesis and nothing else. It does no I/O,
// and is safe for concurrent use. Share one, and each commit is checked once.
type Verifier struct {
	chainID        string
	validators     *cmt.ValidatorSet
	validatorsHash []byte
	recent         [rememberedHeights]checkedCommit // by height, modulo their number
}

type checkedCommit struct {
	sync.Mutex
	height int64
	hash   []byte
}

// NewVerifier trusts g, which must be valid.
func NewVerifier(g *genesis.Genesis) *Verifier {
	members := make([]*cmt.Validator, len(g.Validators))
	for i, v := range g.Validators {
		members[i] = cmt.NewValidator(cmted25519.PubKey(v.Key[:]), v.Power)
	}
	set := cmt.NewValidatorSet(members)
	return &Verifier{chainID: g.ChainID, validators: set, validatorsHash: set.Hash()}
}

// Block is a block that over two thirds of the validators have committed.
type Block struct {
	Height unit.Height
	Time   unit.Time    // the cut's; for an empty block, which has none, CometBFT's
	Empty  bool         // it raised the height and did nothing else
	Header block.Header // zero if Empty
}

// Block checks a block's commit, and that its header is the one committed.
func (v *Verifier) Block(proof *halyardv1.BlockProof) (Block, error) {
	b, err := v.check(proof)
	if err != nil {
		return Block{}, err
	}
	return b, nil
}

// check is Block, except that it also returns the block that shows a fork.
func (v *Verifier) check(proof *halyardv1.BlockProof) (Block, error) {
	signed, err := v.parse(proof.GetSignedHeader())
	if err != nil {
		return Block{}, badProof("signed header: %v", err)
	}
	b, err := blockOf(signed.Header, proof)
	if err != nil {
		return Block{}, err
	}
	return b, v.checkCommit(signed)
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

func (v *Verifier) parse(encoded []byte) (*cmt.SignedHeader, error) {
	// Decoding can take forty times the size, so the size is checked first.
	if int64(len(encoded)) > cmt.MaxHeaderBytes+cmt.MaxCommitBytes(v.validators.Size()) {
		return nil, errors.New("it is too large for these validators")
	}
	var message cmtproto.SignedHeader
	if err := message.Unmarshal(encoded); err != nil {
		return nil, err
	}
	signed, err := cmt.SignedHeaderFromProto(&message)
	if err != nil {
		return nil, err
	}
	if err := signed.ValidateBasic(v.chainID); err != nil {
		return nil, err
	}
	if !bytes.Equal(signed.ValidatorsHash, v.validatorsHash) {
		return nil, errors.New("its validators are not those of this genesis")
	}
	return signed, nil
}

func (v *Verifier) checkCommit(signed *cmt.SignedHeader) error {
	id, known := signed.Commit.BlockID, &v.recent[signed.Height%rememberedHeights]
	known.Lock()
	defer known.Unlock()
	if known.height == signed.Height && bytes.Equal(known.hash, id.Hash) {
		return nil
	}
	if err := v.validators.VerifyCommitLight(v.chainID, id, signed.Height, signed.Commit); err != nil {
		return badProof("block %d: %v", signed.Height, err)
	}
	if known.height == signed.Height {
		return fmt.Errorf("%w: both %X and %X were committed at height %d", ErrFork, known.hash, []byte(id.Hash), signed.Height)
	}
	known.height, known.hash = signed.Height, id.Hash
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
