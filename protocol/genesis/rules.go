package genesis

import "github.com/halyard-exchange/halyard/protocol/unit"

const hour = 3600 * unit.Second

// Rules are the numbers on which all validators must agree.
type Rules struct {
	// BlockInterval is the least time between the cuts of two blocks. It lets
	// a trader turn a time into an expiry height.
	BlockInterval unit.Time `json:"block_interval_us"`
	// A placement is admitted only if its ID is at most NonceBehind before
	// the cut's time, and any action only if at most NonceAhead after it.
	NonceBehind unit.Time `json:"nonce_behind_us"`
	NonceAhead  unit.Time `json:"nonce_ahead_us"`
	// MaxLifetime is how many blocks ahead an order may expire.
	MaxLifetime unit.Height `json:"max_lifetime_blocks"`
	// MinOrderValue is the least notional of an order that is not reduce-only.
	MinOrderValue unit.Micros `json:"min_order_value"`
	// MinDeposit is the least amount that opens an account.
	MinDeposit unit.Micros `json:"min_deposit"`
	// ReportLife is how long a validator's price report counts.
	ReportLife unit.Time `json:"report_life_us"`
	// HaltGap is the time between two cuts that counts as a halt, after which blocks are
	// cancel-only until the validators have caught up. With 0, no gap does.
	HaltGap unit.Time `json:"halt_gap_us"`

	// Funding is paid every FundingInterval, at a pace that would pay the whole
	// premium over FundingPeriod. The premium is that of an order worth
	// ImpactValue, and counts up to MaxPremium either way.
	FundingInterval unit.Time    `json:"funding_interval_us"`
	FundingPeriod   unit.Time    `json:"funding_period_us"`
	ImpactValue     unit.Micros  `json:"impact_value"`
	MaxPremium      unit.Decimal `json:"max_premium"`

	// InsuranceShare is the insurance fund's part of trading fees.
	InsuranceShare unit.Decimal `json:"insurance_share"`
	// LiquidationFee is the share of a liquidated size's value that goes to the fund.
	LiquidationFee unit.Decimal `json:"liquidation_fee"`
	// LiquidationGrace is for how many blocks a solvent account may wait for
	// the book to take its position, before it is deleveraged.
	LiquidationGrace uint32 `json:"liquidation_grace_blocks"`

	// Withdrawals stop for WithdrawalPause after a block whose bankruptcies
	// come to PauseDeficit or more, or in which an index moves by over twice its band.
	PauseDeficit    unit.Micros `json:"pause_deficit"`
	WithdrawalPause unit.Time   `json:"withdrawal_pause_us"`
	// In an hour, withdrawals may exceed deposits by WithdrawalShare of the money
	// in custody, or by WithdrawalFloor if that is more.
	WithdrawalShare unit.Decimal `json:"withdrawal_share"`
	WithdrawalFloor unit.Micros  `json:"withdrawal_floor"`

	// An account may keep one order open for each EquityPerOrder that it has,
	// and send one more message a second for each EquityPerMessage.
	EquityPerOrder   unit.Micros `json:"equity_per_order"`
	EquityPerMessage unit.Micros `json:"equity_per_message"`

	// DecreeNotice is how many blocks after a decree's its charter begins. With 0 it is about a minute: see charter.NoticeOf.
	DecreeNotice unit.Height `json:"decree_notice_blocks,omitzero"`
	// MarginNotice is how long a decree's higher margins must wait. With 0 it is a day.
	MarginNotice unit.Time `json:"margin_notice_us,omitzero"`
}

// CounterLag is how far behind the clock Hyperliquid's Rust SDK lets its nonces fall. From protocol 4,
// an EIP-712 request to trade may be so much older than NonceBehind.
const CounterLag = 300 * unit.Second

// DefaultRules suit a public network, but for WithdrawalFloor, which suits a test network. The commands that found a real one lower it.
func DefaultRules() Rules {
	return Rules{
		BlockInterval: UsualInterval,
		NonceBehind:   30 * unit.Second,
		NonceAhead:    5 * unit.Second,
		MaxLifetime:   30 * 24 * 3600 * 4,
		MinOrderValue: 1 * unit.USD,
		MinDeposit:    10 * unit.USD,
		ReportLife:    10 * unit.Second,
		HaltGap:       5 * unit.Second,

		FundingInterval: hour,
		FundingPeriod:   8 * hour,
		ImpactValue:     10_000 * unit.USD,
		MaxPremium:      40_000,

		InsuranceShare:   500_000,
		LiquidationFee:   5_000,
		LiquidationGrace: 5,

		PauseDeficit:    10_000 * unit.USD,
		WithdrawalPause: 300 * unit.Second,
		WithdrawalShare: 100_000,
		WithdrawalFloor: 5_000_000 * unit.USD,

		EquityPerOrder:   5 * unit.USD,
		EquityPerMessage: 100 * unit.USD,
	}
}

func (r *Rules) validate(c *checker) {
	within(c, "block_interval_us", r.BlockInterval, 10*unit.Millisecond, unit.Second)
	within(c, "nonce_behind_us", r.NonceBehind, unit.Second, hour)
	within(c, "nonce_ahead_us", r.NonceAhead, unit.Second, hour)
	within(c, "max_lifetime_blocks", r.MaxLifetime, 1, 1<<31)
	within(c, "min_order_value", r.MinOrderValue, 0, MaxMoney)
	within(c, "min_deposit", r.MinDeposit, 1, MaxMoney)
	within(c, "report_life_us", r.ReportLife, unit.Second, hour)
	within(c, "halt_gap_us", r.HaltGap, 0, hour)
	// With a shorter gap, every block would follow a halt and be cancel-only.
	c.require(r.HaltGap == 0 || r.HaltGap >= 2*r.BlockInterval, "halt_gap_us is %d; it must be 0, or at least twice block_interval_us", r.HaltGap)
	within(c, "funding_period_us", r.FundingPeriod, unit.Second, 24*hour)
	within(c, "funding_interval_us", r.FundingInterval, unit.Second, r.FundingPeriod)
	within(c, "impact_value", r.ImpactValue, 1, MaxMoney)
	within(c, "max_premium", r.MaxPremium, 0, unit.Million/10)
	within(c, "insurance_share", r.InsuranceShare, 0, unit.Million)
	within(c, "liquidation_fee", r.LiquidationFee, 0, unit.Million/10)
	within(c, "liquidation_grace_blocks", r.LiquidationGrace, 0, 1<<20)
	within(c, "pause_deficit", r.PauseDeficit, 1, MaxMoney)
	within(c, "withdrawal_pause_us", r.WithdrawalPause, 0, 24*hour)
	within(c, "withdrawal_share", r.WithdrawalShare, 0, unit.Million)
	within(c, "withdrawal_floor", r.WithdrawalFloor, 1, MaxMoney)
	within(c, "equity_per_order", r.EquityPerOrder, 1, MaxMoney)
	within(c, "equity_per_message", r.EquityPerMessage, 1, MaxMoney)
	if r.DecreeNotice != 0 {
		within(c, "decree_notice_blocks", r.DecreeNotice, 16, 1<<24)
	}
	within(c, "margin_notice_us", r.MarginNotice, 0, 30*24*hour)
}

// TargetAhead is how far after a block's time the ID that a cancel, a shrink or a replacement names may be.
func (r *Rules) TargetAhead() unit.Time { return 3 * r.NonceAhead }
