package ledger

import (
	"math"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Notes is what a trader's history needs of a block beyond its fills. It is
// worked out from the block and the ledger before it. The ledger's root commits to
// it, so a node that never held that ledger can take it from any peer.
type Notes struct {
	Fills     []FillNote // by sequence
	Transfers []Transfer
	Funding   []FundingPaid // by market, if this block paid it or continues its roll
	Holders   []Holder      // of positions that paid or received some, by account
	// ContinuesRoll says that an earlier block paid that funding, and had no room for all its holders. See roll.go.
	ContinuesRoll bool

	// Digests is nil in a reset, and in a block of protocol 1. Only the ProvenNotes have it.
	Digests *Digests
}

// Digests are the hashes of all else that peers pass on of a block. The body gives them too,
// but through the notes they can be proved when nobody has the body any more.
type Digests struct {
	block.BookDigests
	Step unit.Hash // see StepDigest
}

// StepDigest is the hash of what a book needs of a block's body in order to match that block again.
func StepDigest(cut block.Cut, usage []block.Usage) unit.Hash {
	return unit.Sum(wire.AppendList(wire.AppendList(nil, cut), usage))
}

// Append encodes d.
func (d *Digests) Append(b []byte) []byte {
	return append(append(append(b, d.Terms[:]...), d.Endings[:]...), d.Step[:]...)
}

// Read decodes d.
func (d *Digests) Read(r *wire.Reader) {
	r.Fill(d.Terms[:])
	r.Fill(d.Endings[:])
	r.Fill(d.Step[:])
}

// FillNote is what a fill did to its two parties.
type FillNote struct{ Maker, Taker Effect }

// Effect is what a fill did to one party.
type Effect struct {
	StartPosition unit.Lots
	ClosedPnL     unit.Micros // before fees and funding
	ClientID      unit.ClientID
	Index         unit.Ticks  // at which the party was liquidated into the book, or taken over at another price; otherwise 0
	Slice         bool        // the party's order is a TWAP
	BuilderFee    unit.Micros // the part of its fee that went to a builder
}

// Transfer is money that moved other than by trading.
//
// A deposit in a vault may wait, so it is one with no To, and then one or two with no From: to the
// vault, back to the depositor, or a part to each. The Destination of each is the address of the other party.
type Transfer struct {
	Kind        envelope.Kind // of the action that moved it
	ID          unit.ID       // of the action, among its sender's
	From, To    unit.Address  // a deposit has no From, and a withdrawal no To
	Amount      unit.Micros   // debited or credited
	Number      uint64        // of a deposit or withdrawal
	Destination string        // of a withdrawal
	IsRefund    bool          `json:",omitzero"` // of a VaultDeposit that goes back
	Redeemed    Redeemed      `json:",omitzero"` // of a VaultWithdraw or VaultDistribute
}

// Redeemed explains a payment for a vault's shares. They were worth its Amount, ClosingCost and Commission together.
type Redeemed struct{ Asked, Basis, ClosingCost, Commission unit.Micros }

// IssuesShares reports whether t moves no money, and tells a depositor that its request has been served after a wait.
func (t *Transfer) IssuesShares() bool { return t.Kind == envelope.VaultDeposit && t.Amount == 0 }

func (t *Transfer) redeems() bool {
	return t.Kind == envelope.VaultWithdraw || t.Kind == envelope.VaultDistribute
}

// FundingPaid is one payment of funding in one market.
type FundingPaid struct {
	Price   unit.Ticks // the index
	Premium unit.Decimal
	PerLot  unit.Micros // from longs to shorts
}

// Holder is an account's positions at the moment that funding was paid.
type Holder struct {
	Account  unit.Address
	Holdings []Holding
}

// Holding is the size of a position.
type Holding struct {
	Market unit.Market
	Size   unit.Lots
}

// Notes describes r, which must be the effect of a block on parent.
func (r *Result) Notes(parent *State) *Notes {
	proven, err := DecodeNotes(r.ProvenNotes)
	if err != nil {
		panic(err) // The ledger has encoded them.
	}
	return r.notes(parent, proven.Fills)
}

func (r *Result) notes(parent *State, fills []FillNote) *Notes {
	parent = parent.knowing(r.State.genesis)
	n := &Notes{Fills: fills, Transfers: r.transfers()}
	if called := r.State.rollOf(parent); called != nil && !r.Header.Reset {
		n.Funding, n.Holders, n.ContinuesRoll = called.paid, r.holders(parent, called), parent.IsCallingRoll()
	}
	return n
}

// Proven notes are a proof of notesProofBytes, and then the encoded Notes.
// The proof is the hash that, with the notes' own, gives the Rest of the ledger's index.
const notesProofBytes = len(unit.Hash{})

// encodeNotes sets all of ProvenNotes but the proof, and returns the notes' hash. Of r.State it reads only the head.
func (r *Result) encodeNotes(parent *State, fillNotes []byte, digests func() block.BookDigests) unit.Hash {
	const restBytes = 256 // about; only to spare regrowing
	r.ProvenNotes = wire.AppendUint(make([]byte, notesProofBytes, restBytes+len(fillNotes)), uint64(len(r.Fills)))
	r.ProvenNotes = r.notes(parent, nil).appendAfterFills(append(r.ProvenNotes, fillNotes...))
	if ofBook := digests(); ofBook != (block.BookDigests{}) { // It may have to wait, and so comes last.
		all := Digests{ofBook, StepDigest(r.Body.Cut, r.Body.Usage)}
		r.ProvenNotes = all.Append(r.ProvenNotes)
	}
	return unit.Sum(r.ProvenNotes[notesProofBytes:])
}

// ProvesNotes reports whether proven is the ProvenNotes of the block that led to that index. It is safe on hostile bytes.
func ProvesNotes(index *block.Index, proven []byte) bool {
	if len(proven) < notesProofBytes {
		return false
	}
	return block.RestOf(unit.Hash(proven[:notesProofBytes]), unit.Sum(proven[notesProofBytes:])) == index.Rest
}

// DecodeNotes reads the notes in a ProvenNotes.
func DecodeNotes(proven []byte) (*Notes, error) {
	return wire.Decode[Notes](proven[min(notesProofBytes, len(proven)):])
}

func (r *Result) transfers() (transfers []Transfer) {
	for _, p := range r.Payouts {
		transfers = append(transfers, Transfer{Kind: envelope.Transfer, From: genesis.TreasuryAddress, To: p.To, Amount: p.Amount})
	}
	receipts := r.Withdrawals
	for i := range r.Body.Actions {
		x := &r.Body.Actions[i]
		a := x.Action.Account
		t := Transfer{Kind: x.Action.Kind, ID: x.ID(), From: x.Account, To: a.Address, Amount: a.Amount}
		switch t.Kind {
		case envelope.Deposit:
			t.From, t.Number = unit.Address{}, a.Number
		case envelope.Withdraw:
			t.To, t.Number, t.Destination = unit.Address{}, receipts[0].Number, a.Destination
			t.Amount = receipts[0].Amount // which a withdrawal of everything does not state
			receipts = receipts[1:]
		case envelope.OpenSubaccount:
			t.To = x.Account.Subaccount(uint16(a.Number))
		case envelope.Transfer:
		default:
			continue
		}
		transfers = append(transfers, t)
		if fee := r.State.genesis.WithdrawalFee; t.Kind == envelope.Withdraw && fee > 0 {
			transfers = append(transfers, Transfer{Kind: envelope.Transfer, From: t.From, To: genesis.TreasuryAddress, Amount: fee})
		}
	}
	return append(transfers, r.dealings.movements...)
}

// Append encodes n.
func (n *Notes) Append(b []byte) []byte { return n.appendAfterFills(wire.AppendList(b, n.Fills)) }

func (n *Notes) appendAfterFills(b []byte) []byte {
	b = wire.AppendList(wire.AppendList(wire.AppendList(b, n.Transfers), n.Funding), n.Holders)
	if n.ContinuesRoll {
		b = wire.AppendBool(b, true)
	}
	if n.Digests != nil {
		b = n.Digests.Append(b)
	}
	return b
}

// Read decodes n.
func (n *Notes) Read(r *wire.Reader) {
	n.Fills, n.Transfers = wire.List[FillNote](r, block.MaxFills), wire.List[Transfer](r, len(r.Rest()))
	n.Funding, n.Holders = wire.List[FundingPaid](r, genesis.MaxMarkets), wire.List[Holder](r, math.MaxInt32)
	n.ContinuesRoll = len(r.Rest())%len(unit.Hash{}) == 1 && r.Bool() // Only hashes may follow, and both are optional.
	n.Digests = nil
	if len(r.Rest()) > 0 {
		n.Digests = new(Digests)
		n.Digests.Read(r)
	}
}

// Append encodes n.
func (n *FillNote) Append(b []byte) []byte { return n.Taker.Append(n.Maker.Append(b)) }

// Read decodes n.
func (n *FillNote) Read(r *wire.Reader) {
	n.Maker.Read(r)
	n.Taker.Read(r)
}

// The flags of an encoded Effect say which of its optional fields follow.
const (
	hasClientID uint8 = 1 << iota
	hasIndex
	isSlice
	hasBuilderFee
)

// Append encodes e.
func (e *Effect) Append(b []byte) []byte {
	var flags uint8
	if e.ClientID != (unit.ClientID{}) {
		flags |= hasClientID
	}
	if e.Index != 0 {
		flags |= hasIndex
	}
	if e.Slice {
		flags |= isSlice
	}
	if e.BuilderFee != 0 {
		flags |= hasBuilderFee
	}
	b = wire.AppendUint(wire.AppendInt(wire.AppendInt(b, e.StartPosition), e.ClosedPnL), flags)
	if flags&hasClientID != 0 {
		b = append(b, e.ClientID[:]...)
	}
	if flags&hasIndex != 0 {
		b = wire.AppendInt(b, e.Index)
	}
	if flags&hasBuilderFee != 0 {
		b = wire.AppendInt(b, e.BuilderFee)
	}
	return b
}

// Read decodes e.
func (e *Effect) Read(r *wire.Reader) {
	e.StartPosition = wire.Int[unit.Lots](r)
	e.ClosedPnL = wire.Int[unit.Micros](r)
	flags := wire.UpTo(r, hasClientID|hasIndex|isSlice|hasBuilderFee)
	e.Slice = flags&isSlice != 0
	if flags&hasClientID != 0 {
		r.Fill(e.ClientID[:])
	}
	if flags&hasIndex != 0 {
		e.Index = wire.Int[unit.Ticks](r)
	}
	if flags&hasBuilderFee != 0 {
		e.BuilderFee = wire.Int[unit.Micros](r)
	}
}

// Append encodes t.
func (t *Transfer) Append(b []byte) []byte {
	b = append(append(wire.AppendUint(wire.AppendUint(b, t.Kind), t.ID), t.From[:]...), t.To[:]...)
	b = wire.AppendBytes(wire.AppendUint(wire.AppendInt(b, t.Amount), t.Number), t.Destination)
	if t.Kind == envelope.VaultDeposit {
		b = wire.AppendBool(b, t.IsRefund)
	}
	if x := &t.Redeemed; t.redeems() {
		b = wire.AppendInt(wire.AppendInt(wire.AppendInt(wire.AppendInt(b, x.Asked), x.Basis), x.ClosingCost), x.Commission)
	}
	return b
}

// Read decodes t.
func (t *Transfer) Read(r *wire.Reader) {
	t.Kind, t.ID = wire.Uint[envelope.Kind](r), wire.Uint[unit.ID](r)
	r.Fill(t.From[:])
	r.Fill(t.To[:])
	t.Amount, t.Number, t.Destination = wire.Int[unit.Micros](r), wire.Uint[uint64](r), string(r.Bytes(envelope.MaxDestinationLen))
	t.IsRefund = t.Kind == envelope.VaultDeposit && r.Bool()
	if t.redeems() {
		t.Redeemed = Redeemed{wire.Int[unit.Micros](r), wire.Int[unit.Micros](r), wire.Int[unit.Micros](r), wire.Int[unit.Micros](r)}
	}
}

// Append encodes p.
func (p *FundingPaid) Append(b []byte) []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendInt(b, p.Price), p.Premium), p.PerLot)
}

// Read decodes p.
func (p *FundingPaid) Read(r *wire.Reader) {
	p.Price, p.Premium, p.PerLot = wire.Int[unit.Ticks](r), wire.Int[unit.Decimal](r), wire.Int[unit.Micros](r)
}

// Append encodes h.
func (h *Holder) Append(b []byte) []byte {
	return wire.AppendList(append(b, h.Account[:]...), h.Holdings)
}

// Read decodes h.
func (h *Holder) Read(r *wire.Reader) {
	r.Fill(h.Account[:])
	h.Holdings = wire.List[Holding](r, genesis.MaxMarkets)
}

// Append encodes h.
func (h *Holding) Append(b []byte) []byte {
	return wire.AppendInt(wire.AppendUint(b, h.Market), h.Size)
}

// Read decodes h.
func (h *Holding) Read(r *wire.Reader) {
	h.Market, h.Size = wire.Uint[unit.Market](r), wire.Int[unit.Lots](r)
}
