package play

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A toyChain commits real proofs of a toy market: every IOC fills against the last order
// that rested, and every cancel succeeds. One key signs its blocks.
type toyChain struct {
	t       *testing.T
	genesis *genesis.Genesis
	key     cmted25519.PrivKey
	halted  atomic.Bool

	mu      sync.Mutex
	taken   map[block.Party]envelope.Action // by account and ID
	pending []*envelope.Envelope
	maker   block.Party
	blocks  []toyBlock
}

type toyBlock struct {
	fills      []block.Fill
	statements []block.Statement
	proof      *halyardv1.BlockProof
}

func newToyChain(t *testing.T, seed int64, g genesis.Genesis) *toyChain {
	g.Validators = g.Validators[:1]
	c := &toyChain{t: t, genesis: &g, key: cmted25519.PrivKey(keyring.Validator(seed, 0)), taken: map[block.Party]envelope.Action{}}
	var running sync.WaitGroup
	running.Go(func() {
		for watch.Sleep(t.Context(), 50*time.Millisecond) == nil {
			if !c.halted.Load() {
				c.commit()
			}
		}
	})
	t.Cleanup(running.Wait)
	return c
}

func (c *toyChain) commit() {
	c.mu.Lock()
	defer c.mu.Unlock()
	var b toyBlock
	outcomes := map[unit.Address][]block.Outcome{}
	for _, e := range c.pending {
		for i, action := range e.Actions {
			party, outcome := block.Party{Account: e.Account, Order: e.ID(i)}, block.Outcome{ID: e.ID(i), Status: block.Done}
			if _, repeat := c.taken[party]; repeat {
				continue
			}
			switch c.taken[party] = action; {
			case action.Kind == envelope.Cancel:
				outcome = block.Outcome{ID: action.Target, Status: block.Cancelled}
			case action.Kind != envelope.Place:
			case action.Order.TimeInForce.Rests():
				outcome.Status, c.maker = block.Resting, party
			default:
				outcome.Status, b.fills = block.Filled, append(b.fills, block.Fill{Size: 1, Maker: c.maker, Taker: party})
			}
			outcomes[e.Account] = append(outcomes[e.Account], outcome)
		}
	}
	for _, a := range slices.SortedFunc(maps.Keys(outcomes), func(a, b unit.Address) int { return bytes.Compare(a[:], b[:]) }) {
		b.statements = append(b.statements, block.Statement{Account: a, Outcomes: outcomes[a]})
	}
	b.proof = c.prove(block.Header{
		Height: unit.Height(len(c.blocks) + 1), Time: now(), Body: unit.Sum(nil),
		Fills: block.ListOf(merkle.Of(b.fills)), Statements: block.ListOf(merkle.Of(b.statements)),
	})
	c.pending, c.blocks = nil, append(c.blocks, b)
}

func (c *toyChain) prove(h block.Header) *halyardv1.BlockProof {
	validator, nothing := cmt.NewValidator(c.key.PubKey(), 1), unit.Sum(nil)
	header := &cmt.Header{
		Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: c.genesis.ChainID, Height: int64(h.Height),
		DataHash: cmt.Txs{h.Append(nil), nil, nil}.Hash(), ProposerAddress: validator.Address,
		ValidatorsHash: cmt.NewValidatorSet([]*cmt.Validator{validator}).Hash(),
	}
	id := cmt.BlockID{Hash: header.Hash(), PartSetHeader: cmt.PartSetHeader{Total: 1, Hash: nothing[:]}}
	vote := &cmt.Vote{Type: cmtproto.PrecommitType, Height: header.Height, BlockID: id, ValidatorAddress: validator.Address}
	var signErr error
	vote.Signature, signErr = c.key.Sign(cmt.VoteSignBytes(c.genesis.ChainID, vote.ToProto()))
	commit := &cmt.Commit{Height: header.Height, BlockID: id, Signatures: []cmt.CommitSig{vote.CommitSig()}}
	signed, err := (&cmt.SignedHeader{Header: header, Commit: commit}).ToProto().Marshal()
	if err := errors.Join(signErr, err); err != nil {
		c.t.Error(err)
	}
	return &halyardv1.BlockProof{SignedHeader: signed, Header: h.Append(nil), CertificateHash: nothing[:]}
}

func (c *toyChain) block(height uint64) (toyBlock, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if height > uint64(len(c.blocks)) {
		return toyBlock{}, false
	}
	return c.blocks[height-1], true
}

// A toyValidator serves a toyChain, with the faults that a test switches on.
type toyValidator struct {
	halyardv1connect.UnimplementedExchangeHandler
	chain  *toyChain
	server *httptest.Server

	dropsOrders, silent, forges, forgesProofs, bookless, slow atomic.Bool
	overloadedFor                                             atomic.Int64 // so many more envelopes
	turnsAwayAfter                                            atomic.Int64 // if set, its next stream reads for so long, answers nothing and ends
	outcomesKeptFrom                                          atomic.Uint64
}

func newToyValidator(t *testing.T, chain *toyChain) *toyValidator {
	v := &toyValidator{chain: chain}
	_, handler := halyardv1connect.NewExchangeHandler(v)
	v.server = httptest.NewUnstartedServer(handler)
	v.server.Config.Protocols = new(http.Protocols)
	v.server.Config.Protocols.SetUnencryptedHTTP2(true)
	v.server.Start()
	t.Cleanup(v.server.Close)
	return v
}

func (v *toyValidator) crash() {
	v.server.Listener.Close()
	v.server.CloseClientConnections()
}

