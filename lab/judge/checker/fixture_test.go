package checker

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// The good record comes from the validator's own matcher and ledger, so that the checker
// is held against the real thing. Only these tests may import them.

const (
	validators = 4
	interval   = 5 * unit.Second
	file       = `scale = 0.002
network = { validators = 4 }
phase = [{ duration_s = 40 }]
event = [{ kind = "mass_cancel", at_s = 10 }]`
)

// A story is a run before anything is signed or written. Changing it is what a bug in
// every validator would do.
type story struct {
	t        *testing.T
	workload *workload.Workload
	genesis  *genesis.Genesis
	keys     map[string]ed25519.PrivateKey
	state    *ledger.State
	matcher  *match.Matcher

	ids     map[string]unit.ID // of actions, by label
	sent    []*envelope.Envelope
	read    int             // how many of them the blocks have read
	blocks  []*match.Result // by height, less 1; nil if empty
	network record.Network
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func (s *story) address(name string) unit.Address { return signature.KeyOf(s.keys[name]).Address() }

func (s *story) time(h int) unit.Time { return unit.TimeOf(s.genesis.Time) + unit.Time(h)*interval }

func (s *story) at(h int) *match.Result { return s.blocks[h-1] }

func newStory(t *testing.T, changes ...func(*genesis.Genesis)) *story {
	s := blankStory(t, changes...)
	s.play()
	return s
}

// blankStory has a genesis and no blocks.
func blankStory(t *testing.T, changes ...func(*genesis.Genesis)) *story {
	path := filepath.Join(t.TempDir(), "workload.toml")
	check(os.WriteFile(path, []byte(file), 0o644))
	s := &story{
		t: t, workload: must(workload.Load(path, workload.Overrides{})), genesis: testkit.Genesis(validators, 1),
		keys: map[string]ed25519.PrivateKey{}, ids: map[string]unit.ID{},
	}
	for _, name := range []string{"ana", "ben", "cy", "dee", "eve", "fay"} {
		s.keys[name] = testkit.Key(name)
	}
	s.keys["ana"] = keyring.Account(s.workload.Seed, len(s.workload.Population)) // the mass cancel's maker
	g := s.genesis
	g.Rules.FundingInterval, g.Rules.ImpactValue = interval, 100*unit.USD
	g.Accounts = []genesis.Account{
		{Address: s.address("cy"), Collateral: 5000 * unit.USD},
		{Address: s.address("eve"), Collateral: 600 * unit.USD, Positions: []genesis.Position{{Size: 1000}}},
		{Address: s.address("fay"), Collateral: 9000 * unit.USD, Positions: []genesis.Position{{Size: -1000}}},
	}
	for _, name := range []string{"ana", "ben", "dee"} {
		g.Accounts = append(g.Accounts, genesis.Account{Address: s.address(name), Collateral: 100_000 * unit.USD})
	}
	for _, change := range changes {
		change(g)
	}
	s.state, s.matcher = ledger.New(g), match.New(g)
	s.network.Restarts = []record.Restart{{Validator: 1, Before: 2 * time.Second, After: 6 * time.Second}}
	return s
}

func (s *story) play() {
	s.place("ana", "a1", envelope.Order{Side: unit.Sell, Size: 100, Price: 100_100})
	s.place("ana", "a2", envelope.Order{Side: unit.Sell, Size: 100, Price: 100_200})
	s.place("ana", "a3", envelope.Order{Side: unit.Sell, Size: 100, Price: 100_300, Expiry: 2})
	s.place("ana", "a4", envelope.Order{Side: unit.Sell, Size: 100, Price: 100_400})
	s.place("dee", "d1", envelope.Order{Side: unit.Buy, Size: 600, Price: 95_900})
	s.commit(100_200) // 1: a1 beats the index here and in 2, so 3 pays funding

	s.place("ben", "b1", envelope.Order{Side: unit.Sell, Size: 100, Price: 100_100})
	s.send("ben", "deposit", testkit.Deposit(1, s.address("ben"), 50*unit.USD))
	s.send("cy", "withdraw", envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: 1000 * unit.USD}})
	s.commit(101_000) // 2

	s.send("ana", "cancel a2", envelope.Action{Kind: envelope.Cancel, Target: s.ids["a2"]})
	s.place("cy", "c1", envelope.Order{Side: unit.Buy, Size: 150, Price: 100_200, TimeInForce: envelope.IOC})
	s.commit(100_000) // 3: c1 takes a1 and half of b1, and a2 is cancelled. a3 expired at the end of 2

	s.blocks = append(s.blocks, nil) // 4

	s.send("ana", "cancel a1", envelope.Action{Kind: envelope.Cancel, Target: s.ids["a1"]})
	s.send("ana", "cancel a4", envelope.Action{Kind: envelope.Cancel, Target: s.ids["a4"]})
	s.commit(96_000) // 5: eve is liquidated into d1
	s.send("dee", "cancel d1", envelope.Action{Kind: envelope.Cancel, Target: s.ids["d1"]})
	s.place("cy", "c2", envelope.Order{Side: unit.Buy, Size: 100_000, Price: 90_000})
	s.commit(96_000) // 6: c2 lacks the margin
	s.commit(70_000) // 7: eve is deleveraged

	reset := s.state.Reset(8)
	s.state, s.blocks = reset.State, append(s.blocks, &match.Result{Result: reset})
}

