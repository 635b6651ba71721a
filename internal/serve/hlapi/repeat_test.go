package hlapi

import (
	"net/http"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestARepeatOfThePaymentThatClosedAnAccountIsReplayed(t *testing.T) {
	v := newChain(t).serve()
	leverage := v.rest(ana, envelope.Action{Kind: envelope.SetLeverage, Account: &envelope.AccountAction{Leverage: 5}})
	everything := v.rest(ana, payment(ben.Address(), 100_000*unit.USD))
	v.post("/exchange", everything.json).is(http.StatusOK).has("code", "replayed")
	v.post("/exchange", leverage.json).is(http.StatusGatewayTimeout).says("response", "does not exist")
	v.post("/exchange", v.sign(nobody, payment(ben.Address(), unit.USD)).json).is(http.StatusOK).has("code", "unknown_account")
}

func TestARefusedRepeatIsLookedUpHoweverManyComeTogether(t *testing.T) {
	v := newChain(t).serve(func(s *Server) { s.lookups = rate.NewLimiter(0, 0) })
	order := v.rest(ana, buy(100, 1000, ioc))
	v.rest(ana, payment(ben.Address(), 99_900*unit.USD))
	v.post("/exchange", order.json).is(http.StatusOK).has("code", "replayed")
	v.post("/exchange", v.sign(ana, buy(100, 1000, ioc)).json).has("response.data.statuses.0.code", "insufficient_margin")
}

func TestAnOldRequestThatHistoryCannotFindIsCalledUnknown(t *testing.T) {
	v := newChain(t).serve()
	longAgo := unit.TimeOf(time.Now()) - 2*hour
	margin := envelope.Action{Kind: envelope.MoveMargin, Account: &envelope.AccountAction{Amount: unit.USD}}
	v.post("/exchange", v.signAt(longAgo, ana, margin).json).is(http.StatusGatewayTimeout).says("response", "Invalid nonce")
	// It may be an API wallet that has since been replaced and forgotten.
	v.post("/exchange", v.signAt(longAgo, nobody, buy(1, 990)).json).is(http.StatusGatewayTimeout).says("response", "does not exist")
}

func TestARepeatOfATWAPIsReplayedAfterTheIndexHasFallen(t *testing.T) {
	c := newChain(t, func(g *genesis.Genesis) { g.Rules.MinOrderValue = 990 * unit.USD })
	v := c.serve(func(s *Server) { s.lookups = rate.NewLimiter(0, 0) })
	twap := v.rest(ana, buyOverFiveMinutes(11))
	v.SetPrices(98_000, 98_000, 98_000)
	v.commit()
	v.post("/exchange", twap.json).is(http.StatusOK).has("code", "replayed")
	v.post("/exchange", v.sign(ana, buyOverFiveMinutes(11)).json).is(http.StatusOK).has("code", "below_minimum")
}

func TestARequestFromBeforeItsSignersAccountMayBeThatOfAForgottenWallet(t *testing.T) {
	v := newChain(t).serve()
	longAgo := unit.TimeOf(time.Now()) - 2*hour
	v.rest(ana, payment(nobody.Address(), 1000*unit.USD))
	v.post("/exchange", v.signAt(longAgo, nobody, buy(1, 990)).json).is(http.StatusGatewayTimeout).says("response", "Invalid nonce")
	v.post("/exchange", v.signAt(longAgo, ana, buy(1, 990)).json).is(http.StatusOK).has("code", "nonce_too_old")
}

// spentAccount is a node at which every envelope is beyond its account's rate.
type spentAccount struct{ *chain }

func (spentAccount) Publish(*envelope.Envelope) error {
	return refusal.Errorf(refusal.RateLimited, "slow down")
}

func TestARepeatIsNotPlainlyRefusedForItsAccountsRate(t *testing.T) {
	c := newChain(t)
	v := c.serveAs(spentAccount{c}, func(s *Server) { s.lookups = rate.NewLimiter(0, 0) })
	order := v.rest(ana, buy(1, 990))
	leverage := v.rest(ana, envelope.Action{Kind: envelope.SetLeverage, Account: &envelope.AccountAction{Leverage: 5}})
	v.post("/exchange", order.json).is(http.StatusOK).has("code", "replayed")
	v.post("/exchange", leverage.json).is(http.StatusGatewayTimeout).says("response", "rate_limited")
	v.post("/exchange", v.sign(ana, buy(1, 990)).json).is(http.StatusOK).has("code", "rate_limited")
}