func (v *toyValidator) SubmitStream(_ context.Context, s *connect.BidiStream[halyardv1.SubmitRequest, halyardv1.SubmitResponse]) error {
	for {
		submission, err := s.Receive()
		if err != nil {
			return err
		}
		if wait := v.turnsAwayAfter.Swap(0); wait > 0 {
			time.Sleep(time.Duration(wait))
			return refuseStream(&halyardv1.Refusal{Code: "catching_up"})
		}
		answer := &halyardv1.SubmitResponse{Slow: v.slow.Load()}
		for _, raw := range submission.Envelopes {
			answer.Receipts = append(answer.Receipts, v.receive(raw))
		}
		if err := s.Send(answer); err != nil {
			return err
		}
	}
}

func (v *toyValidator) GetStatus(context.Context, *connect.Request[halyardv1.GetStatusRequest]) (*connect.Response[halyardv1.GetStatusResponse], error) {
	v.chain.mu.Lock()
	defer v.chain.mu.Unlock()
	return connect.NewResponse(&halyardv1.GetStatusResponse{HasBook: !v.silent.Load(), BookHeight: uint64(len(v.chain.blocks))}), nil
}

func (v *toyValidator) receive(raw []byte) *halyardv1.Receipt {
	refuse := func(code string) *halyardv1.Receipt {
		return &halyardv1.Receipt{Refusal: &halyardv1.Refusal{Code: code}}
	}
	e, err := envelope.Decode(raw)
	switch {
	case err != nil:
		return refuse("malformed")
	case !signature.Verify(e.Key, e.Message(v.chain.genesis.ChainID, e.Tree.Root()), e.Signature):
		return refuse("bad_signature")
	case v.overloadedFor.Add(-1) >= 0:
		return refuse("overloaded")
	case !v.dropsOrders.Load():
		v.chain.mu.Lock()
		defer v.chain.mu.Unlock()
		v.chain.pending = append(v.chain.pending, e)
	}
	return &halyardv1.Receipt{Received: true}
}

// follow calls send for each block from a height on.
func (v *toyValidator) follow(ctx context.Context, height uint64, send func(uint64, toyBlock) error) error {
	for ctx.Err() == nil {
		b, ok := v.chain.block(height)
		if !ok || v.silent.Load() {
			_ = watch.Sleep(ctx, 10*time.Millisecond)
			continue
		}
		if err := send(height, b); err != nil {
			return err
		}
		height++
	}
	return ctx.Err()
}

func leavesOf[T any, P wire.Item[T]](items []T, wanted func(T) bool) (leaves []*halyardv1.Leaf) {
	tree := merkle.Of[T, P](items)
	for i, item := range items {
		if wanted(item) {
			leaf := &halyardv1.Leaf{Index: uint32(i), Item: P(&item).Append(nil)}
			for _, sibling := range tree.AppendPath(nil, i) {
				leaf.Path = append(leaf.Path, sibling[:]...)
			}
			leaves = append(leaves, leaf)
		}
	}
	return leaves
}

const forgedSize = 999

func (v *toyValidator) StreamFills(ctx context.Context, r *connect.Request[halyardv1.FillsRequest], s *connect.ServerStream[halyardv1.FillsPage]) error {
	return v.follow(ctx, r.Msg.From.Height, func(height uint64, b toyBlock) error {
		fills := slices.Clone(b.fills)
		if len(fills) > 0 && v.forges.Load() {
			fills[0].Size = forgedSize
		}
		if v.forgesProofs.Load() {
			b.proof = &halyardv1.BlockProof{SignedHeader: []byte("forged")}
		}
		leaves := leavesOf(fills, func(f block.Fill) bool {
			return slices.Contains(r.Msg.Accounts, f.Maker.Account.String()) || slices.Contains(r.Msg.Accounts, f.Taker.Account.String())
		})
		half := len(leaves) / 2
		return errors.Join(
			s.Send(&halyardv1.FillsPage{Height: height, Next: &halyardv1.Cursor{Height: height}, Block: &halyardv1.Block{Proof: b.proof}, Leaves: leaves[:half]}),
			s.Send(&halyardv1.FillsPage{Height: height, Next: &halyardv1.Cursor{Height: height + 1}, Leaves: leaves[half:]}))
	})
}

func (v *toyValidator) StreamOutcomes(ctx context.Context, r *connect.Request[halyardv1.OutcomesRequest], s *connect.ServerStream[halyardv1.OutcomesPage]) error {
	return v.follow(ctx, r.Msg.From.Height, func(height uint64, b toyBlock) error {
		if from := v.outcomesKeptFrom.Load(); height < from {
			return refuseStream(&halyardv1.Refusal{Code: "not_kept", KeptFrom: from})
		}
		if v.bookless.Load() {
			return refuseStream(&halyardv1.Refusal{Code: "catching_up"})
		}
		leaves := leavesOf(b.statements, func(s block.Statement) bool { return slices.Contains(r.Msg.Accounts, s.Account.String()) })
		return s.Send(&halyardv1.OutcomesPage{Height: height, Next: &halyardv1.Cursor{Height: height + 1}, Block: &halyardv1.Block{Proof: b.proof}, Leaves: leaves})
	})
}

func refuseStream(refused *halyardv1.Refusal) error {
	failure := connect.NewError(connect.CodeUnavailable, errors.New(refused.Code))
	detail, err := connect.NewErrorDetail(refused)
	failure.AddDetail(detail)
	return errors.Join(failure, err)
}