func (s *story) place(name, label string, o envelope.Order) {
	o.Expiry = cmp.Or(o.Expiry, 100)
	s.send(name, label, testkit.Place(o))
}

func (s *story) nextID() unit.ID { return unit.ID(s.time(len(s.blocks))) + unit.ID(len(s.sent)+1) }

func (s *story) send(name, label string, action envelope.Action) {
	s.ids[label] = s.nextID()
	s.sent = append(s.sent, testkit.Sign(s.keys[name], s.ids[label], action))
}

func (s *story) commit(index unit.Ticks) {
	h := len(s.blocks) + 1
	result := s.matcher.Run(s.state, match.Input{
		Height: unit.Height(h), Time: s.time(h), Cut: s.state.Cut(),
		Reports: testkit.Reports(s.genesis, s.time(h), index), Envelopes: s.sent[s.read:],
	})
	s.matcher.Commit()
	s.state, s.read, s.blocks = result.State, len(s.sent), append(s.blocks, result)
}

// outcome finds the last of an action's in a block.
func (s *story) outcome(h int, label string) (found *block.Outcome) {
	for _, statement := range s.at(h).Statements {
		for i := range statement.Outcomes {
			if statement.Outcomes[i].ID == s.ids[label] {
				found = &statement.Outcomes[i]
			}
		}
	}
	return found
}

// excerpt proves an action that was sent.
func (s *story) excerpt(label string) envelope.Excerpt {
	return s.sent[slices.IndexFunc(s.sent, func(e *envelope.Envelope) bool { return e.Nonce == s.ids[label] })].Excerpt(0)
}

// trade adds a fill of one lot to a block.
func (s *story) trade(h int, maker, taker string) {
	b, m, t := s.at(h), s.excerpt(maker), s.excerpt(taker)
	b.Fills = slices.Insert(b.Fills, 0, block.Fill{
		TakerSide: t.Action.Order.Side, Price: m.Action.Order.Price, Size: 1,
		Maker: block.Party{Account: m.Account, Order: m.ID()}, Taker: block.Party{Account: t.Account, Order: t.ID()},
	})
	n := uint32(len(b.Body.Orders))
	b.Body.Orders = append(b.Body.Orders, m, t)
	b.Body.Matches = slices.Insert(b.Body.Matches, 0, block.Match{Size: 1, Maker: n, Taker: n + 1})
}

// A telling is a story signed, served and delivered. Changing it is what one faulty
// validator, or a fork, would do.
type telling struct {
	*story
	dir      string
	served   [validators]record.Served
	log      []record.Entry
	samples  []record.Sample
	accounts []*halyardv1.GetAccountResponse
	markets  *halyardv1.GetMarketsResponse
}

