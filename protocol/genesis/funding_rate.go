package genesis

import (
	"math/big"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// FormatFundingRate writes the share of a position's value that one payment at a premium comes to. It is rounded toward
// zero to twelve decimals, since the six of a Decimal leave a small rate with one digit or none.
func (r *Rules) FormatFundingRate(premium unit.Decimal) string {
	trillionths := new(big.Int).Mul(big.NewInt(int64(premium)*unit.Million), big.NewInt(int64(r.FundingInterval)))
	trillionths.Quo(trillionths, big.NewInt(int64(r.FundingPeriod)))
	digits := new(big.Rat).SetFrac(trillionths, big.NewInt(unit.Million*unit.Million)).FloatString(12)
	return strings.TrimSuffix(strings.TrimRight(digits, "0"), ".")
}
