package hlapi

// A figure is true, or is left out.

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestTheValueOfATWAPIsNotEstimated(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ben, sell(1, 1001), sell(5, 1002))
	v.commit(v.signAt(unit.TimeOf(time.Now())-unit.Second, ana, buyOverFiveMinutes(11)).Envelope)
	v.Pass(30 * unit.Second)
	v.commit()
	twaps := must(v.server.runningTWAPs(ana.Address()))
	stateFrom := func(fills int) reading {
		return reading{t: t, text: encode(must(v.server.describeTWAPs(t.Context(), ana.Address(), twaps, fills))[0])}
	}
	stateFrom(history.MaxLimit).has("executedSz", 2, "executedNtl", 2003)
	stateFrom(1).has("executedSz", 2, "executedNtl", "<absent>")
}

func TestAMergedLevelHasAllItsPrices(t *testing.T) {
	c := newChain(t, func(g *genesis.Genesis) {
		g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address("maker"), Collateral: 10_000_000 * unit.USD})
	})
	v := c.serve()
	const prices, inAnEnvelope = 2500, 100 // from $1,000.01 to $1,025.00, all of which round up to $1,100
	nonce := unit.ID(c.nonce.Add(1) * 1000)
	var envelopes []*envelope.Envelope
	for first := 0; first < prices; first += inAnEnvelope {
		var asks []envelope.Action
		for i := first; i < first+inAnEnvelope; i++ {
			asks = append(asks, testkit.Place(envelope.Order{Side: unit.Sell, Size: 2, Price: unit.Ticks(100_001 + i), Expiry: 1000}))
		}
		envelopes = append(envelopes, testkit.Sign(testkit.Key("maker"), nonce+unit.ID(first), asks...))
	}
	c.commit(envelopes...)
	v.info(`{"type":"l2Book","coin":"M0","nSigFigs":2}`).has("levels.1.#", 1, "levels.1.0.n", prices, "partial", "<absent>")
}

// A node that begins late must not count a profit from before as a deposit.
func TestTotalsAreOfAllTimeOrLeftOut(t *testing.T) {
	for name, jumps := range map[string]bool{"it has all the blocks": false, "it began with a ledger from a peer": true} {
		t.Run(name, func(t *testing.T) {
			c := &chain{Chain: solo.New(t, newChain(t).Genesis), t: t}
			c.nonce.Store(time.Now().UnixMilli())
			c.Commit()
			c.Commit(c.sign(ana, sell(2, 1000)).Envelope)
			c.Commit(c.sign(ben, buy(2, 1000)).Envelope)
			if state, height := c.Ledger(); jumps {
				if err := c.Archive.Jump(state, height+300); err != nil {
					t.Fatal(err)
				}
				c.Restart()
				c.Commit()
			}
			c.run(c.OpenHistory().Run)
			eventually(t, "the first valuation", func() bool { _, err := c.History().Valuation(ben.Address()); return err == nil })
			v := c.serve()
			if jumps {
				v.about(ben, "webData2").has("user", ben.Address(), "cumLedger", "<absent>")
				v.about(ben, "userRateLimit").has("nRequestsUsed", 0, "cumVlm", "<absent>")
				return
			}
			v.about(ben, "webData2").has("cumLedger", 100_000)
			v.about(ben, "userRateLimit").has("cumVlm", 2000)
		})
	}
}

func TestFundingOfAllTimeOutlivesAnEmptiedAccount(t *testing.T) {
	const allTime = "assetPositions.0.position.cumFunding.allTime"
	v := newChain(t).serve()
	v.rest(ana, sell(10, 1000))
	bids := v.rest(ben, buy(10, 1000), buy(20, 1008))
	v.commit() // The bid came among the takers, so it is not yet open to them all.
	for range 2 {
		v.Pass(hour)
		v.commit()
	}
	if paid := v.about(ben, "clearinghouseState").at(allTime); paid != "10.0" { // the control
		t.Fatalf("ben has paid %s", paid)
	}

	v.nonce.Add(2 * 3600_000)
	v.rest(ben, cancel(bids.ID(1)))
	v.rest(ana, buy(10, 1000))
	v.rest(ben, sell(10, 1000))
	state, _ := v.Ledger()
	view, _ := state.View(ben.Address())
	pay := func(to unit.Address, amount unit.Micros) envelope.Action {
		return envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: to, Amount: amount}}
	}
	v.rest(ben, pay(ana.Address(), view.Balance))
	v.rest(ana, pay(ben.Address(), 10_000*unit.USD))
	v.rest(ana, sell(1, 1000))
	v.rest(ben, buy(1, 1000))
	eventually(t, "the totals are whole", func() bool { return v.about(ben, "clearinghouseState").at(partialFunding) == "<absent>" })
	v.about(ben, "clearinghouseState").has(allTime, 10)
}

const partialFunding = "assetPositions.0.position.partialFunding"

func TestFundingOfAllTimeSaysThatItLacksAPayment(t *testing.T) {
	c := newChain(t)
	v := c.serve()
	v.rest(ana, sell(10, 1000))
	v.rest(ben, buy(10, 1000), buy(20, 1008))
	v.commit() // The bid came among the takers, so it is not yet open to them all.
	eventually(t, "the totals are whole", func() bool { return v.about(ben, "clearinghouseState").at(partialFunding) == "<absent>" })
	c.stopHistory()
	c.Pass(hour)
	c.Commit()
	v.about(ben, "clearinghouseState").has(partialFunding, true)
}

func TestTotalsAreNotGivenFromBeforeAConfirmedPayment(t *testing.T) {
	c := newChain(t)
	eventually(t, "the first valuation", func() bool { _, err := c.History().Valuation(ben.Address()); return err == nil })
	v := c.serve(func(s *Server) { s.times.trail = 500 * time.Millisecond })
	c.stopHistory()
	payment := envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: nobody.Address(), Amount: 500 * unit.USD}}
	c.Commit(c.sign(ben, payment).Envelope)
	v.about(nobody, "clearinghouseState").has("marginSummary.accountValue", 500)
	for _, kind := range []string{"portfolio", "webData2", "userRateLimit", "referral"} {
		v.about(nobody, kind).has("code", "catching_up")
	}
}
