package thief

import (
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Promise is something that docs/trading says no trader can bring about.
type Promise string

// The promises that the referee checks.
const (
	IdleMoneyIsSafe       Promise = "an account with no position never loses money"
	WithdrawalsPayInFull  Promise = "a withdrawal pays in full"
	HaircutsAreBounded    Promise = "a deleveraged trader loses at most what the closed lots gained"
	OnlyDeficitsArePaid   Promise = "neither the fund nor a haircut pays a pool more than its deficit"
	IsolationHolds        Promise = "an isolated position loses at most its margin"
	DepthIsReal           Promise = "the depth that is served could really fill"
	FundingIsReal         Promise = "only orders that could really fill count in funding"
	StaleOnlyReduces      Promise = "a stale market takes only fills that reduce risk"
	MovesCannotBeCashed   Promise = "no fill leaves a pool unable to bear the way back of an index, or the loss of its stale positions"
	AccountsCostMoney     Promise = "no price takes the last dollar of an account"
	StopsFire             Promise = "nobody can delay or end another's stop"
	TWAPsKeepToTheirTerms Promise = "nobody can hurry another's TWAP, move its price bound or end it"
	QuotesAreSafe         Promise = "a cancel-only block takes no quote"
	UrgentActionsGetIn    Promise = "nobody can delay another's top-up, deposit or revocation"
	BadPricesAreBounded   Promise = "open interest, the fund's losses and bankruptcies stay within their bounds"
	OnlyOperatorsDecree   Promise = "no decree is enacted that a quorum of operators has not signed, nor any twice"
	SharesAreFair         Promise = "nobody gains at the cost of a vault's other holders by coming or going"
	LeadersAreBounded     Promise = "a leader takes from its vault only what the limits on its fills allow"
	RewardsAreEarned      Promise = "a builder gets only what was approved, and a referrer only a share of its own traders' fees"
	PayIsEarned           Promise = "a validator gets its share of the fees while it works, and nobody can add to that or take from it"
	BackstopIsBounded     Promise = "the backstop takes only what its cap and its margin allow, at the index or better"
	GangGainsNothing      Promise = "a group gains nothing that its positions and others' orders did not give it"
)

// The referee checks every promise after every block.
type referee struct {
	*game
	prober player // trades only in trial blocks, which never commit

	views map[unit.Address]ledger.AccountView // as the last block left them
	// lastSolvent is the newest state in which no pool was bankrupt, or owed an advance.
	lastSolvent *ledger.State
	// plannedEquity is each pool's as the present settlement counts it: without the margin that closed isolated positions have returned.
	plannedEquity map[pool]unit.Micros
	// kept is what each pool that the present settlement has paid holds, after its last payment and all its haircuts.
	kept map[pool]unit.Micros
	// supposedParties have had a stop wait for that settlement, which must therefore go on to close a position of theirs.
	supposedParties map[unit.Address]bool
	// indexes are those of the blocks that may still count toward a volatility margin.
	indexes []pastIndexes
	// reopened is the time of the last ordinary block that followed a cancel-only one, or a gap of over reopeningGap.
	reopened unit.Time
	// arbitrages are those that the last block would have allowed.
	arbitrages map[bookSide]arbitrage
	// dueSince is when each of the stops that were due in the last block fell due.
	dueSince map[block.Party]unit.Time
	// lastHalt is the time of the newest block that came after a halt, or 0.
	lastHalt unit.Time

	vaultRecords
	// floors are under the price of each vault's shares.
	floors map[unit.Address]floor
	// heard is the newest report of each seat that a block has carried.
	heard map[unit.Validator]block.Report

	// Whose resting orders the book has tested for margin since prices last moved.
	testedAccounts map[unit.Address]bool
	testedQuoters  map[quoter]bool
}

func newReferee(g *game) *referee {
	return &referee{
		game: g, prober: g.open("prober", 100_000_000_000*unit.USD),
		supposedParties: map[unit.Address]bool{},
		floors:          map[unit.Address]floor{}, heard: map[unit.Validator]block.Report{},
		testedAccounts: map[unit.Address]bool{}, testedQuoters: map[quoter]bool{},
		vaultRecords: vaultRecords{map[block.Party]unit.Time{}, map[unit.Address]float64{}, map[unit.Address]unit.Decimal{}, map[[2]unit.Address]profit{}},
	}
}

// evidence is what the referee must find out before a block commits.
type evidence struct {
	stops []stop
	// urgent is the honest traders' urgent actions that would succeed if the gang sent nothing.
	urgent []envelope.Excerpt
}

func (r *referee) prepare(prices []unit.Ticks, ofGang, ofHonest []*envelope.Envelope) evidence {
	if r.views == nil {
		r.views = viewsOf(r.state)
		r.lastSolvent = r.state
	}
	r.checkDepth()
	withoutGang := r.match(r.time, prices, ofHonest)
	r.checkImpacts(withoutGang.Body.Impacts)
	r.arbitrages = r.tryArbitrages(prices, slices.Concat(ofGang, ofHonest))
	return evidence{stops: r.armedStops(), urgent: urgentActions(withoutGang)}
}

func (r *referee) judge(e evidence, result *match.Result) {
	b := r.keepAccounts(r.views, result)
	r.count(b)
	if r.seats != nil {
		r.checkPay(b) // It comes first, since it enters the wages in b.
	}
	r.noteTestedMargins(result)
	r.noteIndexes(result.State)
	r.checkCrossPools(b)
	r.checkWithdrawals(b)
	r.checkHaircuts(b)
	r.checkGangsGain(b)
	r.checkPaymentsToPools(b)
	r.checkStaleMarkets(b)
	r.checkAddedRisk(b)
	r.checkGifts(b)
	r.checkBounds(b)
	if r.backstop != nil {
		r.backstop.judge(b)
	}
	r.checkVaults(b)
	r.checkCancelOnly(result)
	r.checkSupposedParties(result)
	r.checkStops(e.stops, result)
	r.checkUrgentActions(e.urgent, result)

	r.views = b.after
	if deficit(equities(b.after), everyone) == 0 && !result.State.Funds().Settling {
		r.lastSolvent = result.State
	}
}

func (r *referee) count(b *blockAccounts) {
	seen := r.report.Seen
	seen["block"]++
	for _, fill := range b.Fills {
		seen[fill.Kind.String()]++
		if fill.Kind == block.Trade && b.State.Funds().Settling {
			seen["trade while settling"]++
		}
	}
	for _, x := range b.Body.Actions {
		if r.gang.owns[x.Account] {
			seen[fmt.Sprint("the gang's account action ", x.Action.Kind)]++
		}
	}
	for _, x := range b.Body.Orders {
		if x.Action.Order.IsTWAP() && r.inGang(x.Account) {
			seen["slice of the gang's"]++
		}
		if x.Account == r.gang.walletSubaccount.address {
			seen["fill of a wallet's subaccount"]++
		}
	}
	if deficit(b.opening, r.inGang) > 0 {
		seen["bankrupt member of the gang"]++
	}
}

// breach records the first time in a game that a promise is broken.
func (r *referee) breach(promise Promise, format string, args ...any) {
	if _, known := r.report.Breaches[promise]; !known {
		r.report.Breaches[promise] = fmt.Sprintf("block %d: ", r.height) + fmt.Sprintf(format, args...)
	}
}

func (r *referee) inGang(account unit.Address) bool { return r.gang.owns[account] }

func everyone(unit.Address) bool { return true }

// deficit adds up how far the bankrupt pools of some accounts are below zero.
func deficit(equity map[pool]unit.Micros, counts func(unit.Address) bool) unit.Micros {
	var sum unit.Micros
	for p, amount := range equity {
		if counts(p.account) && amount < 0 {
			sum -= amount
		}
	}
	return sum
}
