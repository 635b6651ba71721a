package history

import (
	"bytes"
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Block is what one block did to the ledger, in the index's terms. It is read
// from the archive and not from the index, and works out only what is asked for.
type Block struct {
	Height unit.Height
	Time   unit.Time
	Reset  bool // every open order ended here, with no update

	index  *Index
	record *archive.Record
	notes  *ledger.Notes // nil if the archive lacks them
}

// Block waits for the block of a height. If the archive lacks it, the error is
// an *archive.NotKeptError.
func (x *Index) Block(ctx context.Context, h unit.Height) (*Block, error) {
	if err := x.archive.AwaitBlock(ctx, h); err != nil {
		return nil, err
	}
	r, err := x.archive.Block(h)
	if err != nil {
		return nil, err
	}
	return x.describe(r)
}

func (x *Index) describe(r *archive.Record) (*Block, error) {
	notes, err := x.archive.Notes(r)
	return &Block{Height: r.Height, Time: r.Time, Reset: r.Header.Reset, index: x, record: r, notes: notes}, err
}

func (b *Block) place(sequence uint32) Place { return Place{b.Height, b.Time, sequence} }

// Trades lists all the block's fills.
func (b *Block) Trades() []Trade {
	trades := make([]Trade, len(b.record.Fills))
	for i := range trades {
		trades[i] = b.trade(uint32(i))
	}
	return trades
}

// Fills lists an account's fills in the block.
func (b *Block) Fills(account unit.Address) (fills []Fill) {
	for _, sequence := range b.record.FillsOf(account) {
		for _, taker := range []bool{false, true} {
			if f := b.fill(sequence, taker); f.Account == account {
				fills = append(fills, f)
			}
		}
	}
	return fills
}

func (b *Block) trade(sequence uint32) Trade {
	f := &b.record.Fills[sequence]
	return Trade{b.place(sequence), dealOf(f), f.Maker.Account, f.Taker.Account}
}

func (b *Block) fill(sequence uint32, taker bool) Fill {
	var note ledger.FillNote
	if b.notes != nil {
		note = b.notes.Fills[sequence]
	}
	f := &b.record.Fills[sequence]
	if taker {
		return Fill{b.place(sequence), dealOf(f), f.Taker, true, b.notes != nil, note.Taker}
	}
	return Fill{b.place(sequence), dealOf(f), f.Maker, false, b.notes != nil, note.Maker}
}

func dealOf(f *block.Fill) Deal { return Deal{f.Kind, f.Market, f.TakerSide, f.Price, f.Size} }

// Detailed reports whether the archive has the block's notes. If not, its
// transfers and funding are unknown, and its fills are not Detailed either.
func (b *Block) Detailed() bool { return b.notes != nil }

// Transfers lists all the block's transfers.
func (b *Block) Transfers() (all []Transfer) {
	if b.notes != nil {
		for i, t := range b.notes.Transfers {
			all = append(all, Transfer{b.place(uint32(i)), t})
		}
	}
	return all
}

// FundingPayments lists the funding that an account paid or received in the block.
func (b *Block) FundingPayments(account unit.Address) (payments []FundingPayment) {
	if b.notes == nil {
		return nil
	}
	i, found := slices.BinarySearchFunc(b.notes.Holders, account, func(h ledger.Holder, a unit.Address) int { return bytes.Compare(h.Account[:], a[:]) })
	if found {
		for _, h := range b.notes.Holders[i].Holdings {
			payments = append(payments, b.index.fundingRate(b.place(uint32(h.Market)), b.notes.Funding[h.Market]).on(account, h.Size))
		}
	}
	return payments
}

// Updates is what one block did to orders. It comes apart from Block, since the
// book may trail the ledger.
type Updates struct {
	Height unit.Height
	Time   unit.Time
	Reset  bool // every open order ended here, with no update

	index *Index
	book  *archive.Book
}

// Updates waits for the book to follow the block of a height. If it never did,
// or that is too long ago, the error is an *archive.NotKeptError.
func (x *Index) Updates(ctx context.Context, h unit.Height) (*Updates, error) {
	if err := x.archive.AwaitBook(ctx, h); err != nil {
		return nil, err
	}
	r, err := x.archive.Block(h)
	if err != nil {
		return nil, err
	}
	book, err := x.archive.Book(r)
	if err != nil {
		return nil, err
	}
	return &Updates{Height: h, Time: r.Time, Reset: r.Header.Reset, index: x, book: book}, nil
}

// AccountsWith lists those of which an order or an action had that reason in the block.
func (u *Updates) AccountsWith(reason refusal.Code) (accounts []unit.Address) {
	for _, s := range u.book.Statements {
		if slices.ContainsFunc(s.Outcomes, func(o block.Outcome) bool { return o.Reason == reason }) {
			accounts = append(accounts, s.Account)
		}
	}
	return accounts
}

// Orders lists each time that one of an account's orders was armed, came to rest
// or ended in the block. A fill that leaves a resting order open is not among them.
func (u *Updates) Orders(account unit.Address) (orders []Order) {
	i, found := slices.BinarySearchFunc(u.book.Statements, account, func(s block.Statement, a unit.Address) int { return bytes.Compare(s.Account[:], a[:]) })
	if !found {
		return nil
	}
	s := &u.book.Statements[i]
	for j, o := range s.Outcomes {
		if at := (Place{u.Height, u.Time, s.First + uint32(j)}); o.Status != block.Done && o.Status != block.Refused {
			orders = append(orders, u.index.order(account, at, o, u.book.Terms[at.Sequence]))
		}
	}
	return orders
}
