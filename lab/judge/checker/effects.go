package checker

import (
	"fmt"
	"iter"
	"strings"

	"github.com/halyard-exchange/halyard/lab/workload"
)

// An Effect is something that a workload's variety is meant to bring about. The checker counts each
// from the committed blocks, since a check that met no case shows nothing.
type Effect uint8

// The effects.
const (
	StopFilled Effect = iota
	TakeProfitFilled
	EntryExitFilled
	PositionExitFilled
	ExitEndedWithSibling
	ExitEndedWithPosition
	ReplacementPlaced
	ReplacementDropped
	IsolatedFilled
	IsolatedClosedByForce
	MarginMoved
	KeyFilled
	WalletFilled
	KeyRevoked
	DeadKeyDropped
	AllowanceRefused
	DustStripped
	WithdrawalPaid
	CashNegative
	SliceFilled

	// Those of desks.
	ShrunkFilled
	ShrunkAway
	CutMoveFilled
	QuoteReplaced
	QuotePulled
	QuoteSwitchedOff
	TakerStopped

	// Those of vaults.
	RequestWaited
	ClosedForWithdrawal
	ReducedBelowFloor
	CommissionPaid
	Distributed
	VaultEnded
	BuilderPaid
	ReferrerPaid
	RewardsClaimed
	effectCount
)

// A required effect is one that a run with variety fails without. The others need several requests
// to arrive on time, which a fault can prevent.
var effects = [effectCount]struct {
	name     string
	required bool
}{
	SliceFilled:           {"slices_of_twaps", true},
	StopFilled:            {"stop_fills", true},
	TakeProfitFilled:      {"take_profit_fills", true},
	EntryExitFilled:       {"fills_of_an_orders_exits", true},
	PositionExitFilled:    {"fills_of_a_positions_exits", true},
	ExitEndedWithSibling:  {"exits_ended_by_a_sibling", false},
	ExitEndedWithPosition: {"exits_ended_with_a_position", false},
	ReplacementPlaced:     {"replacements_placed", true},
	ReplacementDropped:    {"replacements_too_late", false},
	IsolatedFilled:        {"isolated_fills", true},
	IsolatedClosedByForce: {"isolated_closes_by_force", false},
	MarginMoved:           {"moves_of_margin", true},
	KeyFilled:             {"fills_by_trading_keys", true},
	WalletFilled:          {"fills_by_api_wallets", true},
	KeyRevoked:            {"keys_revoked", true},
	DeadKeyDropped:        {"orders_dropped_for_their_keys", false},
	AllowanceRefused:      {"actions_beyond_the_allowance", true},
	DustStripped:          {"accounts_stripped_as_dust", true},
	WithdrawalPaid:        {"withdrawals_paid", true},
	CashNegative:          {"samples_with_negative_cash", false},
	ShrunkFilled:          {"fills_of_shrunk_orders", true},
	ShrunkAway:            {"orders_shrunk_away", false},
	CutMoveFilled:         {"fills_of_what_a_move_had_left", true},
	QuoteReplaced:         {"quotes_ended_by_a_mass_quote", true},
	QuotePulled:           {"quotes_pulled_by_protection", true},
	QuoteSwitchedOff:      {"quotes_ended_by_their_switch", true},
	TakerStopped:          {"takers_stopped_at_own_orders", true},
	RequestWaited:         {"requests_to_vaults_that_waited", true},
	ClosedForWithdrawal:   {"fills_for_withdrawals", true},
	ReducedBelowFloor:     {"fills_below_a_vaults_floor", false},
	CommissionPaid:        {"commissions", false},
	Distributed:           {"distributions", true},
	VaultEnded:            {"vaults_ended", false},
	BuilderPaid:           {"fees_to_builders", true},
	ReferrerPaid:          {"shares_to_referrers", true},
	RewardsClaimed:        {"claims_of_rewards", true},
}

func (e Effect) String() string { return effects[e].name }

// counts are those of the effects that the workload is meant to have.
func (v *Verdict) counts() iter.Seq2[Effect, int] {
	return func(yield func(Effect, int) bool) {
		for e := range effectCount {
			isMeant := e < ShrunkFilled || e < RequestWaited && v.hasDesks || e >= RequestWaited && v.hasVaults
			if isMeant && !yield(e, v.Effects[e]) {
				return
			}
		}
	}
}

// Variety is the count of each effect by its name, or nil if the workload has no variety.
func (v *Verdict) Variety() map[string]int {
	if !v.hasVariety {
		return nil
	}
	counts := map[string]int{}
	for e, count := range v.counts() {
		counts[e.String()] = count
	}
	return counts
}

// missingVariety is an error if the workload has variety, and some of it never took effect.
func (v *Verdict) missingVariety() error {
	var missing []string
	for e, count := range v.counts() {
		if v.hasVariety && effects[e].required && count == 0 {
			missing = append(missing, e.String())
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return fmt.Errorf("variety_missing: the run had no %s", strings.Join(missing, ", "))
}

func (v *Verdict) describeEffects(b *strings.Builder) {
	if !v.hasVariety {
		return
	}
	b.WriteString("\nvariety:\n")
	for e, count := range v.counts() {
		fmt.Fprintf(b, "  %-31s %7d\n", e, count)
	}
}

func (c *checker) isSpecialist(t *trader) bool {
	return t.number > 0 && int(t.number) <= len(c.Workload.Population) &&
		c.Workload.Account(int(t.number)).Role == workload.Specialist
}
