package genesis

import "github.com/halyard-exchange/halyard/protocol/unit"

// These limits on an account are the same in every network.
const (
	// MaxKeys bounds its unexpired trading keys.
	MaxKeys = 16
	// MaxOpenOrders bounds its open orders, whatever its equity.
	MaxOpenOrders = 200_000
	// MinMessageRate is how many actions a second it may send with no equity.
	MinMessageRate = 20
	// AllowanceInterval is how often its own allowance gains an account action.
	AllowanceInterval = 10 * unit.Second
)

// DustBelow is the least equity with which an account may keep keys and settings.
func (r *Rules) DustBelow() unit.Micros { return r.MinDeposit / 10 }
