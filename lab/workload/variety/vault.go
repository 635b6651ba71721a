package variety

import (
	"fmt"

	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// investor is the round of one of the two accounts that follow a leader in the population.
func (r *round) investor(n int) *round {
	return &round{w: r.w, account: r.w.Account(r.account.Number + n), number: r.number, random: r.random}
}

func (r *round) address() unit.Address { return keyring.Address(r.w.Seed, r.account.Number, false) }

// leadVault scripts a leader and its two investors. In each round the leader opens a vault, trades it, and closes it. It is also their builder and referrer.
func leadVault(r *round) {
	big, small := r.investor(1), r.investor(2)
	opening := accountAction(envelope.OpenVault, envelope.AccountAction{Name: "lab", Amount: 200 * unit.USD, Terms: envelope.VaultTerms{
		Commission: unit.Million / 5, CostLimit: unit.Million / 10, LossLimit: unit.Million / 2,
	}})
	opening.leader = r.address()
	onVault := func(kind envelope.Kind, a envelope.AccountAction) *item {
		it := accountAction(kind, a)
		it.target = opening
		return it
	}
	trade := func(o envelope.Order) { r.sendFor(opening, o) }
	dollars := func(n unit.Micros) envelope.AccountAction { return envelope.AccountAction{Amount: n * unit.USD} }

	r.at(0.1).send(opening)
	big.at(1).send(onVault(envelope.VaultDeposit, dollars(600)))
	small.at(1).send(onVault(envelope.VaultDeposit, dollars(200)))
	alwaysCloses := r.account.Number%2 == 0
	r.at(1.2).send(onVault(envelope.ConfigureVault, envelope.AccountAction{AlwaysCloses: eip712.Choose(&alwaysCloses)}))

	side := r.anySide()
	size := unit.Lots(1000) // too much for the big investor to leave unless some is closed
	if alwaysCloses {
		size = 300
	}
	r.at(2)
	trade(r.market(busiest, side, size))
	r.at(2.2)
	trade(r.limit(r.quiet(), unit.Sell, 200, quietDiscount)) // beyond its cost limit
	r.leftovers = nil
	big.at(3).send(onVault(envelope.VaultWithdraw, envelope.AccountAction{Amount: envelope.AllWithdrawable, Rate: envelope.UsualClosingCost}))
	small.at(3).send(onVault(envelope.VaultDeposit, dollars(50)))
	r.at(3.2).send(onVault(envelope.VaultDistribute, dollars(20)))
	r.at(6)
	trade(r.market(r.wild(), unit.Sell, 50)) // at the high, for a profit and a commission
	r.at(14)
	trade(r.closing(r.wild(), unit.Buy))
	r.at(19.3)
	trade(r.closing(busiest, side.Opposite()))
	r.at(lastMoment).send(onVault(envelope.VaultDistribute, dollars(0)))

	r.loseWithVault()
	r.earnFrom(big, small)
	r.steps = append(append(r.steps, big.steps...), small.steps...)
}

// loseWithVault opens a second vault, which buys at a high, falls below its floor, and must then be refused any more.
func (r *round) loseWithVault() {
	opening := accountAction(envelope.OpenVault, envelope.AccountAction{Name: "loser", Amount: 200 * unit.USD, Terms: envelope.VaultTerms{
		CostLimit: unit.Million / 10, LossLimit: unit.Million / 20,
	}})
	opening.leader = r.address()
	r.at(0.2).send(opening)
	r.at(6.1).sendFor(opening, r.market(r.wild(), unit.Buy, 50))
	r.at(13.5).sendFor(opening, r.market(r.wild(), unit.Buy, 5))
	r.at(14.5).sendFor(opening, r.closing(r.wild(), unit.Sell))
	closing := accountAction(envelope.VaultDistribute, envelope.AccountAction{})
	closing.target = opening
	r.at(18).send(closing)
}

// sendFor places an order for the vault of an opening.
func (r *round) sendFor(opening *item, o envelope.Order) {
	r.send(place(o))
	r.steps[len(r.steps)-1].vault = opening
}

// earnFrom has the investors trade through the leader's front end, and on its referral.
func (r *round) earnFrom(investors ...*round) {
	code := envelope.AccountAction{Name: fmt.Sprint("LAB", r.account.Number)}
	r.at(0.3).send(accountAction(envelope.RegisterReferrer, code))
	for _, i := range investors {
		i.at(4).send(accountAction(envelope.SetReferrer, code))
		i.at(5).send(accountAction(envelope.SetReferrer, code), accountAction(envelope.RegisterReferrer, code)) // Both must be refused.
		for second := 4.5; second < 16; second += 3 {
			rate := unit.Decimal(r.random.IntN(4)) * envelope.MaxBuilderFee / 3
			i.at(second).send(accountAction(envelope.ApproveBuilder, envelope.AccountAction{Address: r.address(), Key: i.address(), Rate: rate}))
			i.at(second + 1).send(place(i.market(busiest, i.anySide(), i.anySize())))
		}
	}
	r.at(12).send(accountAction(envelope.ClaimRewards, envelope.AccountAction{}))
	r.at(17).send(accountAction(envelope.ClaimRewards, envelope.AccountAction{}))
}

// openedVault is the address of the vault that an item has opened.
func (it *item) openedVault() unit.Address { return it.leader.Vault(it.id) }

// Vault is the one for which the step's account sends it, or zero.
func (s *Step) Vault() unit.Address {
	if s.vault == nil {
		return unit.Address{}
	}
	return s.vault.openedVault()
}

// OpensVault reports whether the step's ID gives a vault its address. Every machine must then give it the same one.
func (s *Step) OpensVault() bool { return s.items[0].action.Kind == envelope.OpenVault }
