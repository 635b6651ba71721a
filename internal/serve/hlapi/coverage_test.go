package hlapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// doc.go: a list "with a startTime is whole as far as history is kept, or fails with 503 and not_kept".
// A startTime of 0 is how a client asks for everything.
func TestAListFromTimeZeroIsWholeOrFails(t *testing.T) {
	c := newChain(t)
	v := c.serve()

	// The same chain at a validator that stayed up, which applies a withdrawal.
	peer := newChain(t)
	withdrawal := envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: 500 * unit.USD, Destination: "bank"}}
	peer.rest(ana, withdrawal)
	peer.serve().about(ana, "userNonFundingLedgerUpdates", `,"startTime":0`).has("#", 1, "0.delta.usdc", 500)

	// This one has that block without its notes, as it has all that it jumped over and then fetched from a peer.
	state, height := c.Ledger()
	r := &ledger.Result{State: state}
	r.Header.Height, r.Header.Time, r.Header.Parent, r.Header.Ledger = height+1, state.Time()+1, state.Root(), state.Root()
	c.Archive.PublishBook(c.Apply(r), nil, nil, nil)
	c.commit()

	for _, kind := range []string{"userNonFundingLedgerUpdates", "userFunding"} {
		v.about(ana, kind, `,"startTime":1`).is(http.StatusServiceUnavailable).has("code", "not_kept") // the control
		if got := v.about(ana, kind, `,"startTime":0`); got.status == http.StatusOK {
			t.Errorf("%s from time 0 passes over a gap in silence, and answers %s", kind, got.text)
		}
	}
}

// A maker's quotes are all taken in one block. Every one of its fills must be found by going on from the time of the last.
func TestEveryFillOfABusyBlockCanBeListedByTime(t *testing.T) {
	for name, quotes := range map[string]int{"control: 1,500 fills": 1500, "5,000 fills": 5000} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, func(g *genesis.Genesis) {
				for _, trader := range []string{"maker", "taker"} {
					g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address(trader), Collateral: 10_000_000 * unit.USD})
				}
			})
			v := c.serve()
			nonce := unit.ID(c.nonce.Add(1) * 1000)
			quote := testkit.Place(envelope.Order{Side: unit.Sell, Size: 2, Price: 100_000, Expiry: 1000})
			var envelopes []*envelope.Envelope
			for range quotes / 100 {
				envelopes = append(envelopes, testkit.Sign(testkit.Key("maker"), nonce, slices.Repeat([]envelope.Action{quote}, 100)...))
				nonce += 100
			}
			c.commit(envelopes...)
			take := testkit.Place(envelope.Order{Side: unit.Buy, Size: 2 * 100, Price: 100_000, Expiry: 1000, TimeInForce: envelope.IOC})
			c.commit(testkit.Sign(testkit.Key("taker"), nonce, slices.Repeat([]envelope.Action{take}, quotes/100)...))
			if made := len(must(c.Archive.Block(c.Archive.Height())).Fills); made != quotes {
				t.Fatalf("the block has %d fills", made)
			}

			// A client goes on from the last time that it got, or from a millisecond later if that brings nothing new.
			seen := map[uint64]bool{}
			for start, pages := int64(1), 0; pages < 20; pages++ {
				got := v.post("/info", fmt.Appendf(nil, `{"type":"userFillsByTime","user":"%v","startTime":%d}`, testkit.Address("maker"), start))
				if got.status != http.StatusOK {
					return // to refuse is not to mislead
				}
				var fills []struct {
					Tid  uint64
					Time int64
				}
				if err := json.Unmarshal(got.text, &fills); err != nil || len(fills) == 0 {
					break
				}
				before := len(seen)
				for _, f := range fills {
					seen[f.Tid] = true
				}
				if start = fills[len(fills)-1].Time; len(seen) == before {
					start++
				}
			}
			if len(seen) != quotes {
				t.Errorf("paging gives %d of the maker's %d fills, and then an empty list", len(seen), quotes)
			}
		})
	}
}

// Every restart makes a validator's book skip some blocks. The orders that ended in those must not just be missing.
func TestTheHistoryOfOrdersDoesNotLeaveOutAFilledOrderInSilence(t *testing.T) {
	for name, skipped := range map[string]bool{"control: the book followed the block": false, "the book skipped the block": true} {
		t.Run(name, func(t *testing.T) {
			v := newChain(t).serve()
			order := v.rest(ana, buy(1, 999))
			if taker := v.sign(ben, sell(1, 999, ioc)); skipped {
				v.Decide(taker.Envelope)
			} else {
				v.commit(taker.Envelope)
			}
			v.commit()
			if got := v.about(ana, "historicalOrders"); got.status == http.StatusOK && got.at("0.status") != "filled" {
				t.Errorf("order %d rested and filled, but historicalOrders is %s", order.Nonce, got.text)
			}
		})
	}
}

// A client that lists up to "now" never asks for that time again, and the chain may have a block in it that this validator lacks.
func TestAListWhoseEndHasPassedWaitsForABlockBeyondIt(t *testing.T) {
	c := newChain(t)
	c.rest(ana, sell(1, 1001))
	time.Sleep(2 * time.Millisecond)
	upToNow := fmt.Sprintf(`,"startTime":0,"endTime":%d`, time.Now().UnixMilli())
	time.Sleep(2 * time.Millisecond)

	impatient := c.serve(func(s *Server) { s.times.trail = 0 })
	impatient.about(ana, "userFillsByTime", upToNow).is(http.StatusServiceUnavailable).has("code", "catching_up")
	impatient.about(ana, "userFillsByTime", `,"startTime":0`).is(http.StatusOK)
	c.commit()
	impatient.about(ana, "userFillsByTime", upToNow).is(http.StatusOK)
}

func TestASocketServesOnUntilARefusedSnapshotEndsIt(t *testing.T) {
	v := afterJumpingOverBlocks(t)
	socket := v.dial().say(`{"method":"subscribe","subscription":{"type":"userFills","user":"%v"}}`, ana.Address())
	socket.next().has("channel", "error", "data", "Invalid subscription: not_kept…")
	socket.subscribe(`{"type":"orderUpdates","user":"%v"}`, ana.Address())
}
