package model

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const markets = 3

type person struct {
	key     ed25519.PrivateKey
	address unit.Address
}

func named(name string) person { return person{testkit.Key(name), testkit.Address(name)} }

var (
	owners     = []person{named("ana"), named("ben"), named("cy"), named("di"), named("ed"), named("flo"), named("gus"), named("hal")}
	tradingKey = named("bot")

	// In some worlds the trading key is an Ethereum wallet, which names its account as a vault.
	wallet    = testkit.Wallet("bot")
	walletKey = person{address: wallet.Address()}
)

// dice make a world and its traffic.
type dice struct{ *rand.Rand }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

// upTo is from 1 to n, with each order of magnitude as likely as the next.
func upTo[N ~int64](d dice, n N) N {
	return max(1, min(n, N(math.Pow(float64(min(n, 1<<62)), d.Float64()))))
}

// genesis has odd rules, and money of one scale, up to all that custody can hold.
func (d dice) genesis() *genesis.Genesis {
	g := testkit.Genesis(pick(d, 1, 4, 6), 0)
	for i := range g.Validators {
		g.Validators[i].Power = pick[int64](d, 1, 1, 1, 2, 3)
	}
	r := &g.Rules
	r.FundingInterval = pick[unit.Time](d, 60, 61, 120) * unit.Second
	r.FundingPeriod = r.FundingInterval * pick[unit.Time](d, 1, 7, 8)
	r.ImpactValue = pick(d, unit.USD, r.ImpactValue)
	r.InsuranceShare = pick[unit.Decimal](d, 0, 333_333, 500_000, unit.Million)
	r.LiquidationFee = pick[unit.Decimal](d, 0, 5000, 5000, 7777, 50_000)
	r.LiquidationGrace = pick[uint32](d, 0, 2, 5)
	for i := range markets {
		g.Markets = append(g.Markets, d.market(fmt.Sprint("M", i)))
	}
	scale := pick(d, 1000*unit.USD, 1e6*unit.USD, 1e9*unit.USD, maxCustody/unit.Micros(len(owners)+1))
	g.Insurance = pick(d, 0, 0, scale/100, scale)
	r.PauseDeficit = pick(d, r.PauseDeficit, scale)
	r.WithdrawalPause = pick(d, 0, 10*unit.Second, r.WithdrawalPause)
	r.WithdrawalFloor = pick(d, scale/50, r.WithdrawalFloor, maxCustody)
	for i := range g.Markets {
		d.boundRisk(&g.Markets[i], scale)
	}
	for i := range owners {
		g.Accounts = append(g.Accounts, genesis.Account{Address: owners[i].address, Collateral: scale / upTo(d, unit.Micros(30))})
	}
	for id := range unit.Market(markets) {
		if m := &g.Markets[id]; d.oneIn(2) {
			size := min(maxOpenInterest, unit.Lots(min(maxOrderValue, 8*scale)/m.StepValue())/unit.Lots(m.StartPrice()))
			for i, size := range []unit.Lots{max(1, size), -max(1, size)} {
				a := &g.Accounts[2*int(id)+i]
				a.Collateral, a.Positions = scale, []genesis.Position{{Market: id, Size: size}}
			}
		}
	}
	return g
}

// hedgedGenesis has accounts with little money, each long in some markets and short in others.
func (d dice) hedgedGenesis() *genesis.Genesis {
	g := testkit.Genesis(1, markets)
	sizes := make([][markets]unit.Lots, len(owners))
	for range 3 * len(owners) {
		id := d.IntN(markets)
		lots := unit.Lots(1 + d.IntN(1000))
		sizes[d.IntN(len(owners))][id] += lots
		sizes[d.IntN(len(owners))][id] -= lots
	}
	for i := range owners {
		a := genesis.Account{Address: owners[i].address, Collateral: upTo(d, 1000*unit.USD)}
		for id, size := range sizes[i] {
			if size != 0 {
				a.Positions = append(a.Positions, genesis.Position{Market: unit.Market(id), Size: size})
			}
		}
		g.Accounts = append(g.Accounts, a)
	}
	return g
}

