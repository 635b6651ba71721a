package hlapi

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A network that takes Hyperliquid's clients need not take the signatures that move real money there. While it does, those
// clients sign for Mainnet here, and what anyone signed on Hyperliquid in the last half minute is good here too.
func TestAPaymentSignedForHyperliquidsMainnetIsNotMadeHere(t *testing.T) {
	for name, domains := range map[string]func(string) genesis.Domains{
		"control: the default of halyard genesis": genesis.OwnDomains, "a devnet, or --stock-domains": genesis.StockDomains,
	} {
		t.Run(name, func(t *testing.T) {
			v := newChain(t, func(g *genesis.Genesis) { g.EIP712 = domains(g.ChainID) }).serve()
			const arbitrum = 42161
			payment := &eip712.Message{
				Type: eip712.USDSend, Domain: "Mainnet", ChainID: arbitrum, Nonce: uint64(v.nonce.Add(1)),
				Destination: ben.Address().String(), Amount: "5000",
			}
			if answer := v.trade(signed{json: hyperliquid.SignMessage(ana, payment).JSON()}); answer.at("status") == "ok" {
				t.Errorf("the payment was made, and its payee has %s", v.about(ben, "clearinghouseState").at("marginSummary.accountValue"))
			}
		})
	}
}

func TestWhoeverSignsForMainnetIsToldWhatToChange(t *testing.T) {
	for _, accepted := range []bool{false, true} {
		v := newChain(t, func(g *genesis.Genesis) {
			if accepted {
				g.EIP712 = genesis.MainnetDomains(g.ChainID)
			}
		}).serve()
		order := must(hyperliquid.MessageOf(v.Genesis, unit.ID(v.nonce.Add(1)*1000), buy(1, 990)))
		order.Domain = "a"
		payment := &eip712.Message{
			Type: eip712.USDSend, Domain: "Mainnet", ChainID: 1, Nonce: uint64(v.nonce.Add(1)), Destination: ben.Address().String(), Amount: "50",
		}
		for _, m := range []*eip712.Message{order, payment} {
			answer := v.trade(signed{json: hyperliquid.SignMessage(ana, m).JSON()})
			isDone, isTold := answer.at("status") == "ok", strings.Contains(answer.at("response"), "sandboxMode")
			if isDone != accepted || isTold == accepted {
				t.Errorf("mainnet is accepted: %v, and %s is answered %s", accepted, m.Type, answer.text)
			}
		}
	}
}

func TestASignatureForHyperliquidsTestnetMovesNoRealMoney(t *testing.T) {
	stock := func(chainID string) func(*genesis.Genesis) {
		return func(g *genesis.Genesis) { g.ChainID, g.EIP712 = chainID, genesis.StockDomains(chainID) }
	}
	for name, c := range map[string]struct {
		found  func(*genesis.Genesis)
		chain  string
		counts bool
	}{
		"founded with --stock-domains":       {stock("main"), "Testnet", false},
		"the same, signed for its own chain": {stock("main"), "Halyard:main", true},
		"a devnet":                           {stock("devnet-1"), "Testnet", true},
		"a genesis with no other chain":      {func(g *genesis.Genesis) { g.EIP712.Chains = []string{"Testnet"} }, "Testnet", true},
	} {
		t.Run(name, func(t *testing.T) {
			v := newChain(t, c.found).serve()
			sign := func(m eip712.Message) *hyperliquid.Request {
				m.Domain, m.ChainID, m.Nonce = c.chain, 1, uint64(v.nonce.Add(1))
				return hyperliquid.SignMessage(ana, &m)
			}
			for _, m := range []eip712.Message{
				{Type: eip712.Withdraw, Destination: ben.Address().String(), Amount: "50"},
				{Type: eip712.USDSend, Destination: ben.Address().String(), Amount: "50"},
				{Type: eip712.ApproveAgent, Address: nobody.Address(), Name: "bot"},
			} {
				if answer := v.trade(signed{json: sign(m).JSON()}); (answer.at("status") == "ok") != c.counts {
					t.Errorf("%s is answered %s", m.Type, answer.text)
				} else if !c.counts {
					answer.has("status", "err").says("response", "Halyard:main")
				}
				r := sign(m)
				pastTheGate := must(envelope.Wrap(v.Genesis, &r.Message, r.Signature, ana.Address(), ana.Address()))
				if done := len(v.Commit(pastTheGate).Body.Actions) > 0; done != c.counts {
					t.Errorf("%s that a liar has carried is done: %v", m.Type, done)
				}
			}
		})
	}
}

