package trader

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/pflag"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The terms of a backstop, unless others are given. Its slippage is what it earns of the usual liquidation fee.
const (
	usualFeeShare    unit.Decimal = 800_000
	usualMarginShare unit.Decimal = 500_000
	usualSlippage    unit.Decimal = 4000
)

type backstopFlags struct {
	account                         string
	caps                            []string
	feeShare, marginShare, slippage *unit.Decimal
}

func (f *backstopFlags) define(flags *pflag.FlagSet) {
	flags.StringVar(&f.account, "backstop", "", "name the account of this `ADDRESS` as the backstop, with all its terms anew; it needs --backstop-cap")
	flags.StringSliceVar(&f.caps, "backstop-cap", nil, "the `DOLLARS` that it may hold in each market, and NAME=DOLLARS for those that differ")
	flags.Func("backstop-fee-share", "its `SHARE` of the liquidation fee (default 80%)", setTo(&f.feeShare, parseShare))
	flags.Func("backstop-margin-share", "the `SHARE` of its equity that it may use as margin (default 50%)", setTo(&f.marginShare, parseShare))
	flags.Func("backstop-slippage", "how far from the index it may sell, as a `SHARE` of it (default 0.4%)", setTo(&f.slippage, parseShare))
}

func (f *backstopFlags) addTo(a *charter.Amendment) (err error) {
	if f.account == "" && f.caps == nil && cmp.Or(f.feeShare, f.marginShare, f.slippage) == nil {
		return nil
	}
	b := charter.Backstop{
		FeeShare: *cmp.Or(f.feeShare, new(usualFeeShare)), MarginShare: *cmp.Or(f.marginShare, new(usualMarginShare)),
		Slippage: *cmp.Or(f.slippage, new(usualSlippage)),
	}
	if b.Account, err = unit.ParseAddress(f.account); err != nil {
		return fmt.Errorf("%w: the backstop's terms need --backstop and its address", usage.Err)
	}
	general := 0
	for _, text := range f.caps {
		name, dollars, isNamed := strings.Cut(text, "=")
		if !isNamed {
			dollars = text
		}
		amount, err := ParseDollars(dollars)
		switch {
		case err != nil:
			return explainForm(err, "--backstop-cap: %q is neither DOLLARS nor NAME=DOLLARS", text)
		case isNamed:
			b.Caps = append(b.Caps, charter.MarketCap{Name: name, Cap: amount})
		default:
			b.Cap = amount
			general++
		}
	}
	if general != 1 {
		return fmt.Errorf("%w: --backstop-cap needs one amount with no name, which may be 0, for the other markets", usage.Err)
	}
	a.Backstop = b
	return CheckAddress(f.account)
}
