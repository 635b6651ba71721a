package block

import (
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Bounds on a block. A body within these and the bounds on requests is within MaxBytes, so no input
// can make a block too large to propose.
const (
	MaxMatches  = 65536
	MaxActions  = 2048
	MaxWallets  = 32768
	MaxSwitches = 30720 // see SwitchRoom
	MaxSpans    = 4 * MaxMatches
	MaxBytes    = 32 << 20
)

// From protocol 4, the fills with which a block closes bankrupt pools have no matches if they are many. Every voter
// works them out anyway, so to carry them would only slow the block and take the room of its trades.
const (
	// MaxMatchedBankruptcyFills is the most of them that do have matches.
	MaxMatchedBankruptcyFills = 4096
	// MaxBankruptcyFills bounds them.
	MaxBankruptcyFills = 4 * MaxMatches
	// MaxFills bounds all a block's fills.
	MaxFills = MaxBankruptcyFills + MaxMatches
)

// MaxAttestations bounds those of all a body's deposits and wrapped actions. No body reaches it while there are 16 custodians or fewer,
// as there are under protocol 1.
const MaxAttestations = 16 * MaxActions

// SwitchRoom is how many Switches a body with so many Wallets may have. A wallet takes two thirds of a switch's bytes.
func SwitchRoom(wallets int) int { return MaxSwitches - wallets*2/3 }

// The orders behind the matches are most of a body. A typical one has a third of the largest's bytes,
// so they are bounded by their bytes and not by their number.
const (
	// MaxOrderBytes bounds OrderBytes.
	MaxOrderBytes = 420
	// MaxTradeBytes bounds the OrderBytes of the orders behind a block's trades, in all.
	MaxTradeBytes = 9 << 20
	// MaxLiquidations bounds the fills of liquidations, each of which may add one more order.
	MaxLiquidations = 4096
)

// OrderBytes is the most that an order adds to a body, apart from the request that it may come from.
// It may overwrite scratch.
func OrderBytes(x *envelope.Excerpt, scratch *[MaxOrderBytes]byte) int {
	if x.Request != nil {
		return siblingBytes
	}
	return x.Len(scratch[:0])
}

// Body is all that the ledger needs to apply a block, in the order applied.
type Body struct {
	Cut      Cut
	Reports  []Report           // by validator, at most one each
	Impacts  []Impact           // by market, at most one each
	Closed   Bits               // which spans of the ledger's records hold no open order: see ledger.Draft.Fold
	Decree   *envelope.Excerpt  // the one that was enacted, or nil
	Actions  []envelope.Excerpt // the other account actions that succeeded
	Wallets  []unit.Address     // the API wallets that have signed for the first time: see ledger.Draft.UseWallet
	Switches []Switch           // the dead-man switches that were set: see ledger.Draft.SetSwitch
	Orders   []envelope.Excerpt // the orders behind Matches, each once, in order of first use
	Matches  []Match
	Usage    []Usage // by validator, or else empty
	Digests  BookDigests
}

// Append encodes y.
func (y *Body) Append(b []byte) []byte { return y.AppendBack(y.AppendFront(b)) }

// AppendFront encodes the start of y, which ends with its Digests.
func (y *Body) AppendFront(b []byte) []byte {
	return wire.AppendBytes(wire.AppendList(wire.AppendList(wire.AppendList(b, y.Cut), y.Reports), y.Impacts), y.Digests.joinTo(y.closedAndDecree()))
}

// AppendBack encodes the rest, which is nearly all.
func (y *Body) AppendBack(b []byte) []byte {
	b = wire.AppendUint(appendActions(b, y.Actions), uint64(len(y.Wallets)))
	for i := range y.Wallets {
		b = append(b, y.Wallets[i][:]...)
	}
	b = wire.AppendList(b, y.Switches)
	b = wire.AppendList(appendOrders(b, y.Orders), y.Matches)
	return wire.AppendList(b, y.Usage)
}

// Read decodes y.
func (y *Body) Read(r *wire.Reader) {
	y.Cut = wire.List[Tip](r, genesis.MaxValidators)
	y.Reports = wire.List[Report](r, genesis.MaxValidators)
	y.Impacts = wire.List[Impact](r, genesis.MaxMarkets)
	y.splitClosedAndDecree(y.Digests.cutFrom(r.Bytes(MaxSpans/8), r), r)
	y.Actions = readActions(r)
	y.Wallets = nil
	for range r.Count(MaxWallets) {
		var wallet unit.Address
		r.Fill(wallet[:])
		y.Wallets = append(y.Wallets, wallet)
	}
	y.Switches = wire.List[Switch](r, MaxSwitches)
	y.Orders = readOrders(r)
	y.Matches = wire.List[Match](r, MaxMatches)
	y.Usage = wire.List[Usage](r, genesis.MaxValidators)
}

// Unmatched is how many of the first fills of y's block have no match, given how many it has in all.
func (y *Body) Unmatched(fills int) int { return fills - len(y.Matches) }

// OrdersOf returns the signed orders behind a match, in a body that has committed. Each is nil if that side traded without one.
// A fill's match is its sequence less Unmatched, and so is negative if it has none.
func (y *Body) OrdersOf(match int) (maker, taker *envelope.Excerpt) {
	if match < 0 {
		return nil, nil
	}
	switch m := y.Matches[match]; m.Kind {
	case Trade:
		return &y.Orders[m.Maker], &y.Orders[m.Taker]
	case Liquidation:
		return &y.Orders[m.Maker], nil
	}
	return nil, nil
}

// Switch is the setting of an account's dead-man switch. A Deadline of 0 disarms it.
type Switch struct {
	Account  unit.Address
	Deadline unit.Time
}

// Append encodes s.
func (s *Switch) Append(b []byte) []byte {
	return wire.AppendInt(append(b, s.Account[:]...), s.Deadline)
}

// Read decodes s.
func (s *Switch) Read(r *wire.Reader) {
	r.Fill(s.Account[:])
	s.Deadline = wire.Int[unit.Time](r)
}

// Bits is a set of small numbers, eight to a byte, the lowest in the lowest bit.
type Bits []byte

// Has reports whether i is in s.
func (s Bits) Has(i int) bool { return i/8 < len(s) && s[i/8]>>(i%8)&1 == 1 }

// Set adds i.
func (s *Bits) Set(i int) {
	for len(*s) <= i/8 {
		*s = append(*s, 0)
	}
	(*s)[i/8] |= 1 << (i % 8)
}

// Cut says how far a block reads into each lane: one Tip for each seat. So cuts grow longer when a decree adds a seat.
type Cut []Tip

// Resized is c with so many lanes. Any that it adds are at their start. It may share c's memory.
func (c Cut) Resized(lanes int) Cut {
	if lanes <= len(c) {
		return c[:lanes]
	}
	return append(c[:len(c):len(c)], make(Cut, lanes-len(c))...)
}

// Tip names a batch of a lane, and by its hash all before it. The zero Tip is
// the start of the lane.
type Tip struct {
	Incarnation uint64 // rises when the origin restarts
	Number      uint64 // from 1 in each incarnation
	Hash        unit.Hash
}

// Before reports whether t comes earlier in its lane than u.
func (t Tip) Before(u Tip) bool {
	return t.Incarnation < u.Incarnation || (t.Incarnation == u.Incarnation && t.Number < u.Number)
}

// Append encodes t.
func (t *Tip) Append(b []byte) []byte {
	return append(wire.AppendUint(wire.AppendUint(b, t.Incarnation), t.Number), t.Hash[:]...)
}

// Read decodes t.
func (t *Tip) Read(r *wire.Reader) {
	t.Incarnation, t.Number = wire.Uint[uint64](r), wire.Uint[uint64](r)
	r.Fill(t.Hash[:])
}

// Report is one validator's signed view of the index prices, and of its own load.
type Report struct {
	Validator unit.Validator
	Time      unit.Time
	Prices    []unit.Ticks // by market; 0 where it has none
	Load      Load
	Signature signature.Signature
}

// Message is what the validator signs.
func (p *Report) Message(chainID string) []byte {
	return signature.Message("halyard/report", chainID, p.appendContent(nil))
}

func (p *Report) appendContent(b []byte) []byte {
	b = wire.AppendUint(wire.AppendInt(wire.AppendUint(b, p.Validator), p.Time), uint64(len(p.Prices)))
	for _, price := range p.Prices {
		b = wire.AppendInt(b, price)
	}
	return p.Load.Append(b)
}

// Append encodes p.
func (p *Report) Append(b []byte) []byte { return append(p.appendContent(b), p.Signature[:]...) }

// Read decodes p.
func (p *Report) Read(r *wire.Reader) {
	p.Validator, p.Time = wire.Uint[unit.Validator](r), wire.Int[unit.Time](r)
	p.Prices = make([]unit.Ticks, r.Count(genesis.MaxMarkets))
	for i := range p.Prices {
		p.Prices[i] = wire.Int[unit.Ticks](r)
	}
	p.Load.Read(r)
	r.Fill(p.Signature[:])
}

// Impact is the prices at which a standard order would sell into and buy from
// a market's book, or 0 where the book is too thin. Funding is drawn from them.
type Impact struct {
	Market   unit.Market
	Bid, Ask unit.Ticks
}

// Append encodes m.
func (m *Impact) Append(b []byte) []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendUint(b, m.Market), m.Bid), m.Ask)
}