func TestASignatureForTheTestnetStillRemovesAWallet(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ana, envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: nobody.Address(), Name: "bot"}})
	v.about(ana, "extraAgents").has("#", 1)
	removal := &eip712.Message{Type: eip712.ApproveAgent, Name: "bot", Domain: "Testnet", ChainID: 1, Nonce: uint64(v.nonce.Add(1))}
	v.trade(signed{json: hyperliquid.SignMessage(ana, removal).JSON()}).has("status", "ok")
	v.about(ana, "extraAgents").has("#", 0)
}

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

// signTogether signs two requests of ana's with one nonce, and tries later nonces until their IDs fit.
func (c *chain) signTogether(one, other func(at unit.Time) signed, fit func(one, other signed) bool) (signed, signed) {
	for {
		at := unit.Time(c.nonce.Add(1)) * unit.Millisecond
		if x, y := one(at), other(at); fit(x, y) {
			return x, y
		}
	}
}

func (c *chain) request(actions ...envelope.Action) func(unit.Time) signed {
	return func(at unit.Time) signed { return c.signAt(at, ana, actions...) }
}

// modify is a request of the type modify, and not batchModify. It moves an order to $991.
func (c *chain) modify(old unit.ID) func(unit.Time) signed {
	return func(at unit.Time) signed {
		m := must(hyperliquid.MessageOf(c.Genesis, unit.ID(at), buy(1, 991, func(o *envelope.Order) { o.Replaces = old })))
		m.Type = eip712.Modify
		r := hyperliquid.SignMessage(ana, m)
		state, _ := c.Ledger()
		return signed{r.JSON(), must(r.Envelope(c.Genesis, state.AccountOf))}
	}
}

// hasFirstID reports whether one of a request's IDs is the first of another's.
func hasFirstID(r, other signed) bool {
	return r.Nonce <= other.Nonce && other.Nonce <= r.ID(len(r.Actions)-1)
}

func bids(count int) []envelope.Action { return slices.Repeat([]envelope.Action{buy(1, 980)}, count) }

// Bug 201.
func TestTwoCancelsThatShareIDsBothCancel(t *testing.T) {
	const count = 30
	v := newChain(t).serve()
	quotes := v.rest(ana, bids(2*count)...)
	var cancels []envelope.Action
	for i := range quotes.Actions {
		cancels = append(cancels, cancel(quotes.ID(i)))
	}
	one, other := v.signTogether(v.request(cancels[:count]...), v.request(cancels[count:]...), hasFirstID)
	answers := []<-chan reading{v.send(one), v.send(other)}
	v.commit()
	for _, answer := range answers {
		(<-answer).has(statusesAt+"#", count, first, "success", statusesAt+"29", "success")
	}
	v.about(ana, "openOrders").has("#", 0)
	v.holdsNothing()
}

// Bug 201.
func TestARevocationIsNotStoppedByARequestThatWaitsOnItsID(t *testing.T) {
	v := newChain(t).serve()
	approve := func(wallet unit.Address) envelope.Action {
		return envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: wallet}}
	}
	v.rest(ana, approve(nobody.Address()))
	orders, revocation := v.signTogether(v.request(bids(64)...), v.request(approve(unit.Address{})), hasFirstID)
	ordering, revoking := v.send(orders), v.send(revocation)
	v.commit()
	<-ordering
	(<-revoking).has("status", "ok")
}

