package transfer

import (
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Survey is what each validator that answered says that it has.
type Survey struct {
	Validators genesis.Validators
	Offers     map[unit.Validator]*Offer
}

// Best is the newest usable checkpoint for which f+1 vouch, and who they are.
func (s Survey) Best(usable func(unit.Height) bool) (best Checkpoint, donors []unit.Validator) {
	vouchers, power := map[Checkpoint][]unit.Validator{}, map[Checkpoint]int64{}
	for _, v := range slices.Sorted(maps.Keys(s.Offers)) {
		for _, c := range s.Offers[v].Checkpoints {
			if !slices.Contains(vouchers[c], v) {
				vouchers[c], power[c] = append(vouchers[c], v), power[c]+s.Validators[v].Power
			}
		}
	}
	for c, vs := range vouchers {
		if power[c] >= s.Validators.OneHonest() && c.Height > best.Height && usable(c.Height) {
			best, donors = c, vs
		}
	}
	return best, donors
}
