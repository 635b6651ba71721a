// Package decrees puts a workload's decrees in Halyard's terms.
package decrees

import (
	"slices"

	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// MarginNotice stands for a public network's day.
const MarginNotice = 3 * unit.Second

// life is how long a decree can be sent for. One that expires is drafted again.
const life = 5 * unit.Second

// AllMarkets is g with every market that the workload will list. It serves for their names, ticks and lots.
func AllMarkets(w *workload.Workload, g *genesis.Genesis) *genesis.Genesis {
	if len(w.Listings()) == 0 {
		return g
	}
	all := g.Amendable()
	for _, like := range w.Listings() {
		all.Markets = append(all.Markets, listingLike(g, like))
	}
	return all
}

func listingLike(g *genesis.Genesis, like int) genesis.Market {
	m := g.Markets[like-1]
	m.Name = workload.ListedName(like)
	return m
}

// Backstop is the clerk's account, if a decree will name that as the backstop.
func Backstop(w *workload.Workload) (account genesis.Account, isNamed bool) {
	i := slices.IndexFunc(w.Decrees, func(d workload.Decree) bool { return d.Backstop != 0 })
	if i < 0 {
		return account, false
	}
	var longs float64
	for _, a := range w.Population {
		for _, p := range a.Positions {
			longs += float64(max(p.Size, 0))
		}
	}
	capital := w.Decrees[i].Backstop * longs * float64(workload.StartPrice) / workload.LotsPerContract
	return genesis.Account{Address: signature.KeyOf(keyring.Clerk(w.Seed)).Address(), Collateral: unit.Micros(capital)}, true
}

// Draft makes one of the workload's decrees, given the markets and funds of the moment. All the operators sign it.
func Draft(w *workload.Workload, plan workload.Decree, charters charter.History, now unit.Time, present *halyardv1.GetMarketsResponse) (*charter.Decree, error) {
	terms := charters.Newest()
	a := charter.Amendment{Seats: replacements(w, plan, len(terms.Validators))}
	if plan.ListLike != 0 {
		a.Listings = charter.Listings{charter.Listing(listingLike(terms.Founding(), plan.ListLike))}
	}
	if plan.RaiseMarginsOf != 0 {
		m := terms.Markets[plan.RaiseMarginsOf-1].AsOf(now)
		a.Margins = charter.MarginChanges{charter.ChangeMargins(m.Name, raised(m.Margins(), plan.MarginFactor, now+life+MarginNotice))}
	}
	if plan.ChangeFeesOf != 0 {
		m := &terms.Markets[plan.ChangeFeesOf-1]
		a.Markets = charter.MarketChanges{{Name: m.Name, TakerFee: new(2 * m.TakerFee), MakerFee: new(-m.TakerFee / 2)}}
	}
	if plan.FeeTiers {
		tiers := genesis.FeeTiers{{Volume: 2000 * unit.USD, MakerFee: 50, TakerFee: 300}, {Volume: 20_000 * unit.USD, MakerFee: -30, TakerFee: 150}}
		a.Fees = charter.FeeChanges{Tiers: &tiers, Withdrawal: new(unit.USD / 100)}
	}
	if plan.Backstop != 0 {
		account, _ := Backstop(w)
		a.Backstop = charter.Backstop{
			Account: account.Address, FeeShare: 800_000, MarginShare: 500_000, Slippage: 4000, Cap: min(4*account.Collateral, genesis.MaxMoney),
		}
	}
	if plan.ValidatorsShare != 0 {
		a.Sharing.Validators = new(unit.Decimal(plan.ValidatorsShare * unit.Million))
	}
	if plan.PayOut {
		treasury, err := unit.ParseMicros(present.Treasury)
		if err != nil {
			return nil, err
		}
		first := &w.Population[0]
		a.Payouts = charter.Payouts{
			{To: keyring.Address(w.Seed, first.Number, first.Wallet), Amount: treasury / 4}, {To: genesis.InsuranceAddress, Amount: treasury / 4},
		}
	}
	if plan.Settle != 0 {
		m := &terms.Markets[plan.Settle-1]
		index, err := m.ParsePrice(present.Markets[plan.Settle-1].IndexPrice)
		if err != nil {
			return nil, err
		}
		a.Settlements = charter.Settlements{{Name: m.Name, Price: unit.Micros(index+index/200) * m.Tick}}
	}
	d := &charter.Decree{Genesis: terms.Hash(), Amends: charters.Last(), Expires: now + life, Changes: a.Changes()}
	for seat, v := range terms.Validators {
		if v.Power > 0 {
			d.Sign(terms.ChainID, unit.Validator(seat), keyring.Operator(w.Seed, seat))
		}
	}
	return d, nil
}

func raised(ms genesis.Margins, factor float64, from unit.Time) genesis.Margins {
	times := func(share unit.Decimal) unit.Decimal { return min(unit.Decimal(float64(share)*factor), unit.Million) }
	ms.From, ms.InitialMargin, ms.MaintenanceMargin = from, times(ms.InitialMargin), times(ms.MaintenanceMargin)
	ms.Tiers = slices.Clone(ms.Tiers)
	for i := range ms.Tiers {
		tier := &ms.Tiers[i]
		tier.InitialMargin, tier.MaintenanceMargin = times(tier.InitialMargin), times(tier.MaintenanceMargin)
	}
	return ms
}