func TestARequestThatSharesAnIDWithOneThatWaitsIsNotAcknowledgedEarly(t *testing.T) {
	v := newChain(t).serve()
	one, other := v.signTogether(v.request(bids(64)...), v.request(buy(1, 990)), hasFirstID)
	v.post("/early/exchange", one.json).has("note", "Acknowledged early…")
	answer := make(chan reading, 1)
	go func() { answer <- v.post("/early/exchange", other.json) }()
	eventually(t, "it is gossiped or refused", func() bool { return v.Gossiped() == 2 || len(answer) > 0 })
	v.commit()
	(<-answer).has(first+".code", "replayed")
}

// Bug 202.
func TestARepeatIsReplayedThoughItsFirstOrderWasCancelledOnItsWay(t *testing.T) {
	v := newChain(t).serve()
	batch := v.sign(ana, buy(100, 990), buy(100, 1000, ioc))
	v.rest(ana, cancel(batch.ID(0)))
	v.commit(batch.Envelope)
	v.rest(ana, payment(ben.Address(), 99_900*unit.USD))
	v.post("/exchange", batch.json).is(http.StatusOK).has("code", "replayed") // not insufficient_margin
}

// Bug 202. The request is too old by the validator's clock, as it is after a long halt.
func TestARepeatOfAModificationWhoseCancelRanAloneIsNotRefused(t *testing.T) {
	v := newChain(t).serve()
	old := v.rest(ana, buy(1, 990))
	modify := v.modify(old.Nonce)(unit.TimeOf(time.Now()) - 2*hour)
	v.commit(modify.WithoutPlacements())
	v.about(ana, "openOrders").has("#", 0)
	v.post("/exchange", modify.json).is(http.StatusGatewayTimeout).says("response", "Invalid nonce")
}

// Bug 224. Such a modification is never carried in part, but its cancel still runs if the new order was cancelled on its way.
func TestARepeatOfAModificationOfAnExitIsNotRefused(t *testing.T) {
	v := newChain(t).serve()
	old := v.rest(ana, buy(1, 990))
	exit := buy(1, 991, func(o *envelope.Order) { o.Replaces, o.ReduceOnly = old.Nonce, true })
	modify := v.signAt(unit.TimeOf(time.Now())-2*hour, ana, exit)
	v.rest(ana, cancel(modify.ID(0)))
	v.commit(modify.Envelope)
	v.commit()
	v.about(ana, "openOrders").has("#", 0)
	v.post("/exchange", modify.json).is(http.StatusGatewayTimeout).says("response", "Invalid nonce")
}

// Bug 203.
func TestAModifyUnderAUsedIDIsNotSaidToHaveChangedNothing(t *testing.T) {
	t.Run("used while it waits", func(t *testing.T) {
		v := newChain(t).serve()
		old := v.rest(ana, buy(1, 990))
		rival, modify := v.signTogether(v.request(bids(64)...), v.modify(old.Nonce), hasFirstID)
		answer := v.send(modify)
		v.TakeLane()
		v.commit(rival.Envelope) // and the modify comes a block later
		v.commit(modify.Envelope)
		(<-answer).has("status", "ok", first+".code", "replayed").says(first+".error", "canceled all the same")
	})
	t.Run("used before it was sent", func(t *testing.T) {
		v := newChain(t).serve(func(s *Server) { s.times.suspect = 0 })
		old := v.rest(ana, buy(1, 990))
		rival, modify := v.signTogether(v.request(bids(64)...), v.modify(old.Nonce), hasFirstID)
		v.commit(rival.Envelope)
		v.post("/exchange", modify.json).has("code", "replayed").says("response", "canceled all the same")
		v.commit()
		v.about(ana, "openOrders").has("#", 64)
	})
}

