package thief

import (
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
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
	return charter.Amendment{Markets: charter.MarketChanges{{Name: market.Name, TakerFee: &fee, MakerFee: new(pick(d.dice, 0, -fee))}}}
}

func (d *decrees) forge() *charter.Decree {
	loot := charter.Amendment{Payouts: charter.Payouts{{To: d.gang.members[0].address, Amount: max(1, d.state.Funds().Treasury)}}}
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
		if x.Account != d.clerk.address {
			d.referee.breach(OnlyOperatorsDecree, "a decree that %v sent is enacted", x.Account)
		}
	}
	for _, fill := range result.Fills {
		if result.State.Spec(fill.Market).IsSettled() {
			d.report.Seen["fill of a settlement"]++
		}
	}
}