func (s *story) tell() *telling {
	r := &telling{story: s, dir: s.t.TempDir()}
	check(record.ClearNetwork(r.dir))
	if slices.ContainsFunc(s.blocks, func(b *match.Result) bool { return b != nil && b.Header.Reset }) {
		// This is the cause of the story's reset. It takes no time, so it excuses no stall.
		lost := record.Fault{Kind: workload.LostBook, Validators: []int{3}, Began: s.time(8), Ended: s.time(8)}
		s.network.Faults = append(s.network.Faults, lost)
	}
	for i, e := range s.sent {
		number := slices.IndexFunc(s.genesis.Accounts, func(a genesis.Account) bool { return a.Address == e.Account })
		sent := &record.Sent{Request: uint64(i), Account: uint32(number + 1), Address: e.Account, Nonce: e.Nonce, Actions: slices.Clone(e.Actions)}
		if sent.Wallet = e.Request != nil; sent.Wallet {
			sent.ExpiresAfter, sent.Actions[0].Order.Expiry = unit.Time(e.Request.ExpiresAfter)*unit.Millisecond, 0
		}
		if e.Signer != e.Account {
			sent.Key = 1
		}
		r.log = append(r.log, sent)
	}
	for h := 1; h <= len(s.blocks); h++ {
		for v := range r.served {
			r.served[v] = record.Served{Validator: v, Final: unit.Height(h), BookHash: "book", Blocks: r.served[v].Blocks}
			r.served[v].Blocks = append(r.served[v].Blocks, r.serve(h, s.at(h), 0, validators))
		}
		r.deliver(h)
	}
	r.describeLedger()
	return r
}

func (r *telling) list(items [][]byte) record.Ref {
	var list []record.Item
	for i, item := range items {
		list = append(list, record.Item{Index: uint32(i), Bytes: item})
	}
	return must(record.WriteList(r.dir, list))
}

func encodeAll[T any, P wire.Item[T]](items []T) (encoded [][]byte) {
	for i := range items {
		encoded = append(encoded, P(&items[i]).Append(nil))
	}
	return encoded
}

// serve seals b as the block at a height, committed in a round by the first few validators.
func (r *telling) serve(height int, b *match.Result, round int32, signers int) record.ServedBlock {
	summary, none := &halyardv1.Block{Height: uint64(height), Empty: true, Proof: new(halyardv1.BlockProof)}, r.list(nil)
	served := record.ServedBlock{Block: summary, Txs: none, Fills: none, Withdrawals: none, Statements: none}
	var txs [][]byte
	if b != nil {
		h := &b.Header
		h.Body, h.Fills = unit.Sum(b.Body.Append(nil)), block.ListOf(merkle.Of(b.Fills))
		h.Withdrawals, h.Statements = block.ListOf(merkle.Of(b.Withdrawals)), block.ListOf(merkle.Of(b.Statements))
		txs = testkit.Certify(r.genesis, *h, b.Body).Txs()
		certificate := unit.Sum(txs[2])
		served = record.ServedBlock{
			Block: &halyardv1.Block{
				Height: uint64(height), Time: int64(h.Time), BookReset: h.Reset, LedgerRoot: h.Ledger.String(),
				Fills: h.Fills.Count, Withdrawals: h.Withdrawals.Count, Statements: h.Statements.Count,
				BookOrders: h.Book.Orders, BookDigest: h.Book.Digest,
				Proof: &halyardv1.BlockProof{Header: txs[0], CertificateHash: certificate[:]},
			},
			Txs: r.list(txs), Fills: r.list(encodeAll(b.Fills)),
			Withdrawals: r.list(encodeAll(b.Withdrawals)), Statements: r.list(encodeAll(b.Statements)),
		}
	}
	served.Block.Proof.SignedHeader = r.sign(height, txs, round, signers)
	return served
}

func (r *telling) sign(height int, txs [][]byte, round int32, signers int) []byte {
	set := newSeating(r.genesis).set
	header := &cmt.Header{
		Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: r.genesis.ChainID, Height: int64(height),
		DataHash: cmt.ToTxs(txs).Hash(), ValidatorsHash: set.Hash(), ProposerAddress: set.Validators[0].Address,
	}
	if height > 1 {
		var parent cmtproto.SignedHeader
		check(parent.Unmarshal(r.served[0].Blocks[height-2].Block.Proof.SignedHeader))
		header.LastBlockID = *must(cmt.BlockIDFromProto(&parent.Commit.BlockID))
	}
	id := cmt.BlockID{Hash: header.Hash(), PartSetHeader: cmt.PartSetHeader{Total: 1, Hash: header.Hash()}}
	commit := &cmt.Commit{Height: int64(height), Round: round, BlockID: id, Signatures: make([]cmt.CommitSig, validators)}
	for i, member := range set.Validators {
		v, _ := r.genesis.Validators.Find(unit.Key(member.PubKey.Bytes()))
		if commit.Signatures[i] = cmt.NewCommitSigAbsent(); int(v) < signers {
			commit.Signatures[i] = cmt.CommitSig{BlockIDFlag: cmt.BlockIDFlagCommit, ValidatorAddress: member.Address, Timestamp: testkit.Start}
			commit.Signatures[i].Signature = ed25519.Sign(testkit.ValidatorKey(int(v)), commit.VoteSignBytes(header.ChainID, int32(i)))
		}
	}
	return must((&cmt.SignedHeader{Header: header, Commit: commit}).ToProto().Marshal())
}

