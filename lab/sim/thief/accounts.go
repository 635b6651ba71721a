package thief

import (
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A pool is an account's cross pool, or one of its isolated positions.
type pool struct {
	account  unit.Address
	isolated bool
	market   unit.Market // if isolated
}

func poolOf(account unit.Address, market unit.Market, isolated bool) pool {
	if isolated {
		return pool{account: account, isolated: true, market: market}
	}
	return pool{account: account}
}

// A holding is one account's place in one market.
type holding struct {
	account unit.Address
	market  unit.Market
}

// A leg is one side of a fill.
type leg struct {
	block.Fill
	pool    pool
	isMaker bool
	other   unit.Address // the account on the other side
	change  unit.Lots    // negative for the seller
	held    unit.Lots    // before the fill
	fee     unit.Micros
	rebate  unit.Micros // as much of a maker's negative fee as its taker has paid for
	// bargain is what the fill's price gained this side against the index.
	bargain unit.Micros

	builderFee unit.Micros // part of fee
	isExit     bool        // a vault is closing a position for a withdrawal
}

// reduces reports whether the fill shrinks the position without turning it round.
func (l leg) reduces() bool { return l.held*l.change < 0 && abs(l.change) <= abs(l.held) }

// blockAccounts is the referee's own bookkeeping for one block.
type blockAccounts struct {
	*match.Result
	notes         *ledger.Notes
	before, after map[unit.Address]ledger.AccountView

	// opening is each pool's equity once the indexes and funding have moved, before any action or fill.
	opening map[pool]unit.Micros
	// paidIn is what the block's account actions added to each pool. It is negative if they took money out.
	paidIn map[pool]unit.Micros
	legs   []leg
	// ownFeesBack is what the gang's validators have earned, beyond their share of the fees on trades with others.
	ownFeesBack unit.Micros
}

func viewsOf(state *ledger.State) map[unit.Address]ledger.AccountView {
	views := map[unit.Address]ledger.AccountView{}
	for address := range state.Addresses() {
		views[address], _ = state.View(address)
	}
	return views
}

// equities is the equity of each pool of some accounts.
func equities(views map[unit.Address]ledger.AccountView) map[pool]unit.Micros {
	equity := map[pool]unit.Micros{}
	for address, view := range views {
		equity[pool{account: address}] = view.CrossEquity
		for _, p := range openPositions(view) {
			if p.Isolated {
				equity[poolOf(address, p.Market, true)] = p.Margin + p.Unrealised - p.FundingOwed
			}
		}
	}
	return equity
}

// gainBetween is what a position gained from one state to another, by price and by funding.
func (g *game) gainBetween(from, to *ledger.State, market unit.Market, size unit.Lots) unit.Micros {
	then, now := from.Market(market), to.Market(market)
	funding := unit.Micros(size) * (now.FundingTotal - then.FundingTotal)
	return g.value(market, now.Price-then.Price, size) - funding
}

func (g *game) keepAccounts(before map[unit.Address]ledger.AccountView, result *match.Result) *blockAccounts {
	b := &blockAccounts{Result: result, before: before, after: viewsOf(result.State), opening: equities(before)}
	for address, view := range before {
		for _, p := range openPositions(view) {
			b.opening[poolOf(address, p.Market, p.Isolated)] += g.gainBetween(g.state, result.State, p.Market, p.Size)
		}
	}
	b.paidIn = payments(result.Body.Actions)
	b.legs = g.legsOf(before, result)
	if b.notes = new(ledger.Notes); g.vaults != nil {
		b.notes = result.Notes(g.state)
	}
	b.addMovements()
	return b
}

func payments(actions []envelope.Excerpt) map[pool]unit.Micros {
	paidIn := map[pool]unit.Micros{}
	for _, x := range actions {
		arguments, sender := x.Action.Account, pool{account: x.Account}
		switch x.Action.Kind {
		case envelope.Deposit:
			paidIn[pool{account: arguments.Address}] += arguments.Amount
		case envelope.Withdraw:
			paidIn[sender] -= arguments.Amount
		case envelope.Transfer:
			paidIn[sender] -= arguments.Amount
			paidIn[pool{account: arguments.Address}] += arguments.Amount
		case envelope.OpenSubaccount:
			paidIn[sender] -= arguments.Amount
			paidIn[pool{account: x.Account.Subaccount(uint16(arguments.Number))}] += arguments.Amount
		case envelope.MoveMargin:
			paidIn[sender] -= arguments.Amount
			paidIn[poolOf(x.Account, arguments.Market, true)] += arguments.Amount
		}
	}
	return paidIn
}

// legsOf follows every position through a block's fills.
func (g *game) legsOf(before map[unit.Address]ledger.AccountView, result *match.Result) []leg {
	held, isolated := map[holding]unit.Lots{}, map[holding]bool{}
	for address, view := range before {
		for _, p := range view.Positions {
			held[holding{address, p.Market}] = p.Size
			isolated[holding{address, p.Market}] = p.Isolated
		}
	}
	// A new setting applies to the next position that is opened.
	settings := map[holding]bool{}
	for _, x := range result.Body.Actions {
		if x.Action.Kind == envelope.SetLeverage {
			settings[holding{x.Account, x.Action.Account.Market}] = x.Action.Account.Isolated
		}
	}
	var legs []leg
	add := func(fill block.Fill, party, other block.Party, side unit.Side) {
		place := holding{party.Account, fill.Market}
		if setting, changed := settings[place]; changed && held[place] == 0 {
			isolated[place] = setting
		}
		change := side.Signed(fill.Size)
		legs = append(legs, leg{
			Fill:    fill,
			pool:    poolOf(party.Account, fill.Market, isolated[place]),
			isMaker: side != fill.TakerSide,
			other:   other.Account,
			change:  change,
			held:    held[place],
			fee:     party.Fee,
			bargain: g.value(fill.Market, result.State.Price(fill.Market)-fill.Price, change),
		})
		if side != fill.TakerSide {
			legs[len(legs)-1].rebate = max(min(-party.Fee, other.Fee), 0)
		}
		held[place] += change
	}
	for _, fill := range result.Fills {
		isExit := fill.IsForWithdrawal()
		if isExit {
			fill.Kind = block.Liquidation // The vault has no say in it, so the promises about forced fills hold for it.
		}
		add(fill, fill.Maker, fill.Taker, fill.TakerSide.Opposite())
		add(fill, fill.Taker, fill.Maker, fill.TakerSide)
		legs[len(legs)-1].isExit = isExit
	}
	return legs
}