// boundRisk gives a market bounds that accounts with money of that scale will meet.
func (d dice) boundRisk(m *genesis.Market, scale unit.Micros) {
	m.MinMargin = pick(d, 0, unit.USD, unit.USD, min(scale/100, maxLotValue))
	m.OpenInterestCap = pick(d, scale, min(20*scale, maxCustody), maxCustody, maxCustody)
	m.InsurancePerDay = pick(d, 0, scale/1000, scale)
	tier := genesis.Tier{InitialMargin: m.InitialMargin, MaintenanceMargin: m.MaintenanceMargin}
	for range d.IntN(3) {
		tier.Above += upTo(d, scale)
		tier.InitialMargin = min(unit.Million, tier.InitialMargin*pick[unit.Decimal](d, 1, 2, 3))
		tier.MaintenanceMargin = min(tier.InitialMargin, tier.MaintenanceMargin*pick[unit.Decimal](d, 1, 2, 3))
		m.Tiers = append(m.Tiers, tier)
	}
}

func (d dice) market(name string) genesis.Market {
	m := pick(d,
		genesis.NewMarket(name, unit.USD/100, unit.Million/100, 1000*unit.USD),
		genesis.NewMarket(name, 7, 3*unit.Million, 7*12_347),
		genesis.NewMarket(name, 1, unit.Million, 97),                             // a lot is worth next to nothing
		genesis.NewMarket(name, 1, unit.Million, 1_000_003*unit.USD),             // the most ticks
		genesis.NewMarket(name, 1000*unit.USD, 50*unit.Million, 30_000*unit.USD), // the fewest
	)
	m.InitialMargin = pick[unit.Decimal](d, 50_000, 50_000, 10_000, 333_333, unit.Million)
	m.MaintenanceMargin = pick(d, m.InitialMargin/2, m.InitialMargin/2, m.InitialMargin/7, m.InitialMargin)
	m.Band = pick[unit.Decimal](d, 100_000, 100_000, 9999, 500_000)
	m.TakerFee = pick[unit.Decimal](d, 0, 350, 351, 10_000)
	m.MakerFee = pick(d, 0, 100, -m.TakerFee/3, -m.TakerFee)
	return m
}

// traffic is what validators and traders send. It looks at the model, so that it
// can aim at the edges of what is allowed.
type traffic struct {
	dice
	x         *exchange
	now       unit.Time
	nonce     unit.ID
	prices    []unit.Ticks // in the world outside
	outages   []int        // blocks for which each market's price is still unknown
	drought   int          // blocks for which nobody will place an order
	calm      int          // the mean number of blocks between gaps in a price
	deposits  uint64
	hasEdges  bool               // it pays the funds, and settles only markets that several hold
	hasVaults bool               // and builders, referrers and pay
	bot       person             // the trading key
	last      *envelope.Envelope // account action
}

func newTraffic(d dice, x *exchange) *traffic {
	t := &traffic{dice: d, x: x, bot: tradingKey, now: x.time, calm: pick(d, 10, 30, 200)}
	t.learnListings()
	return t
}

func (t *traffic) learnListings() {
	for _, m := range t.x.markets[len(t.prices):] {
		t.prices, t.outages = append(t.prices, m.index), append(t.outages, 0)
	}
}

