package history

import (
	"context"
	"math/big"
	"strings"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Transfer is a deposit, a withdrawal, or money sent between accounts.
type Transfer struct {
	Place
	ledger.Transfer
}

// FundingRate is one payment of funding in a market.
type FundingRate struct {
	Place
	Market unit.Market
	ledger.FundingPaid
	LotValue unit.Micros // at the index
	// byPremium is set for a payment before protocol 5. Releases have listed those by these rules and their premium, and a
	// past answer does not change.
	byPremium *genesis.Rules
}

// Rate is the share of their value that longs paid, rounded toward zero. A lot pays whole micros, and the rest is
// carried to the next payment, so it can differ from what the premium comes to.
func (f *FundingRate) Rate() unit.Decimal { return unit.Decimal(f.rateIn(unit.Million).Int64()) }

// ExactRate is Rate to twelve decimals, since six leave a small rate with one digit or none.
func (f *FundingRate) ExactRate() string {
	const trillion = unit.Million * unit.Million
	digits := new(big.Rat).SetFrac(f.rateIn(trillion), big.NewInt(trillion)).FloatString(12)
	return strings.TrimSuffix(strings.TrimRight(digits, "0"), ".")
}

func (f *FundingRate) rateIn(parts int64) *big.Int {
	if rules := f.byPremium; rules != nil {
		owed := wide.Product(int64(f.Premium)*(parts/unit.Million), int64(rules.FundingInterval)).Big()
		return owed.Quo(owed, big.NewInt(int64(rules.FundingPeriod)))
	}
	paid := wide.Product(f.PerLot, parts).Big()
	return paid.Quo(paid, big.NewInt(int64(max(f.LotValue, 1))))
}

// FundingPayment is one position's part in a payment of funding. It counts in
// equity from then on, and reaches the balance when the position next trades.
type FundingPayment struct {
	FundingRate
	Account  unit.Address
	Position unit.Lots
	Amount   unit.Micros // received; negative if it was paid
}

// Transfers lists the money that came into and left an account.
func (x *Index) Transfers(ctx context.Context, account unit.Address, p Page) (List[Transfer], error) {
	return list(ctx, x.money, p, func(at Place, r *wire.Reader) Transfer {
		t := Transfer{Place: at}
		t.Transfer.Read(r)
		return t
	}, series{transfers, account})
}

// FundingRates lists a market's payments of funding, those of nothing included.
func (x *Index) FundingRates(ctx context.Context, market unit.Market, p Page) (List[FundingRate], error) {
	return list(ctx, x.money, p, x.readFundingRate, inMarket(fundingRates, market))
}

// FundingPayments lists the funding that an account paid or received.
func (x *Index) FundingPayments(ctx context.Context, account unit.Address, p Page) (List[FundingPayment], error) {
	return list(ctx, x.money, p, func(at Place, r *wire.Reader) FundingPayment {
		return x.readFundingRate(at, r).on(account, wire.Int[unit.Lots](r))
	}, series{fundingPayments, account})
}

func (x *Index) readFundingRate(at Place, r *wire.Reader) FundingRate {
	var paid ledger.FundingPaid
	paid.Read(r)
	return x.fundingRate(at, paid)
}

func (x *Index) fundingRate(at Place, paid ledger.FundingPaid) FundingRate {
	f := FundingRate{Place: at, Market: unit.Market(at.Sequence), FundingPaid: paid}
	if x.archive.ProtocolAt(at.Height) < genesis.Protocol5 {
		f.byPremium = &x.genesis.Rules
	}
	if markets := x.markets(); int(f.Market) < len(markets) { // A record from a peer may name any.
		f.LotValue = margin.LotValue(&markets[f.Market], paid.Price)
	}
	return f
}

func (f FundingRate) on(account unit.Address, position unit.Lots) FundingPayment {
	return FundingPayment{f, account, position, wide.Product(-position, f.PerLot).Micros()}
}

func (x *Index) readMoney(r *archive.Record) (func(*segment), error) {
	b, err := x.describe(r)
	if err == nil && b.notes == nil {
		err = &archive.NotKeptError{Height: r.Height, KeptFrom: r.Height + 1}
	}
	return func(g *segment) {
		for _, t := range b.Transfers() {
			for _, account := range []unit.Address{t.From, t.To} {
				if account != (unit.Address{}) {
					g.add(g.chunk(series{transfers, account}), t.Place, t.Transfer.Append(g.scratch[:0]))
				}
			}
		}
		g.addFunding(b)
	}, err
}

func (g *segment) addFunding(b *Block) {
	paid := b.notes.Funding
	for m := 0; m < len(paid) && !b.notes.ContinuesRoll; m++ {
		g.add(g.chunk(inMarket(fundingRates, unit.Market(m))), b.place(uint32(m)), paid[m].Append(g.scratch[:0]))
	}
	for _, holder := range b.notes.Holders {
		c := g.chunk(series{fundingPayments, holder.Account})
		for _, h := range holder.Holdings {
			g.add(c, b.place(uint32(h.Market)), wire.AppendInt(paid[h.Market].Append(g.scratch[:0]), h.Size))
		}
	}
}
