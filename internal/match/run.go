package match

import (
	"github.com/halyard-exchange/halyard/internal/book"
	"github.com/halyard-exchange/halyard/internal/ledger"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A run is one block being matched.
type run struct {
	genesis *genesis.Genesis
	book    *book.Book
	draft   *ledger.Draft
	height  unit.Height
	time    unit.Time
	newest  unit.ID // the highest ID that is not too far ahead
	evicted int     // resting orders that takers have removed without a fill
	room    limits  // what the block has left

	overflow  map[subject]struct{}         // IDs used beyond their account's message rate
	replacing map[subject]int              // the placements whose ID is used already, by index
	requests  map[string]*envelope.Excerpt // an order of each that excerpt remembers, by encoding
	buffers
}

// A subject is one action of one account.
type subject struct {
	trader *trader
	id     unit.ID
}

// buffers are kept from block to block, to spare the garbage collector.
type buffers struct {
	traders    map[unit.Address]*trader
	roster     []*trader // in order of first mention
	placements []placement
	reports    []report
	steps      []step
	evidence   []byte
	path       []unit.Hash
	hints      []book.Hint
	prefetched uint32 // see prefetch.go
}

func (b buffers) emptied() buffers {
	clear(b.traders)
	clear(b.roster)
	clear(b.placements)
	b.roster, b.placements, b.reports = b.roster[:0], b.placements[:0], b.reports[:0]
	return b
}

func (m *Matcher) begin(state *ledger.State, in Input) *run {
	rules := &m.genesis.Rules
	m.book.Forget(max(unit.ID(max(in.Time-rules.NonceBehind, 0)), state.Floor()+1))
	r := &run{
		genesis: m.genesis, book: m.book, draft: state.Begin(in.Height, in.Time, in.Cut),
		height: in.Height, time: in.Time, newest: unit.ID(max(in.Time+rules.NonceAhead, 0)), room: m.limits,
		overflow: map[subject]struct{}{}, replacing: map[subject]int{}, requests: map[string]*envelope.Excerpt{}, buffers: m.spare,
	}
	if r.traders == nil {
		r.traders = map[unit.Address]*trader{}
	}
	return r
}

// A trader is an account for the length of one run.
type trader struct {
	*book.Account
	funds    *ledger.Trader // nil until asked for, or if the ledger has no such account
	number   uint32         // in the roster
	outcomes uint32
	marked   unit.ID // its highest mark: no ID above it needs to look at the others
	throttle unit.ID // IDs up to it count as used
	overflow unit.ID // the highest ID used beyond its rate in this block
	sweep    *sweep  // the wide cancels to carry out

	mayBePoorer bool // it has traded or sent money
}

func (r *run) trader(address unit.Address) *trader {
	t := r.traders[address]
	if t == nil {
		t = &trader{Account: r.book.Account(address), number: uint32(len(r.roster))}
		if t.marked = r.book.Marked(t.Account, book.Latest); t.marked != 0 {
			t.throttle = r.book.Marked(t.Account, book.Throttle)
		}
		r.traders[address], r.roster = t, append(r.roster, t)
	}
	return t
}

// funds returns the ledger's side of a trader, or nil if it has none.
func (r *run) funds(t *trader) *ledger.Trader {
	if t.funds == nil {
		t.funds = r.draft.Trader(t.Address())
	}
	return t.funds
}

// sender returns the trader for whom an envelope speaks, or nil if its signer
// may not. Such an envelope leaves no trace, or a stranger could use up IDs.
func (r *run) sender(e *envelope.Envelope) *trader {
	t := r.traders[e.Account]
	if t == nil {
		funds := r.draft.Trader(e.Account)
		if funds == nil {
			return nil
		}
		t = r.trader(e.Account)
		t.funds = funds
	}
	if funds := r.funds(t); funds == nil || !funds.Heeds(&e.Seal) {
		return nil
	}
	return t
}