// next moves time and prices on, and gives a block's input.
func (t *traffic) next() ([]block.Report, []*envelope.Envelope) {
	t.now += pick(t.dice, unit.Second, unit.Second, 5*unit.Second, unit.Second+upTo(t.dice, 30*unit.Second))
	if t.hasVaults && t.oneIn(40) {
		t.now += hour
	}
	t.nonce = unit.ID(t.now - unit.Second/2)
	var envelopes []*envelope.Envelope
	if t.drought--; t.oneIn(60) {
		t.drought = 10
		for i := range owners {
			envelopes = append(envelopes, t.sign(owners[i], owners[i].address, envelope.Action{Kind: envelope.CancelAll}))
		}
	}
	reports := t.reports()
	for range t.IntN(5) {
		envelopes = append(envelopes, t.accountAction())
	}
	for i := 0; t.hasVaults && i < 3; i++ {
		envelopes = append(envelopes, t.vaultAction())
	}
	for i := t.IntN(12); i > 0 && t.drought <= 0; i-- {
		envelopes = append(envelopes, t.orders(unit.Market(t.IntN(len(t.prices))))...)
	}
	for id := range unit.Market(len(t.prices)) {
		if t.drought <= 0 && t.oneIn(2) {
			envelopes = append(envelopes, t.quotes(id))
		}
		if t.drought <= 0 && t.oneIn(3) {
			envelopes = append(envelopes, t.exits(id))
		}
	}
	return reports, envelopes
}

// quotes are a bid and an ask close to the price, which a liquidation could take.
func (t *traffic) quotes(id unit.Market) *envelope.Envelope {
	owner := pick(t.dice, owners...)
	bid := t.order(owner.address, id)
	bid.TimeInForce, bid.ReduceOnly = envelope.Limit, false
	ask, spread := bid, t.near(t.prices[id], t.x.markets[id].MaintenanceMargin)-t.prices[id]
	bid.Side, bid.Price = unit.Buy, max(1, t.prices[id]-max(spread, -spread))
	ask.Side, ask.Price = unit.Sell, t.prices[id]+max(spread, -spread)
	return t.sign(owner, owner.address, testkit.Place(bid), testkit.Place(ask))
}

// orders gives one order, or two that are meant to meet.
func (t *traffic) orders(id unit.Market) []*envelope.Envelope {
	signer, address := t.sender()
	first := t.order(address, id)
	if t.oneIn(15) {
		t.makeTWAP(&first)
	}
	envelopes := []*envelope.Envelope{t.sign(signer, address, testkit.Place(first))}
	if t.oneIn(2) {
		signer, address = t.sender()
		second := t.order(address, id)
		second.Side, second.Price = first.Side.Opposite(), first.Price
		envelopes = append(envelopes, t.sign(signer, address, testkit.Place(second)))
	}
	return envelopes
}

func (t *traffic) reports() (reports []block.Report) {
	for id := range t.prices {
		t.prices[id] = t.movePrice(t.x.markets[id], t.prices[id])
		if t.outages[id]--; t.oneIn(60) {
			t.outages[id] = t.IntN(8)
		}
	}
	for v := range t.x.g.Validators {
		prices := make([]unit.Ticks, len(t.prices))
		for id, price := range t.prices {
			if t.outages[id] <= 0 {
				prices[id] = price
			}
			if t.oneIn(100) {
				prices[id] = pick(t.dice, 1, price+1, price*2, math.MaxInt64, -1)
			}
		}
		if t.hasVaults && v < int(t.x.height%9) { // So seat 2 is named by none, by some, and by most. No seat 40 exists.
			prices = append(prices, -1-2, -1-40)
		}
		if rules, at := &t.x.g.Rules, t.now; !t.oneIn(20) && !(t.hasVaults && v == 5 && t.x.height%20 < 10) {
			if t.oneIn(30) {
				at += pick(t.dice, -rules.ReportLife, rules.NonceAhead) + pick[unit.Time](t.dice, -1, 0, 1)
			}
			reports = append(reports, testkit.Report(v, at, prices))
		}
	}
	return reports
}

func (t *traffic) movePrice(m *market, price unit.Ticks) unit.Ticks {
	switch {
	case t.oneIn(t.calm):
		price = pick(t.dice, price/10, price*10, price/2, price*2)
	case t.oneIn(2 * t.calm):
		price = m.StartPrice()
	case t.oneIn(4):
		price = t.near(price, 2*m.InitialMargin/3)
	default:
		price = t.near(price, 3000)
	}
	return max(1, min(price, m.highest()+1))
}