// Read decodes m.
func (m *Impact) Read(r *wire.Reader) {
	m.Market, m.Bid, m.Ask = wire.Uint[unit.Market](r), wire.Int[unit.Ticks](r), wire.Int[unit.Ticks](r)
}

// Match is a fill as a block carries it: just enough for the ledger to work
// out the rest. Its price is the maker's, or for deleveraging the ledger's.
type Match struct {
	Kind FillKind
	Size unit.Lots

	Maker        uint32       // Trade, Liquidation: index in Body.Orders
	Taker        uint32       // Trade: the same
	Account      unit.Address // Liquidation, Deleverage: whose position is being closed
	Counterparty unit.Address // Deleverage: who takes it over
	Market       unit.Market  // Deleverage
}

// Append encodes m.
func (m *Match) Append(b []byte) []byte {
	b = wire.AppendInt(wire.AppendUint(b, m.Kind), m.Size)
	switch m.Kind {
	case Trade:
		return wire.AppendUint(wire.AppendUint(b, m.Maker), m.Taker)
	case Liquidation:
		return append(wire.AppendUint(b, m.Maker), m.Account[:]...)
	default:
		return wire.AppendUint(append(append(b, m.Account[:]...), m.Counterparty[:]...), m.Market)
	}
}

// Read decodes m.
func (m *Match) Read(r *wire.Reader) {
	m.Kind, m.Size = wire.UpTo(r, Deleverage), wire.Int[unit.Lots](r)
	switch m.Kind {
	case Trade:
		m.Maker, m.Taker = wire.Uint[uint32](r), wire.Uint[uint32](r)
	case Liquidation:
		m.Maker = wire.Uint[uint32](r)
		r.Fill(m.Account[:])
	default:
		r.Fill(m.Account[:])
		r.Fill(m.Counterparty[:])
		m.Market = wire.Uint[unit.Market](r)
	}
}
