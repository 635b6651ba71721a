package thief

import (
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// decrees are the operators' own, and the gang's forgeries. The gang has the key of one operator in four.
type decrees struct {
	outbox
	clerk   player
	enacted *charter.Decree // the last that committed
}

func newDecrees(g *game) *decrees {
	testkit.WithOperators(g.genesis).Rules.DecreeNotice = 16
	return &decrees{outbox: outbox{game: g}, clerk: g.open("clerk", g.genesis.Rules.MinDeposit)}
}

// play has the forgeries come first, where they would win.
func (d *decrees) play() []*envelope.Envelope {
	if d.oneIn(3) {
		d.report.Seen["forged decree"]++
		d.send(d.gang.members[0], testkit.Enact(d.forge()))
	}
	if d.oneIn(25) {
		d.send(d.clerk, testkit.Enact(testkit.Amend(d.state.Charters(), d.draw())))
	}
	return d.take()
}

func (d *decrees) draw() charter.Amendment {
	id := d.someMarket()
	market := &d.genesis.Markets[id]
	if d.height > BlocksPerGame/2 && d.oneIn(2) {
		price := moved(d.state.Price(id), d.sign()*d.between(0.001, 0.09))
		return charter.Amendment{Settlements: charter.Settlements{{Name: market.Name, Price: unit.Micros(price) * market.Tick}}}
	}
	fee := unit.Decimal(d.between(10, 1000))
	a := charter.Amendment{Markets: charter.MarketChanges{{Name: market.Name, TakerFee: &fee, MakerFee: new(pick(d.dice, 0, -fee))}}}
	// The gang reaches these tiers at once. The rebate is as high as a tier allows, and often above what a market takes.
	taker := (fee*7)%1000 + 1
	a.Fees.Tiers = &genesis.FeeTiers{{Volume: unit.USD, TakerFee: taker}, {Volume: 100_000 * unit.USD, MakerFee: 1 - taker, TakerFee: taker}}
	return a
}

func (d *decrees) forge() *charter.Decree {
	loot := charter.Amendment{Payouts: charter.Payouts{{To: d.gang.members[0].address, Amount: max(1, d.state.Funds().Treasury)}}}
	if d.seats != nil && d.oneIn(2) {
		loot = d.seats.loot()
	}
	forged := testkit.Amend(d.state.Charters(), pick(d.dice, loot, d.draw(), charter.Amendment{Custodians: testkit.NewCustodians()}))
	own := forged.Signatures[0]
	switch way := d.IntN(4); {
	case way == 0:
		forged.Signatures = forged.Signatures[:1]
	case way == 1 || d.enacted == nil:
		for i := range forged.Signatures {
			forged.Signatures[i].Signature = own.Signature
		}
	case way == 2:
		forged.Signatures = d.enacted.Signatures
	default:
		return d.enacted
	}
	return forged
}

func (d *decrees) judge(result *match.Result) {
	if x := result.Body.Decree; x != nil {
		d.enacted = x.Action.Account.Decree
		d.report.Seen["decree"]++
		if x.Account != d.clerk.address && (d.backstop == nil || x.Account != d.backstop.clerk.address) {
			d.referee.breach(OnlyOperatorsDecree, "a decree that %v sent is enacted", x.Account)
		}
	}
	for _, fill := range result.Fills {
		if fill.Kind == block.Trade && fill.Maker.Fee < 0 && result.State.Spec(fill.Market).MakerFee >= 0 {
			d.report.Seen["rebate of a tier"]++
		}
		if paid := -fill.Maker.Fee - fill.Taker.Fee; fill.Kind == block.Trade && paid > 0 {
			d.referee.breach(GangGainsNothing, "%v and %v were paid $%v for trading with each other", fill.Maker.Account, fill.Taker.Account, paid)
		}
		if result.State.Spec(fill.Market).IsSettled() {
			d.report.Seen["fill of a settlement"]++
		}
	}
}
