package match

import (
	"runtime"
	"slices"

	"github.com/halyard-exchange/halyard/internal/base/cores"
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Input is what one block is made from.
type Input struct {
	Height    unit.Height // may jump, over empty blocks
	Time      unit.Time
	Cut       block.Cut
	Reports   []block.Report       // the newest of each lane, by validator
	Votes     []block.SnapshotVote // likewise
	Envelopes []*envelope.Envelope // verified, in order of stamp, origin and position

	// These are for the block's Usage, and may all be nil.
	Origins []unit.Validator // of each envelope
	Work    []unit.Work      // of each lane's batches
	Sound   []bool           // of each lane: none of its batches was void

	// Oldest is a charter that none of the batches is older than.
	Oldest charter.Number
	// Under, unless it is nil, gives the input that counts in a block of the given charter, and reports whether that differs.
	Under func(charter.History, charter.Number) (Input, bool)

	// Shadowed has the block checked as a voter would while it is matched. Set it if the result will go to
	// ledger.State.CheckMatched, which then has little left to do. It changes nothing but speed.
	Shadowed bool
	// Known, unless it is nil, has the signatures of a shadowed block checked meanwhile too.
	Known *signature.Memory
	// Committed, unless it is nil, is what this block is known to have given. That spares sealing it: see ledger.Draft.Expect.
	Committed *ledger.Committed
}

// After is the input that counts in a block which follows state: see lane.Span.Under.
func (in Input) After(state *ledger.State) Input {
	if in.Under != nil {
		if judged, differs := in.Under(state.Charters(), state.Charters().At(in.Height)); differs {
			judged.Shadowed, judged.Known, judged.Committed = in.Shadowed, in.Known, in.Committed
			return judged
		}
	}
	return in
}

// Result is a block, complete but for its certificate, and all that it did.
// It shares no memory that the Matcher will write again.
type Result struct {
	*ledger.Result
	Statements []block.Statement
	Terms      []Terms       // of each outcome, by its sequence
	Depth      []block.Level // the levels that differ from the block before
	// Unheeded lists the envelopes with a cancel or a replacement that the block may have left undone. No hash covers it.
	Unheeded []*envelope.Envelope

	StatementTree     merkle.Tree // proves Statements
	EncodedStatements []byte      // the height, and then their list
	EncodedTerms      []byte      // what AppendTerms gives for Terms and Depth; nil in protocol 1
}

// Matcher holds the book and matches blocks against it.
//
// It is not safe for concurrent use, except that Summary, Depth, OpenOrders and UnfinishedOrders
// may run beside each other. Those always see the committed book.
type Matcher struct {
	genesis *genesis.Genesis
	book    *book.Book
	limits  limits
	crew    func(envelopes int) shard.Crew // a field only for tests
	spare   *buffers
	lapses  lapses

	outstanding int // blocks matched and not committed: at most 2
}

// New returns a Matcher with an empty book.
func New(g *genesis.Genesis) *Matcher {
	b := book.New()
	if g.IsProtocol1(1) { // Its first block brings it up to date.
		b.EnterProtocol(genesis.Protocol1)
		b.Commit()
	}
	return &Matcher{genesis: g, book: b, limits: blockLimits, crew: crewFor, spare: newBuffers()}
}

// A block gets another goroutine for so many envelopes, up to a bound: waking
// one takes longer than a small block does.
const (
	envelopesPerHelper = 256
	maxCrew            = 8
)

func crewFor(envelopes int) shard.Crew {
	return shard.Crew(min(1+envelopes/envelopesPerHelper, cores.Count(), maxCrew))
}

// Run matches a block on top of state, which must be the ledger as of the last
// committed block. The book's changes are speculative until Commit. Any earlier
// speculation is undone first. No input can make it fail.
func (m *Matcher) Run(state *ledger.State, in Input) *Result {
	m.Undo()
	m.outstanding = 1
	return m.match(state, in)
}

// Stack is Run for the block after the oldest outstanding one, whose State it
// must be given. So a block can be witnessed while its parent is being voted on.
// It first undoes any other block stacked there. With none outstanding, it is Run.
func (m *Matcher) Stack(state *ledger.State, in Input) *Result {
	if m.outstanding == 0 {
		return m.Run(state, in)
	}
	m.book.Stack()
	m.outstanding = 2
	return m.match(state, in)
}

func (m *Matcher) match(state *ledger.State, in Input) *Result {
	in = in.After(state)
	r := m.begin(state, in)
	r.play(in)
	return r.finish()
}

// Commit makes the oldest outstanding block final. One stacked on it stays outstanding.
func (m *Matcher) Commit() {
	m.book.Commit()
	m.lapses = lapses{}
	m.outstanding = max(m.outstanding-1, 0)
}

// Undo takes back every outstanding block.
func (m *Matcher) Undo() {
	m.book.Undo()
	m.outstanding = 0
}

// Summary describes the committed book.
func (m *Matcher) Summary() block.BookSummary { return m.book.Committed() }

// Depth returns up to levels prices on each side of a market, best first.
func (m *Matcher) Depth(market unit.Market, levels int) (bids, asks []block.Level) {
	defer runtime.KeepAlive(m) // see package book
	return m.book.Depth(market, unit.Buy, levels), m.book.Depth(market, unit.Sell, levels)
}

// OpenOrder is an order in the book.
type OpenOrder struct {
	ID      unit.ID
	Order   envelope.Order // as signed, but for Replaces, any cut or amendment to its Size, and as Terms says of Link
	Cut     unit.Lots      // how much of a reduce-only order's signed size has been cut away
	Filled  unit.Lots
	Armed   bool         // it waits for its trigger, or is a TWAP
	Waiting bool         // it is an exit that waits for its entry to fill
	Bracket unit.ID      // the same for an entry and its exits, or for two sibling exits; otherwise 0
	Dead    bool         // it can never fill, and a later block will give its last outcome
	Signer  unit.Address // only of an order with a trigger
}

// Status is the one that the order's latest outcome gave.
func (o *OpenOrder) Status() block.Status {
	switch {
	case o.Waiting:
		return block.Waiting
	case o.Armed:
		return block.Armed
	}
	return block.Resting
}

// OpenOrders returns an account's orders that can still fill, by ID.
func (m *Matcher) OpenOrders(account unit.Address) []OpenOrder {
	open := slices.DeleteFunc(m.UnfinishedOrders(account), func(o OpenOrder) bool { return o.Dead })
	if len(open) == 0 {
		return nil
	}
	return open
}

// UnfinishedOrders returns an account's orders that have yet to get their last outcome, by ID. Some may be dead.
// Anyone may ask, and matching waits meanwhile, so it decodes no evidence.
func (m *Matcher) UnfinishedOrders(account unit.Address) []OpenOrder {
	defer runtime.KeepAlive(m)
	committed := m.book.OpenOrders(account)
	open := slices.Grow([]OpenOrder(nil), len(committed))
	var scratch []byte
	var signers envelope.Signers
	for i := range committed {
		o := &committed[i]
		t := termsAt(m.book, o.Handle, &o.Order, &scratch)
		order := envelope.Order{
			Market: t.Market, Side: t.Side, TimeInForce: t.TimeInForce, ReduceOnly: t.ReduceOnly, Trigger: t.Trigger,
			Price: t.Price, Size: o.Size, Expiry: o.Expiry, TriggerPrice: t.TriggerPrice, ClientID: m.book.ClientID(o.Handle),
			Link: t.Link,
		}
		status := statusOn(o.Ladder)
		open = append(open, OpenOrder{
			ID: o.ID, Order: order, Cut: t.Size - o.Size, Filled: o.Filled(),
			Armed: status == block.Armed, Waiting: status == block.Waiting, Bracket: m.book.Bracket(o.Handle),
			Dead: o.Visibility == book.Dead,
		})
		if t.Trigger != envelope.NoTrigger {
			open[i].Signer = signers.Of(scratch) // where termsAt has left the evidence
		}
	}
	return open
}
