package rota

import (
	"math"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/genesis"
)

func TestNoRotaIsLargerThanMaxBytes(t *testing.T) {
	fullest := seat{isReady: true, hasWasted: true, strikes: maxStrikes, rest: firstStrikeRest << (2 * (maxStrikes - 1)), ailing: excusedRest, cost: maxCost}
	for _, n := range []int{1, 60, genesis.MaxValidators} {
		r := &Rota{seats: slices.Repeat([]seat{fullest}, n), drawn: math.MaxUint64, failed: math.MaxInt}
		for _, v := range r.validatorFields() {
			*v = n - 1
		}
		for _, at := range r.timeFields() {
			*at = math.MaxInt64
		}
		if got := len(r.Append(nil)); got > MaxBytes(n) {
			t.Errorf("the rota of %d validators has %d bytes, over %d", n, got, MaxBytes(n))
		}
	}
}
