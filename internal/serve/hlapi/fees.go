package hlapi

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func userFees(p present, user unit.Address) object {
	terms := p.state.Terms()
	view, _ := p.state.View(user)
	tiers := []object{}
	for i, t := range terms.FeeTiers {
		maker, taker := highestFees(terms, i+1)
		tiers = append(tiers, object{
			"ntlCutoff": dollars(t.Volume), "add": ratio(maker), "cross": ratio(taker), "spotAdd": "0.0", "spotCross": "0.0", "trialMinAccountValue": "0.0",
		})
	}
	maker, taker := highestFees(terms, 0)
	ownMaker, ownTaker := highestFees(terms, view.FeeTier)
	return object{
		"userAddRate": ratio(ownMaker), "userCrossRate": ratio(ownTaker),
		"userSpotAddRate": "0.0", "userSpotCrossRate": "0.0", "activeReferralDiscount": "0.0",
		"feeSchedule": object{
			"add": ratio(maker), "cross": ratio(taker), "spotAdd": "0.0", "spotCross": "0.0", "referralDiscount": "0.0",
			"tiers": object{"vip": tiers, "mm": []any{}}, "stakingDiscountTiers": []any{},
		},
		"dailyUserVlm":          []any{}, // The ledger does not tell a maker's volume from a taker's.
		"activeStakingDiscount": object{"bpsOfMaxSupply": "0.0", "discount": "0.0"}, "stakingLink": nil,
		"trial": nil, "feeTrialEscrow": "0.0", "tokenToFeeTrialEscrow": []any{}, "nextTrialAvailableTimestamp": nil,
	}
}

// highestFees are those of a tier in any market: the clients know one rate for all.
func highestFees(terms *genesis.Genesis, tier int) (maker, taker unit.Decimal) {
	maker = -unit.Million
	allSettled := !slices.ContainsFunc(terms.Markets, func(m genesis.Market) bool { return !m.IsSettled() })
	for i := range terms.Markets {
		if m := &terms.Markets[i]; allSettled || !m.IsSettled() {
			maker, taker = max(maker, terms.FeeTiers.MakerFee(m, tier)), max(taker, terms.FeeTiers.TakerFee(m, tier))
		}
	}
	return maker, taker
}
