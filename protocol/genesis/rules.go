package genesis

import "github.com/halyard-exchange/halyard/protocol/unit"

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
}

// DefaultRules suit a public network.
func DefaultRules() Rules {
	return Rules{
		BlockInterval: 500 * unit.Millisecond,
		NonceBehind:   30 * unit.Second,
		NonceAhead:    5 * unit.Second,
		MaxLifetime:   30 * 24 * 3600 * 2,
		MinOrderValue: 1 * unit.USD,
		MinDeposit:    10 * unit.USD,
		ReportLife:    10 * unit.Second,
	}
}

func (r *Rules) validate(c *checker) {
	const hour = 3600 * unit.Second
	within(c, "block_interval_us", r.BlockInterval, 10*unit.Millisecond, unit.Second)
	within(c, "nonce_behind_us", r.NonceBehind, unit.Second, hour)
	within(c, "nonce_ahead_us", r.NonceAhead, unit.Second, hour)
	within(c, "max_lifetime_blocks", r.MaxLifetime, 1, 1<<31)
	within(c, "min_order_value", r.MinOrderValue, 0, MaxMoney)
	within(c, "min_deposit", r.MinDeposit, 1, MaxMoney)
	within(c, "report_life_us", r.ReportLife, unit.Second, hour)
}