// near is within a share of price, either way.
func (t *traffic) near(price unit.Ticks, share unit.Decimal) unit.Ticks {
	reach := of(price).mul(rate(share)).ceil().shown()
	return price + unit.Ticks(t.Int64N(2*reach+1)-reach)
}

// address is that of an owner or a subaccount, which may not exist.
func (t *traffic) address(owner int) unit.Address {
	if t.oneIn(8) {
		return owners[owner].address.Subaccount(1)
	}
	return owners[owner].address
}

func (t *traffic) payee() unit.Address {
	if len(t.x.vaults) > 0 && t.oneIn(12) {
		return t.someVault().address
	}
	if t.hasEdges && t.oneIn(12) {
		return pick(t.dice, genesis.InsuranceAddress, genesis.TreasuryAddress)
	}
	return t.address(t.IntN(len(owners)))
}

func (t *traffic) sender() (signer person, address unit.Address) {
	if len(t.x.vaults) > 0 && t.oneIn(4) {
		v := t.someVault()
		return ownerAt(v.leader), v.address
	}
	owner := t.IntN(len(owners))
	if t.oneIn(12) || t.bot.key == nil && t.oneIn(3) {
		return t.bot, t.address(owner)
	}
	return owners[owner], t.address(owner)
}

func (t *traffic) sign(signer person, address unit.Address, actions ...envelope.Action) *envelope.Envelope {
	if signer.key == nil {
		if e, err := t.request(address, actions); err == nil {
			return e
		}
		signer = tradingKey // which nobody has granted
	}
	t.nonce += unit.ID(len(actions))
	return testkit.SignFor(signer.key, address, t.nonce+1-unit.ID(len(actions)), actions...)
}

// request fails for what no request can say, or not for a vault.
func (t *traffic) request(vault unit.Address, actions []envelope.Action) (*envelope.Envelope, error) {
	const millisecond = unit.ID(unit.Millisecond)
	t.nonce += 2 * millisecond
	m, err := hyperliquid.MessageOf(t.x.g, t.nonce-millisecond, actions...)
	if err != nil {
		return nil, err
	}
	m.Vault = &vault
	if t.hasVaults && m.Type == eip712.Order {
		m.Builder = &eip712.Builder{Address: owners[0].address, Fee: pick[uint32](t.dice, 0, 3, 100, 1e9)}
	}
	return envelope.Wrap(t.x.g, m, wallet.Sign(m.Digest()), walletKey.address, vault)
}

func (t *traffic) order(address unit.Address, id unit.Market) envelope.Order {
	m := t.x.markets[id]
	o := envelope.Order{
		Market: id, Side: pick(t.dice, unit.Buy, unit.Sell), ReduceOnly: t.oneIn(10),
		TimeInForce: pick(t.dice, envelope.Limit, envelope.Limit, envelope.Limit, envelope.PostOnly, envelope.IOC, envelope.FOK),
		Price:       max(1, t.near(t.prices[id], pick(t.dice, 1000, m.MaintenanceMargin/2, m.Band+1))),
		Size:        1, Expiry: t.x.height + 1 + unit.Height(t.IntN(12)),
	}
	if a := t.x.accounts[address]; a != nil {
		s, value := t.x.standing(a.cross()), m.value(o.Price)
		most := s.equity.sub(s.initial).div(value.mul(rate(m.InitialMargin))).min(of(maxOrderValue).div(value)).floor().lots()
		o.Size = most * 9 / 10 / upTo(t.dice, pick[unit.Lots](t.dice, 2, 2, 50))
		if p := a.positions[id]; p.size.sign() != 0 && (o.ReduceOnly || t.oneIn(4)) {
			o.Side, o.Size = p.closingSide(), p.size.abs().lots()/pick[unit.Lots](t.dice, 1, 1, 3)
		}
		o.Size = max(1, min(o.Size, maxOrderLots))
	}
	switch t.IntN(40) {
	case 0:
		o.Size = pick(t.dice, 1, maxOrderLots, maxOrderLots+1, math.MaxInt64)
	case 1:
		o.Price = pick(t.dice, 1, m.highest(), m.highest()+1, math.MaxInt64)
	case 2:
		o.Trigger, o.TriggerPrice = pick(t.dice, envelope.Stop, envelope.TakeProfit), o.Price
	}
	return o
}

