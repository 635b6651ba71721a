package rota

import (
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A validator whose strain is n above the median rests for n² times strainRest, up to longestStrainRest. Each block
// renews the rest while the strain lasts. So it need only bridge the lulls of a slow spell, and a book that was busy
// catching up soon has turns again.
const (
	strainRest        = 2 * unit.Second
	longestStrainRest = 8 * unit.Second
)

// restForStrain rests the validators that say that they match more slowly than most, before a turn has to show it.
// A liar gains nothing by it: these rests are short, and have the same limit on places as all others.
func (r *Rota) restForStrain(l Ledger) {
	reports := l.Reports
	strainOf := func(v int) int {
		if v >= len(reports) || reports[v] == nil {
			return 0
		}
		return reports[v].Load.Strain()
	}
	usual := medianOfReady(r, strainOf)
	for _, v := range r.those(r.isReady) {
		excess := unit.Time(max(strainOf(v)-usual, 0))
		s, earned := &r.seats[v], min(excess*excess*strainRest, longestStrainRest)
		s.rest = max(s.rest, earned)
		if earned == longestStrainRest && l.Protocol >= genesis.Protocol5 {
			s.ailing = max(s.ailing, earned)
		}
	}
}
