package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/coder/websocket"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func testKey(name string) ed25519.PrivateKey {
	seed := unit.Sum([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

var (
	traderKey = testKey("trader")
	trader    = signature.KeyOf(traderKey).Address()
	// Strangers whose addresses sort on either side of the trader's.
	lowest, low, high, highest = unit.Address{0, 1}, unit.Address{0, 2}, unit.Address{255, 1}, unit.Address{255, 2}
)

// contents is what a test says that a block did.
type contents struct {
	empty, reset bool
	ahead        time.Duration // of the clock
	fills        []block.Fill
	statements   []block.Statement // sorted by account
	withdrawals  []block.Withdrawal
}

type committed struct {
	contents
	signed *cmt.SignedHeader
	proof  *pb.BlockProof

	handover *handover.Handover // if it is the last of its validators
}

// chain commits whatever blocks a test asks for, with real signatures.
type chain struct {
	genesis *genesis.Genesis
	keys    map[string]ed25519.PrivateKey // by CometBFT address
	set     *cmt.ValidatorSet

	mu     sync.Mutex
	blocks []*committed
	grown  chan struct{}
}

// newChain has a validator of each power, keyed by the founders' name.
func newChain(id, founders string, powers ...int64) *chain {
	c := &chain{keys: map[string]ed25519.PrivateKey{}, grown: make(chan struct{}), genesis: &genesis.Genesis{
		ChainID: id, Time: time.Now(), Rules: genesis.DefaultRules(),
		Markets: []genesis.Market{genesis.NewMarket("BTC", unit.USD, 10, 65_000*unit.USD)},
	}}
	var members []*cmt.Validator
	for i, power := range powers {
		key := testKey(fmt.Sprint(founders, i))
		public := signature.KeyOf(key)
		members = append(members, cmt.NewValidator(cmted25519.PubKey(public[:]), power))
		c.keys[string(members[i].Address)] = key
		c.genesis.Validators = append(c.genesis.Validators, genesis.Validator{Key: public, Power: power})
	}
	c.set = cmt.NewValidatorSet(members)
	return c
}

// ordinaryChain has four equal validators, and one block.
func ordinaryChain() *chain {
	c := newChain("test", "validator", 1, 1, 1, 1)
	c.commit(contents{})
	return c
}

func (c *chain) commit(in contents) *committed {
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.build(unit.Height(len(c.blocks)+1), in)
	c.blocks = append(c.blocks, b)
	close(c.grown)
	c.grown = make(chan struct{})
	return b
}

func (c *chain) build(height unit.Height, in contents) *committed {
	b, now := &committed{contents: in, proof: new(pb.BlockProof)}, time.Now().Add(in.ahead)
	var txs cmt.Txs
	if !in.empty {
		for i := 1; i < len(in.statements); i++ {
			in.statements[i].First = in.statements[i-1].First + uint32(len(in.statements[i-1].Outcomes))
		}
		made := block.Block{Header: block.Header{
			Height: height, Time: unit.TimeOf(now), Reset: in.reset, Body: unit.Sum(new(block.Body).Append(nil)),
			Fills: block.ListOf(merkle.Of(in.fills)), Statements: block.ListOf(merkle.Of(in.statements)), Withdrawals: block.ListOf(merkle.Of(in.withdrawals)),
		}}
		txs = cmt.ToTxs(made.Txs())
		b.proof.Header, b.proof.CertificateHash = txs[0], txs[2].Hash()
	}
	header := &cmt.Header{
		Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: c.genesis.ChainID, Height: int64(height), Time: now,
		DataHash: txs.Hash(), ValidatorsHash: c.set.Hash(), ProposerAddress: c.set.Validators[0].Address,
	}
	if parent := int(height) - 2; parent >= 0 && parent < len(c.blocks) {
		header.LastBlockID = c.blocks[parent].signed.Commit.BlockID
	}
	b.signed = &cmt.SignedHeader{Header: header, Commit: c.sign(header, c.genesis.ChainID)}
	b.proof.SignedHeader = encode(b.signed)
	return b
}

// sign has every validator precommit a header.
func (c *chain) sign(header *cmt.Header, chainID string) *cmt.Commit {
	commit := &cmt.Commit{Height: header.Height, BlockID: cmt.BlockID{Hash: header.Hash(), PartSetHeader: cmt.PartSetHeader{Total: 1, Hash: make([]byte, 32)}}}
	for i, v := range c.set.Validators {
		commit.Signatures = append(commit.Signatures, cmt.CommitSig{BlockIDFlag: cmt.BlockIDFlagCommit, ValidatorAddress: v.Address, Timestamp: header.Time})
		commit.Signatures[i].Signature = ed25519.Sign(c.keys[string(v.Address)], commit.VoteSignBytes(chainID, int32(i)))
	}
	return commit
}

func encode(signed *cmt.SignedHeader) []byte {
	encoded, err := signed.ToProto().Marshal()
	if err != nil {
		panic(err)
	}
	return encoded
}

// await gives the block at a height, or for 0 the newest, once there is one.
func (c *chain) await(ctx context.Context, height uint64) (*committed, error) {
	for {
		c.mu.Lock()
		blocks, grown := c.blocks, c.grown
		c.mu.Unlock()
		if height == 0 {
			height = uint64(len(blocks))
		}
		if height <= uint64(len(blocks)) {
			return blocks[height-1], nil
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func leafOf[T any, P interface {
	*T
	Append([]byte) []byte
}](items []T, i int) *pb.Leaf {
	leaf := &pb.Leaf{Index: uint32(i), Item: P(&items[i]).Append(nil)}
	for _, sibling := range merkle.Of[T, P](items).AppendPath(nil, i) {
		leaf.Path = append(leaf.Path, sibling[:]...)
	}
	return leaf
}

// showing is what a validator is about to send of one height.
type showing struct {
	height uint64
	proof  *pb.BlockProof
	leaves []*pb.Leaf
}

// validator serves a chain, honestly unless its hooks say otherwise.
type validator struct {
	halyardv1connect.UnimplementedExchangeHandler
	chain  *chain
	tamper func(context.Context, *showing) error // before each height of a stream, block or list
	judge  func(*envelope.Envelope) refusal.Code
	// keptFrom is the first height whose header it gives.
	keptFrom uint64
	isSlow   bool
	// status, if set, answers calls for it.
	status func() *pb.GetStatusResponse

	ancestry       ancestry
	beforeAncestry func() error

	// A session sends blocks in runs of this many, or else singly. It shows each update to tamperUpdate.
	run          int
	tamperUpdate func(*pb.SessionUpdate)
	// A session ends before the block at this height, as one with too many of the account's fills.
	largeBlock uint64
	// Unless this is nil, a session heeds tags, and answers a request with a cancel only once it is closed.
	cancelsAssured chan struct{}

	calls    atomic.Int64 // sessions are not counted
	sessions atomic.Int64
	sockets  sync.Map // of sessions, as keys
	received chan *envelope.Envelope
	server   *httptest.Server
}

func (v *validator) start(t *testing.T) *validator {
	v.received = make(chan *envelope.Envelope, 1024)
	_, handler := halyardv1connect.NewExchangeHandler(v)
	routes := http.NewServeMux()
	routes.HandleFunc("/session", v.session)
	routes.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		v.calls.Add(1)
		handler.ServeHTTP(w, r)
	})
	v.server = httptest.NewUnstartedServer(routes)
	v.server.Config.Protocols = new(http.Protocols)
	v.server.Config.Protocols.SetUnencryptedHTTP2(true)
	v.server.Config.Protocols.SetHTTP1(true)
	v.server.Start()
	t.Cleanup(v.stop)
	return v
}

func (v *validator) stop() {
	_ = v.server.Config.Close()
	for socket := range v.sockets.Range {
		_ = socket.(*websocket.Conn).CloseNow()
	}
}

func (v *validator) session(w http.ResponseWriter, r *http.Request) {
	socket, err := websocket.Accept(w, r, nil)
	if err != nil {
		return
	}
	defer socket.CloseNow()
	socket.SetReadLimit(-1)
	v.sockets.Store(socket, true)
	v.sessions.Add(1)
	ctx, end := context.WithCancel(r.Context())
	defer end()
	send := func(update *pb.SessionUpdate) {
		data, _ := proto.Marshal(update)
		_ = socket.Write(ctx, websocket.MessageBinary, data)
	}
	go func() {
		defer end()
		for {
			request := new(pb.SubmitRequest)
			_, data, err := socket.Read(ctx)
			if err != nil || proto.Unmarshal(data, request) != nil {
				return
			}
			response, _ := v.Submit(ctx, connect.NewRequest(request))
			update := &pb.SessionUpdate{Receipts: []*pb.SubmitResponse{response.Msg}}
			if v.cancelsAssured != nil {
				response.Msg.Tag = request.Tag
			}
			hasCancel := func(raw []byte) bool { return must(envelope.Decode(raw)).HasCancel() }
			if v.cancelsAssured == nil || !slices.ContainsFunc(request.Envelopes, hasCancel) {
				send(update)
				continue
			}
			go func() {
				select {
				case <-v.cancelsAssured:
					send(update)
				case <-ctx.Done():
				}
			}()
		}
	}()

	height, _ := strconv.ParseUint(r.FormValue("from"), 10, 64)
	for {
		if height == v.largeBlock && r.FormValue("max_fills") != "" {
			send(&pb.SessionUpdate{End: &pb.Refusal{Code: "too_large", KeptFrom: height + 1}})
			return
		}
		update, err := v.update(ctx, height, r.FormValue("account"))
		if gap, ok := errors.AsType[*NotKeptError](refusalIn(err)); ok {
			send(&pb.SessionUpdate{End: &pb.Refusal{Code: "not_kept", KeptFrom: uint64(gap.KeptFrom)}})
		}
		if err != nil {
			return
		}
		height += uint64(len(update.Blocks))
		if v.tamperUpdate != nil {
			v.tamperUpdate(update)
		}
		send(update)
	}
}

// update waits for a session's next run of blocks.
func (v *validator) update(ctx context.Context, from uint64, account string) (*pb.SessionUpdate, error) {
	update := new(pb.SessionUpdate)
	last := from + uint64(max(v.run, 1)) - 1
	for height := from; height <= last; height++ {
		s, err := v.show(ctx, height, allStatements)
		if err != nil {
			return nil, err
		}
		b, _ := v.chain.await(ctx, height)
		if height < last {
			s.proof.SignedHeader = encode(&cmt.SignedHeader{Header: b.signed.Header})
		}
		update.Blocks = append(update.Blocks, &pb.SessionBlock{Proof: s.proof, Fills: fillsOf([]string{account})(b)})
		update.Statements = append(update.Statements, &pb.SessionStatement{Leaves: s.leaves})
	}
	return update, nil
}

func allStatements(b *committed) (leaves []*pb.Leaf) {
	for i := range b.statements {
		leaves = append(leaves, leafOf(b.statements, i))
	}
	return leaves
}

func (v *validator) show(ctx context.Context, height uint64, leaves func(*committed) []*pb.Leaf) (*showing, error) {
	b, err := v.chain.await(ctx, height)
	if err != nil {
		return nil, err
	}
	proof := &pb.BlockProof{SignedHeader: b.proof.SignedHeader, Header: b.proof.Header, CertificateHash: b.proof.CertificateHash}
	s := &showing{uint64(b.signed.Height), proof, leaves(b)}
	if v.tamper != nil {
		err = v.tamper(ctx, s)
	}
	return s, err
}

// stream sends each leaf in a page of its own, and then a page to end the height.
func (v *validator) stream(ctx context.Context, from *pb.Cursor, leaves func(*committed) []*pb.Leaf, send func(*pb.Block, []*pb.Leaf, *pb.Cursor) error) error {
	for height := from.GetHeight(); ; height++ {
		s, err := v.show(ctx, height, leaves)
		if err != nil {
			return err
		}
		first := &pb.Block{Proof: s.proof}
		for _, leaf := range s.leaves {
			if err := send(first, []*pb.Leaf{leaf}, &pb.Cursor{Height: s.height, Sequence: leaf.Index + 1}); err != nil {
				return err
			}
			first = nil
		}
		if err := send(first, nil, &pb.Cursor{Height: s.height + 1}); err != nil {
			return err
		}
	}
}

func fillsOf(accounts []string) func(*committed) []*pb.Leaf {
	return func(b *committed) (leaves []*pb.Leaf) {
		for i, f := range b.fills {
			if len(accounts) == 0 || slices.Contains(accounts, f.Maker.Account.String()) || slices.Contains(accounts, f.Taker.Account.String()) {
				leaves = append(leaves, leafOf(b.fills, i))
			}
		}
		return leaves
	}
}

func (v *validator) StreamFills(ctx context.Context, r *connect.Request[pb.FillsRequest], stream *connect.ServerStream[pb.FillsPage]) error {
	return v.stream(ctx, r.Msg.From, fillsOf(r.Msg.Accounts), func(b *pb.Block, leaves []*pb.Leaf, next *pb.Cursor) error {
		return stream.Send(&pb.FillsPage{Block: b, Leaves: leaves, Next: next})
	})
}

// StreamOutcomes shows every statement, which is more than a client needs.
func (v *validator) StreamOutcomes(ctx context.Context, r *connect.Request[pb.OutcomesRequest], stream *connect.ServerStream[pb.OutcomesPage]) error {
	return v.stream(ctx, r.Msg.From, allStatements, func(b *pb.Block, leaves []*pb.Leaf, next *pb.Cursor) error {
		return stream.Send(&pb.OutcomesPage{Block: b, Leaves: leaves, Next: next})
	})
}

// ListFills lists one height at a time.
func (v *validator) ListFills(ctx context.Context, r *connect.Request[pb.FillsRequest]) (*connect.Response[pb.ListFillsResponse], error) {
	s, err := v.show(ctx, r.Msg.From.Height, fillsOf(r.Msg.Accounts))
	if err != nil {
		return nil, err
	}
	page := &pb.FillsPage{Height: s.height, Block: &pb.Block{Proof: s.proof}, Leaves: s.leaves}
	return connect.NewResponse(&pb.ListFillsResponse{Pages: []*pb.FillsPage{page}, Next: &pb.Cursor{Height: s.height + 1}, More: true}), nil
}

func (v *validator) GetBlock(ctx context.Context, r *connect.Request[pb.GetBlockRequest]) (*connect.Response[pb.GetBlockResponse], error) {
	if r.Msg.Height != 0 && r.Msg.Height < v.keptFrom {
		return nil, notKept(v.keptFrom)
	}
	b, err := v.chain.await(ctx, r.Msg.Height)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&pb.GetBlockResponse{Block: &pb.Block{Proof: b.proof}}), nil
}

func (v *validator) GetStatus(ctx context.Context, r *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	if v.status == nil {
		return v.UnimplementedExchangeHandler.GetStatus(ctx, r)
	}
	return connect.NewResponse(v.status()), nil
}

// GetWithdrawal gives the newest block's first, whichever is asked for.
func (v *validator) GetWithdrawal(ctx context.Context, _ *connect.Request[pb.GetWithdrawalRequest]) (*connect.Response[pb.GetWithdrawalResponse], error) {
	s, err := v.show(ctx, 0, func(b *committed) []*pb.Leaf { return []*pb.Leaf{leafOf(b.withdrawals, 0)} })
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&pb.GetWithdrawalResponse{Block: &pb.Block{Proof: s.proof}, Leaf: s.leaves[0]}), nil
}

func (v *validator) Submit(_ context.Context, r *connect.Request[pb.SubmitRequest]) (*connect.Response[pb.SubmitResponse], error) {
	response := &pb.SubmitResponse{Slow: v.isSlow}
	for _, raw := range r.Msg.Envelopes {
		e, err := envelope.Decode(raw)
		code := refusal.CodeOf(err)
		if err == nil && v.judge != nil {
			code = v.judge(e)
		}
		if code == refusal.None {
			v.received <- e
		}
		response.Receipts = append(response.Receipts, &pb.Receipt{Received: code == refusal.None, Refusal: &pb.Refusal{Code: code.String()}})
	}
	return connect.NewResponse(response), nil
}

func (v *validator) SubmitStream(ctx context.Context, stream *connect.BidiStream[pb.SubmitRequest, pb.SubmitResponse]) error {
	for {
		request, err := stream.Receive()
		if err != nil {
			return nil
		}
		response, _ := v.Submit(ctx, connect.NewRequest(request))
		if err := stream.Send(response.Msg); err != nil {
			return err
		}
	}
}

func notKept(keptFrom uint64) error {
	err := connect.NewError(connect.CodeNotFound, nil)
	detail, _ := connect.NewErrorDetail(&pb.Refusal{Code: "not_kept", KeptFrom: keptFrom})
	err.AddDetail(detail)
	return err
}

// deadline is far enough off that only a hang reaches it.
func deadline(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// Tests of silence and lag are quick with hasty; the rest must pass with no timeout at all.
const hasty, patient = 100 * time.Millisecond, time.Hour

func connectTo(t *testing.T, patience time.Duration, validators ...*validator) *Client {
	t.Helper()
	config := Config{Genesis: validators[0].chain.genesis, Key: traderKey, Patience: patience}
	for _, v := range validators {
		config.Endpoints = append(config.Endpoints, v.start(t).server.URL)
	}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func trade(maker, taker unit.Address, size unit.Lots) block.Fill {
	return block.Fill{Price: 65_000, Size: size, Maker: block.Party{Account: maker, Order: 1}, Taker: block.Party{Account: taker, Order: 2}}
}

// among is the trader's statement, with strangers' on both sides.
func among(outcomes ...block.Outcome) []block.Statement {
	other := []block.Outcome{{ID: 1, Status: block.Done}}
	all := []block.Statement{{Account: lowest, Outcomes: other}, {Account: low, Outcomes: other}, {Account: high, Outcomes: other}, {Account: highest, Outcomes: other}}
	if len(outcomes) == 0 {
		return all
	}
	return slices.Insert(all, 2, block.Statement{Account: trader, Outcomes: outcomes})
}