func (t *traffic) makeTWAP(o *envelope.Order) {
	slippage := pick(t.dice, 0, 1000, t.x.markets[o.Market].Band/2, unit.Million)
	o.SetSchedule(envelope.Schedule{Slices: uint16(2 + t.IntN(5)), Seconds: uint16(1 + t.IntN(3)), Slippage: slippage})
	o.Price = pick(t.dice, o.Price, envelope.NoLimit(o.Side))
}

func (t *traffic) accountAction() *envelope.Envelope {
	if t.last != nil && t.oneIn(20) {
		return t.last
	}
	signer, address := t.sender()
	kind := pick(t.dice, envelope.Deposit, envelope.Deposit, envelope.Withdraw, envelope.Withdraw, envelope.Transfer, envelope.OpenSubaccount,
		envelope.GrantKey, envelope.RevokeKey, envelope.SetLeverage, envelope.SetLeverage, envelope.MoveMargin)
	id, args := unit.Market(t.IntN(len(t.prices))), new(envelope.AccountAction)
	action := envelope.Action{Kind: kind, Account: args}
	switch kind {
	case envelope.Deposit:
		action = t.deposit()
	case envelope.Withdraw:
		args.Amount, args.Destination = t.amount(address, cross), "home"
		if args.Amount%8 == 1 {
			args.Amount = envelope.AllWithdrawable
		}
	case envelope.Transfer:
		args.Amount, args.Address = t.amount(address, cross), t.payee()
	case envelope.OpenSubaccount:
		args.Amount, args.Number = t.amount(address, cross), 1
	case envelope.GrantKey:
		args.Address, args.Until = t.bot.address, t.now+unit.Time(t.IntN(300))*unit.Second
	case envelope.RevokeKey:
		args.Address = t.bot.address
	case envelope.SetLeverage:
		most := uint16(unit.Million / t.x.markets[id].InitialMargin)
		args.Market, args.Leverage, args.Isolated = id, pick(t.dice, 0, 0, 1, 3, most, most+1), t.oneIn(2)
	case envelope.MoveMargin:
		args.Market, args.Amount = id, pick(t.dice, t.amount(address, cross), -t.amount(address, int(id)))
	}
	t.last = t.sign(signer, address, action)
	return t.last
}

func (t *traffic) deposit() envelope.Action {
	if t.deposits == 0 || !t.oneIn(10) {
		t.deposits++
	}
	amount, room := pick(t.dice, t.x.g.Accounts...).Collateral/4+1, maxCustody-t.x.custody.micros()
	if t.oneIn(10) {
		amount = pick(t.dice, 1, t.x.g.Rules.MinDeposit-1, t.x.g.Rules.MinDeposit, room+1, math.MaxInt64, min(max(1, room), 10*amount))
	}
	return testkit.Deposit(t.deposits, t.payee(), amount)
}

// amount is one to take from a pool, often just what it could spare after the last block.
func (t *traffic) amount(address unit.Address, market int) unit.Micros {
	a := t.x.accounts[address]
	if a == nil || t.oneIn(20) {
		return pick(t.dice, 1, maxCustody, math.MaxInt64)
	}
	most := min(t.x.standing(pool{a, market}).withdrawable().micros(), math.MaxInt64-1)
	return max(1, pick(t.dice, most, most+1, most-1, most/2, upTo(t.dice, max(1, most))))
}