// Bug 203. The batch is slow, and its other orders will yet be placed.
func TestABatchThatLostOnlyItsFirstIDIsNotSaidToHaveChangedNothing(t *testing.T) {
	v := newChain(t).serve(func(s *Server) { s.times.suspect, s.times.answer = 0, 200*time.Millisecond })
	endsAtItsFirstID := func(r, other signed) bool { return r.ID(len(r.Actions)-1) == other.Nonce }
	rival, batch := v.signTogether(v.request(buy(1, 980)), v.request(buy(1, 990), buy(1, 991)), endsAtItsFirstID)
	v.commit(rival.Envelope)
	answer := v.send(batch)
	v.stall()
	v.commit()
	(<-answer).has(statusesAt+"1.resting.oid", batch.ID(1))
	v.about(ana, "openOrders").has("#", 2, "0.oid", batch.ID(1))
}

func TestARepeatOfABatchIsReplayedAtAnotherValidator(t *testing.T) {
	v := newChain(t).serve(func(s *Server) { s.times.suspect = 0 })
	batch := v.sign(ana, buy(1, 990), buy(1, 991), buy(1, 992, ioc))
	v.rest(ana, cancel(batch.ID(0)))
	v.commit(batch.Envelope)
	v.post("/exchange", batch.json).has("code", "replayed")
}

// Bug 204.
func TestAnOrderThatACancelOvertookIsNotCalledReplayedInABatch(t *testing.T) {
	v := newChain(t).serve()
	batch := v.sign(ana, buy(1, 990), buy(1, 991))
	v.rest(ana, cancel(batch.ID(0)))
	v.trade(batch).has(first+".code", "unknown_outcome", statusesAt+"1.resting.oid", batch.ID(1))
}

func TestASaltCountsOnlyOnAPaymentForTheOwnChainUnderProtocol3(t *testing.T) {
	const salt = "#0123456789abcdef"
	for _, c := range []struct {
		protocol genesis.Protocol
		chain    string
		pays     bool
	}{
		{genesis.Protocol3, "Halyard:main" + salt, true},
		{genesis.Protocol2, "Halyard:main" + salt, false},
		{genesis.Protocol3, "Halyard:other" + salt, false},
		{genesis.Protocol3, "Testnet" + salt, false},
		{genesis.Protocol3, "Halyard:main" + salt + "0", false},
		{genesis.Protocol3, "Halyard:main#", false},
		{genesis.Newest, "Halyard:main" + salt, true},
		{genesis.Newest, "Halyard:other" + salt, false},
		{genesis.Newest, "Testnet" + salt, false},
	} {
		v := newChain(t, func(g *genesis.Genesis) {
			g.ChainID, g.EIP712, g.Upgrade.Founding = "main", genesis.StockDomains("main"), c.protocol
		}).serve()
		for _, m := range []eip712.Message{
			{Type: eip712.Withdraw, Destination: ben.Address().String(), Amount: "50"},
			{Type: eip712.USDSend, Destination: ben.Address().String(), Amount: "50"},
			{Type: eip712.ApproveAgent, Address: nobody.Address(), Name: "bot"},
		} {
			counts := c.pays && m.Type != eip712.ApproveAgent
			m.Domain, m.ChainID, m.Nonce = c.chain, 1, uint64(v.nonce.Add(1))
			if answer := v.trade(signed{json: hyperliquid.SignMessage(ana, &m).JSON()}); (answer.at("status") == "ok") != counts {
				t.Errorf("%+v: %s is answered %s", c, m.Type, answer.text)
			}
			m.Nonce = uint64(v.nonce.Add(1))
			pastTheGate, err := envelope.Wrap(v.Genesis, &m, ana.Sign(m.Digest()), ana.Address(), ana.Address())
			if done := err == nil && len(v.Commit(pastTheGate).Body.Actions) > 0; done != counts {
				t.Errorf("%+v: %s that a liar has carried is done: %v", c, m.Type, done)
			}
		}
	}
}
