package history

import "github.com/halyard-exchange/halyard/protocol/unit"

// A Return says how a vault's holders have done up to some time.
type Return struct {
	Time     unit.Time
	Growth   unit.Decimal // of a dollar that it had when it was opened
	Drawdown unit.Decimal // the share by which that is below its highest so far
}

// ReturnsOf follows the price of a vault's share. Its equity and profit would not do, since
// its leader chooses how much money is in it between two valuations.
func ReturnsOf(valuations []Valuation) (returns []Return) {
	highest := unit.Decimal(unit.Million)
	for i := range valuations {
		if v := &valuations[i]; v.IsVault {
			highest = max(highest, v.SharePrice)
			returns = append(returns, Return{Time: v.Time, Growth: v.SharePrice, Drawdown: fallOf(v.SharePrice, highest)})
		}
	}
	return returns
}
