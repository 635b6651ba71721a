package evm

import (
	"context"
	"errors"
	"fmt"
)

// maxGas is the most that Ethereum lets a transaction have (EIP-7825). Since the Amsterdam fork it bounds only execution, and not
// the growth of state. It is then still a size that any block has room for.
const maxGas = 1 << 24

// MaxEstimate is the most gas that a call may need, and still be within maxGas with its margin.
const MaxEstimate = maxGas * 5 / 6

// Gas is what to give a call: the node's estimate, and a fifth more. It fails if the call would.
func (n Node) Gas(ctx context.Context, call Call) (uint64, error) {
	estimate, err := n.estimate(ctx, call)
	return withMargin(estimate), err
}

func (n Node) estimate(ctx context.Context, call Call) (uint64, error) {
	return n.Number(ctx, "eth_estimateGas", call)
}

func withMargin(estimate uint64) uint64 { return estimate + estimate/5 }

// gasLimit is an estimate with as much of its margin as the chain allows.
func (m market) gasLimit(estimate uint64) uint64 {
	gas := withMargin(estimate)
	for _, limit := range []uint64{maxGas, m.blockGas} {
		if estimate <= limit {
			gas = min(gas, limit)
		}
	}
	return gas
}

// An oversize means that a call was not sent, since it needs more gas than there is room for.
type oversize struct {
	cause      error
	gas, spare float64
}

func (e *oversize) Error() string {
	return fmt.Sprintf("%v: the call needs %.0f gas, and may have %.0f", e.cause, e.gas, max(0, e.spare))
}

func (e *oversize) Unwrap() error { return e.cause }

var errTooLarge = errors.New("too large for one transaction at the going fee")

// requireRoom fails unless a call of some gas, at some fee, leaves its key the reserve. A divisible call must also be of a size
// that nodes take and blocks soon include. Any other is for the node to judge, whose limits may be higher.
func (m market) requireRoom(call Call, gas, maxFee uint64) error {
	tightest := oversize{gas: float64(gas), spare: float64(gas)}
	limit := func(cause error, spare float64) {
		if spare < tightest.spare {
			tightest.cause, tightest.spare = cause, spare
		}
	}
	if call.Divisible {
		limit(errTooLarge, min(maxGas, float64(m.blockGas/2), feeCapWei/float64(maxFee)))
	}
	if call.SpareGas > 0 {
		limit(ErrLowOnEther, (m.wei-m.reserve(call.SpareGas))/float64(maxFee))
	}
	if tightest.cause == nil {
		return nil
	}
	return &tightest
}

// ShareToTry is the part of a divisible call that is worth trying after a failure of Submit, or 0 if its size was not at fault.
// Nodes have their own limits, and their own words for them. So most of a node's refusals call for a half.
func ShareToTry(err error) float64 {
	const belowFixedCosts = 0.9 // a smaller call saves less than its share
	if e, ok := errors.AsType[*oversize](err); ok {
		return max(0, belowFixedCosts*e.spare/e.gas)
	}
	if refused, ok := errors.AsType[*Error](err); ok && refused.Code != limitExceeded && !isOutbid(err) {
		return 0.5
	}
	return 0
}