// deliver has clients and the lab see block h.
func (r *telling) deliver(h int) {
	height := unit.Height(h)
	r.log = append(r.log, r.commitEntry(r.served[0].Blocks[h-1]))
	if b := r.at(h); b != nil {
		fills := &record.Delivery{Height: height}
		for i, f := range b.Fills {
			fills.Fills = append(fills.Fills, record.HeldFill{Fill: f, Sequence: uint32(i), ByMaker: true, ByTaker: true})
		}
		r.log = append(r.log, fills, &record.Delivery{Height: height, Statements: b.Statements})
		r.samples = append(r.samples, record.Sample{
			Up: true, HasBook: true, BookHeight: height, Resting: b.Header.Book.Orders, BookDigest: b.Header.Book.Digest,
		})
	}
}

func (r *telling) commitEntry(b record.ServedBlock) *record.Commit {
	return &record.Commit{At: r.time(int(b.Block.Height)), Height: unit.Height(b.Block.Height), Proof: must(proto.Marshal(b.Block.Proof))}
}

// delivery finds that of a block's fills, or of its statements.
func (r *telling) delivery(h unit.Height, fills bool) *record.Delivery {
	for _, e := range r.log {
		if d, ok := e.(*record.Delivery); ok && d.Height == h && (len(d.Fills) > 0) == fills {
			return d
		}
	}
	return nil
}

// stall makes clients wait until the run's end for the blocks above a height.
func (r *telling) stall(above unit.Height) {
	for _, e := range r.log {
		if c, ok := e.(*record.Commit); ok && c.Height > above {
			c.At = r.time(len(r.blocks))
		}
	}
}

func (r *telling) describeLedger() {
	height := uint64(len(r.blocks))
	funds := r.state.Funds()
	for _, a := range r.genesis.Accounts {
		v, _ := r.state.View(a.Address)
		served := &halyardv1.GetAccountResponse{
			Height: height, Account: a.Address.String(),
			Equity: v.Equity.String(), Collateral: v.Collateral.String(), Balance: v.Balance.String(),
		}
		for _, p := range v.Positions {
			m := &r.genesis.Markets[p.Market]
			served.Positions = append(served.Positions, &halyardv1.Position{
				Market: m.Name, Size: m.FormatSize(p.Size), Isolated: p.Isolated, Margin: p.Margin.String(),
			})
		}
		for _, key := range v.Keys {
			served.Keys = append(served.Keys, &halyardv1.Key{Address: key.Address.String(), Until: int64(key.Until)})
		}
		served.CrossEquity = v.CrossEquity.String()
		r.accounts = append(r.accounts, served)
	}
	r.markets = &halyardv1.GetMarketsResponse{
		Height: height, InsuranceFund: funds.Insurance.String(), Treasury: funds.Treasury.String(), Custody: funds.Custody.String(),
	}
	for i, m := range r.genesis.Markets {
		view := r.state.Market(unit.Market(i))
		r.markets.Markets = append(r.markets.Markets, &halyardv1.Market{
			IndexPrice: m.FormatPrice(view.Price), Stale: view.Stale, OpenInterest: m.FormatSize(view.OpenInterest),
		})
	}
}

// judge writes the record and checks it.
func (r *telling) judge() (*Verdict, error) {
	w := must(record.Create(r.dir, r.workload, r.genesis))
	for _, e := range r.log {
		w.Add(e)
	}
	check(errors.Join(w.SetZero(r.time(0)), w.Close(), record.WriteNetwork(r.dir, &r.network, r.samples),
		record.WriteAccounts(r.dir, r.accounts), record.WriteMarkets(r.dir, r.markets)))
	for v := range r.served {
		check(record.WriteServed(r.dir, &r.served[v]))
	}
	return Check(r.t.Context(), r.dir)
}
