package thief

// In these games an honest account is the backstop, and the gang pushes positions onto it.

import (
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const firstSeedWithABackstop, seedsWithABackstop = 210_000_000, 10_000_000

func hasBackstop(seed uint64) bool {
	return seed >= firstSeedWithABackstop && seed < firstSeedWithABackstop+seedsWithABackstop || seed > seedOfTheWaitingStop && seed%2 == 0
}

type backstop struct {
	outbox
	account, clerk player
	terms          charter.Backstop
}

func newBackstop(g *game) *backstop {
	testkit.WithOperators(g.genesis).Rules.DecreeNotice = 16
	b := &backstop{outbox: outbox{game: g}, account: g.open("backstop", g.dollars(10_000, 10_000_000)), clerk: g.open("backstop's clerk", g.genesis.Rules.MinDeposit)}
	b.terms = charter.Backstop{
		Account: b.account.address, FeeShare: pick[unit.Decimal](g.dice, 500_000, unit.Million),
		MarginShare: pick[unit.Decimal](g.dice, 100_000, unit.Million), Slippage: pick[unit.Decimal](g.dice, 100, 4000), Cap: g.dollars(10_000, 20_000_000),
	}
	return b
}

// play names the backstop, and gives it fresh money and consent when the gang has ruined it.
func (b *backstop) play() []*envelope.Envelope {
	switch view := b.view(b.account); {
	case view.Equity < 100*unit.USD:
		b.deposit(b.clerk, b.account.address, b.dollars(10_000, 1_000_000))
	case len(view.Keys) == 0:
		b.send(b.account, testkit.AgreeToBackstop())
	case b.state.Charters().Newest().Backstop == nil:
		b.send(b.clerk, testkit.Enact(testkit.Amend(b.state.Charters(), charter.Amendment{Backstop: b.terms})))
	}
	return b.take()
}

// judge requires that the backstop loses only by the index, on positions that it had room for, and by its slippage.
func (b *backstop) judge(accounts *blockAccounts) {
	r, own := b.referee, pool{account: b.account.address}
	wasLiquidated, addedLast := false, false
	for _, l := range accounts.legs {
		if l.pool != own {
			continue
		}
		index := accounts.State.Price(l.Market)
		addedLast = !l.reduces()
		switch {
		case addedLast:
			r.report.Seen["takeover"]++
			if held := b.value(l.Market, index, abs(l.held+l.change)); held > b.terms.Cap || l.bargain < 0 || l.fee != 0 {
				r.breach(BackstopIsBounded, "it came to hold $%v under a cap of $%v, for a gain of $%v and a fee of $%v", held, b.terms.Cap, l.bargain, l.fee)
			}
			if b.gang.owns[l.other] {
				r.report.Seen["takeover from the gang"]++
			}
		case l.Kind == block.Liquidation && !wasLiquidated:
			wasLiquidated = b.mayBeDue(accounts)
			r.report.Seen["working off"]++
			if most := b.value(l.Market, index, l.Size) / unit.Million * unit.Micros(b.terms.Slippage); !wasLiquidated && l.fee-l.bargain > most+unit.USD {
				r.breach(BackstopIsBounded, "working off cost it $%v, where its slippage allows $%v", l.fee-l.bargain, most)
			}
		}
	}
	after := accounts.after[b.account.address]
	if most := float64(after.Equity) * float64(b.terms.MarginShare) / unit.Million; addedLast && float64(after.InitialMargin) > most+1 {
		r.breach(BackstopIsBounded, "a takeover left it with a margin of $%v, and equity of $%v", after.InitialMargin, after.Equity)
	}
}

// mayBeDue is false if the block's move has left the backstop far above its maintenance margin.
func (b *backstop) mayBeDue(accounts *blockAccounts) bool {
	var maintenance, haircuts unit.Micros
	for _, l := range accounts.legs {
		if l.pool.account == b.account.address && l.Kind == block.Deleverage {
			haircuts += l.fee
		}
	}
	for _, p := range openPositions(accounts.before[b.account.address]) {
		maintenance += b.value(p.Market, accounts.State.Price(p.Market), abs(p.Size))/10 + unit.USD
	}
	return accounts.opening[pool{account: b.account.address}]-haircuts < maintenance
}
