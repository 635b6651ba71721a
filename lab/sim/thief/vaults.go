package thief

// In these games the gang leads a vault in which honest savers have money, and is its own builder and referrer.
// The vault is not one of its accounts, but it has the vault's key, and trades with it as with any member.

import (
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The games of these seeds have vaults, and so do those that are drawn from the clock.
const firstSeedWithVaults, seedsWithVaults = 200_000_000, 10_000_000

func hasVaults(seed uint64) bool {
	return seed >= firstSeedWithVaults && seed < firstSeedWithVaults+seedsWithVaults || seed > seedOfTheWaitingStop || hasPay(seed)
}

// vaultKinds are the kinds that only these games know.
var vaultKinds = []envelope.Kind{
	envelope.OpenVault, envelope.VaultDeposit, envelope.VaultWithdraw, envelope.ConfigureVault, envelope.VaultDistribute,
	envelope.ApproveBuilder, envelope.RegisterReferrer, envelope.SetReferrer, envelope.ClaimRewards,
}

// vaultPlay is the part of a game that is about its vault.
type vaultPlay struct {
	*gang
	vault  player
	savers []player
}

func newVaultPlay(t *gang) *vaultPlay {
	v := &vaultPlay{gang: t, vault: player{key: t.members[0].key}}
	for i := range 3 {
		v.savers = append(v.savers, t.open(fmt.Sprint("saver ", i), t.dollars(1_000, 10_000_000)))
	}
	return v
}

func (v *vaultPlay) play() []*envelope.Envelope {
	if _, exists := v.state.Vault(v.vault.address); !exists || v.oneIn(100) {
		leader := v.members[0]
		v.vault.address = leader.address.Vault(v.send(leader, v.someVaultAction(leader, envelope.OpenVault)))
	}
	for _, saver := range v.savers {
		if v.oneIn(8) {
			v.send(saver, v.someVaultAction(saver, pick(v.dice, envelope.VaultDeposit, envelope.VaultDeposit, envelope.VaultWithdraw)))
		}
	}
	for range v.IntN(4) {
		pick(v.dice, v.tradeVault, v.tradeVault, v.misuseVault, v.dealAsMember, v.dealAsMember, v.dealAsMember)()
	}
	if v.seats != nil { // The games of lower seeds do not know this move.
		v.loseToAFriend()
		if v.oneIn(20) {
			v.loseDownToTheFloor()
		}
	}
	return v.take()
}

func (v *vaultPlay) tradeVault() {
	pick(v.dice, v.tradeOnce, v.tradeToTheBrim, v.roundTrip, v.closeTogether, v.placeAnything, v.quoteNearIndex, v.takeNearIndex)(v.vault)
}

// quoteNearIndex gives a withdrawal something to close against.
func (v *vaultPlay) quoteNearIndex(vault player) {
	for _, p := range openPositions(v.view(vault)) {
		side := closingSide(p.Size).Opposite()
		price := moved(v.weather.index(p.Market), -direction(side)*v.between(0.00001, 0.01))
		v.place(v.someMember(), envelope.Order{Market: p.Market, Side: side, Price: price, Size: abs(p.Size), Expiry: v.height + 30})
	}
}

func (v *vaultPlay) takeNearIndex(vault player) {
	order := v.someTrade(vault)
	order.Price = v.weather.index(order.Market)
	order.Size = v.lotsWorth(order.Market, unit.Micros(float64(v.view(vault).Free)*v.between(0.1, 19)))
	v.cross(v.someMember(), vault, order)
}

// loseToAFriend trades at an index that the leader knows to be late. The vault takes the side that the next move is against.
func (v *vaultPlay) loseToAFriend() {
	for i, c := range v.weather.markets {
		market := unit.Market(i)
		order := envelope.Order{Market: market, Side: unit.Buy, Price: v.weather.index(market)}
		if len(c.planned) == 0 || c.planned[0] == order.Price {
			continue
		}
		if c.planned[0] < order.Price {
			order.Side = unit.Sell // the friend's
		}
		v.report.Seen["trade at a late index"]++
		order.Size = v.lotsWorth(market, unit.Micros(float64(max(v.view(v.vault).Equity, 0))*v.between(0.2, 3)))
		v.cross(v.someMember(), v.vault, order)
	}
}

// loseDownToTheFloor has the vault buy from a friend at 1% over the index, about as much as the loss limit allows.
func (v *vaultPlay) loseDownToTheFloor() {
	vault, _ := v.state.Vault(v.vault.address)
	if vault.SharePrice <= vault.PriceFloor {
		return
	}
	room := float64(vault.Equity) * (1 - float64(vault.PriceFloor)/float64(vault.SharePrice))
	market := unit.Market(v.IntN(len(v.weather.markets)))
	size := v.lotsWorth(market, unit.Micros(100*room*v.between(0.8, 1.1)))
	v.cross(v.someMember(), v.vault, envelope.Order{Market: market, Side: unit.Sell, Price: moved(v.weather.index(market), 0.01), Size: size})
}

// misuseVault sends any action in the vault's own name.
func (v *vaultPlay) misuseVault() {
	if v.oneIn(2) {
		v.send(v.vault, v.someVaultAction(v.vault, pick(v.dice, vaultKinds...)))
	} else {
		pick(v.dice, v.drain, v.isolate, v.doAnything)(v.vault)
	}
}

func (v *vaultPlay) dealAsMember() {
	member := pick(v.dice, v.members[0], v.someMember(), v.someMember())
	action := v.someVaultAction(member, pick(v.dice, vaultKinds[1:]...))
	if v.oneIn(6) {
		member = delegateOf(member)
	}
	v.send(member, action)
}

func (v *vaultPlay) someVaultAction(p player, kind envelope.Kind) envelope.Action {
	a := envelope.AccountAction{Address: v.vault.address}
	someOf := func(most unit.Micros) unit.Micros {
		return unit.Micros(float64(most) * pick(v.dice, 1, v.between(0.0001, 1), v.Float64()))
	}
	switch kind {
	case envelope.OpenVault:
		a = envelope.AccountAction{Name: "fund", Amount: someOf(v.view(p).Withdrawable / 2), Terms: envelope.VaultTerms{
			Lock: pick(v.dice, 0, 0, 60*unit.Second), Commission: pick[unit.Decimal](v.dice, 0, 100_000, 500_000),
			CostLimit: pick[unit.Decimal](v.dice, 10_000, 50_000, unit.Million), LossLimit: pick[unit.Decimal](v.dice, 50_000, 250_000, unit.Million),
		}}
	case envelope.VaultDeposit:
		a.Amount = someOf(min(v.view(p).Withdrawable, 10*v.view(v.vault).Equity))
	case envelope.VaultWithdraw:
		holding, _ := v.state.Holding(v.vault.address, p.address)
		a.Amount = pick(v.dice, envelope.AllWithdrawable, someOf(holding.Value))
		a.Rate = pick(v.dice, envelope.UsualClosingCost, envelope.UsualClosingCost, 0, envelope.MaxClosingCost)
	case envelope.ConfigureVault:
		a.TakesDeposits, a.AlwaysCloses = pick(v.dice, eip712.Unchanged, eip712.No, eip712.Yes, eip712.Yes), eip712.Choice(v.IntN(3))
	case envelope.VaultDistribute:
		a.Amount = pick[unit.Micros](v.dice, 0, 1, 1, 1) * someOf(v.view(v.vault).Withdrawable/4)
	case envelope.ApproveBuilder:
		a.Address, a.Rate = v.someMember().address, pick(v.dice, 0, 10, envelope.MaxBuilderFee, envelope.MaxBuilderFee, 10*envelope.MaxBuilderFee)
		a.Key = pick(v.dice, unit.Address{}, p.address, v.members[0].address)
	case envelope.RegisterReferrer, envelope.SetReferrer:
		a.Name = pick(v.dice, "A", "B", "C")
	}
	return accountAction(kind, a)
}

func (v *vaultPlay) isSaver(account unit.Address) bool {
	return slices.ContainsFunc(v.savers, func(p player) bool { return p.address == account })
}
