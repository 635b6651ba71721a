package explain

import (
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// notOfBlocks are the codes that no outcome has. Whoever refuses with one of them gives its own words.
var notOfBlocks = map[string]bool{
	"malformed": true, "too_large": true, "bad_signature": true, "off_tick": true,
	"reserved": true, "overloaded": true, "catching_up": true, "not_kept": true, "unknown_outcome": true,
}

func TestEveryCodeOfABlockIsExplained(t *testing.T) {
	g := testkit.Genesis(1, 2)
	order := &envelope.Action{Kind: envelope.Place}
	leverage := &envelope.Action{Kind: envelope.SetLeverage, Account: &envelope.AccountAction{}}
	for code := refusal.Code(1); !strings.HasPrefix(code.String(), "code_"); code++ {
		action := order
		if code == refusal.BadLeverage {
			action = leverage
		}
		if code == refusal.BadRequest {
			action = &envelope.Action{Kind: envelope.CancelAfter}
		}
		if text := Refusal(g, action, code); (text == unexplained) != notOfBlocks[code.String()] || strings.Contains(text, "%!") {
			t.Errorf("%v: %s", code, text)
		}
	}
}

func TestTheLimitsAreThisNetworks(t *testing.T) {
	g := testkit.Genesis(1, 2)
	g.Rules.EquityPerOrder, g.Rules.MinDeposit, g.Rules.MinOrderValue = 7*unit.USD, 30*unit.USD, 3*unit.USD
	g.Markets[1].InitialMargin, g.Markets[1].Band = unit.Million/8, 25_000
	order := envelope.Action{Kind: envelope.Place, Order: envelope.Order{Market: 1}}
	account := func(kind envelope.Kind, leverage uint16) envelope.Action {
		return envelope.Action{Kind: kind, Account: &envelope.AccountAction{Market: 1, Leverage: leverage}}
	}
	for _, c := range []struct {
		action envelope.Action
		code   refusal.Code
		want   string
	}{
		{order, refusal.TooManyOrders, "for each $7 of equity"},
		{order, refusal.BelowMinimum, "worth at least $3 "},
		{order, refusal.OutsideBand, "M1 trades only within 2.5% of"},
		{account(envelope.Withdraw, 0), refusal.BelowMinimum, "must keep $30,"},
		{account(envelope.Transfer, 0), refusal.BadAmount, "at least $30"},
		{account(envelope.SetLeverage, 9), refusal.BadLeverage, "choose from 1 to 8"},
		{account(envelope.SetLeverage, 8), refusal.BadLeverage, "close the M1 position first"},
		{account(envelope.SetLeverage, 8), refusal.InsufficientFunds, "needs $3 "},
	} {
		if text := Refusal(g, &c.action, c.code); !strings.Contains(text, c.want) {
			t.Errorf("%v: %q lacks %q", c.code, text, c.want)
		}
	}
}
