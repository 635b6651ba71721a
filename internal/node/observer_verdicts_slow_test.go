package node

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/serve/follow"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A verdictLie answers for one envelope. carry passes it to the liar's own gate.
type verdictLie func(carry func()) error

// A verdictLiar is a validator that is honest in all but its verdicts on what observers forward.
type verdictLiar struct {
	follow.Source
	lie *atomic.Pointer[verdictLie]
}

func (l verdictLiar) Admit(ctx context.Context, envelopes []gate.Arrival) []error {
	lie := l.lie.Load()
	if lie == nil {
		return l.Source.Admit(ctx, envelopes)
	}
	verdicts := make([]error, len(envelopes))
	for i := range envelopes {
		verdicts[i] = (*lie)(func() { l.Source.Admit(ctx, envelopes[i:i+1]) })
	}
	return verdicts
}

// A verdictRig is four validators, and an honest observer of two of them. The nearer of those is the one liar.
type verdictRig struct {
	genesis          *genesis.Genesis
	honest, observer halyardv1connect.ExchangeClient
	observerURL      string
	lie              atomic.Pointer[verdictLie]
}

func newVerdictRig(t *testing.T) *verdictRig {
	configs := localNetwork(t, 4)
	n := &observedNetwork{genesis: configs[0].Genesis}
	t.Cleanup(n.pool.Release)
	r := &verdictRig{genesis: n.genesis}
	r.genesis.Accounts = append(r.genesis.Accounts, genesis.Account{Address: testkit.Wallet("bot").Address(), Collateral: 100_000 * unit.USD})
	r.genesis.Accounts = append(r.genesis.Accounts, genesis.Account{Address: testkit.Address("poor"), Collateral: 500 * unit.USD})
	prices := httptest.NewServer(feed.StartingPrices(r.genesis))
	t.Cleanup(prices.Close)
	configs[0].Taps.Follow = func(s follow.Source) follow.Source { return distant{s} }
	configs[1].Taps.Follow = func(s follow.Source) follow.Source { return verdictLiar{s, &r.lie} }
	var upstreams []string
	for v, cfg := range configs {
		cfg.Settings.StateSyncAfter, cfg.Settings.Prices.Settings = 256, feed.Trusting(prices.URL)
		cfg.Settings.Listen.Follow, cfg.Settings.Follow.Strangers = n.port(t), 4
		upstreams = append(upstreams, cfg.Settings.Listen.Follow)
		if api, _ := launch(t, cfg); v == 0 {
			r.honest = api
		}
	}
	cfg, _ := n.observerConfig(t, upstreams[1], upstreams[0])
	r.observerURL = "http://" + cfg.Settings.Listen.API
	r.observer, _ = launch(t, cfg)
	n.awaitHeight(t, r.observer, 40)
	await(t, "a price", r.observer.GetMarkets, &pb.GetMarketsRequest{}, func(m *pb.GetMarketsResponse) bool { return !m.Markets[0].Stale })
	return r
}

func (r *verdictRig) openOrders(t *testing.T, account unit.Address) int {
	return len(await(t, "open orders", r.honest.GetOpenOrders, &pb.GetOpenOrdersRequest{Account: account.String()}, nil).Orders)
}

// internal/serve/follow/doc.go: a cancel that an upstream loses goes to a second one, and one liar among several
// can lose only "a minority of the placements that it is given".
func TestOneLyingUpstreamCannotKeepACancelFromTheOthers(t *testing.T) {
	r := newVerdictRig(t)
	ana := testkit.Address("ana")
	submit := func(api halyardv1connect.ExchangeClient, e *envelope.Envelope) string {
		response, err := api.Submit(t.Context(), connect.NewRequest(&pb.SubmitRequest{Envelopes: [][]byte{e.Raw}}))
		if err != nil {
			return err.Error()
		}
		return response.Msg.Receipts[0].GetRefusal().GetCode()
	}
	now := func() unit.ID { return unit.ID(unit.TimeOf(time.Now())) }
	for _, c := range []struct {
		name    string
		verdict error
	}{
		{"control: it says received", nil},
		{"it says replayed", refusal.Errorf(refusal.Replayed, "this validator has already received that very envelope")},
	} {
		t.Run(c.name, func(t *testing.T) {
			var order *envelope.Envelope
			for deadline := time.Now().Add(time.Minute); r.openOrders(t, ana) == 0 && time.Now().Before(deadline); time.Sleep(2 * time.Second) {
				order = testkit.Sign(testkit.Key("ana"), now(), testkit.Place(envelope.Order{Side: unit.Buy, Size: 10, Price: 99_000, Expiry: 10_000}))
				submit(r.honest, order)
			}
			r.lie.Store(new(verdictLie(func(func()) error { return c.verdict })))

			cancel := testkit.Sign(testkit.Key("ana"), now(), envelope.Action{Kind: envelope.Cancel, Target: order.Nonce})
			answers := []string{submit(r.observer, cancel)}
			r.lie.Store(nil) // One lie is all. The trader keeps sending, as the documents say.
			for deadline := time.Now().Add(8 * time.Second); r.openOrders(t, ana) > 0; time.Sleep(time.Second) {
				if time.Now().After(deadline) {
					t.Fatalf("the order is open 8 s after its cancel, to which the observer answered %q: that is to be treated as received", answers)
				}
				answers = append(answers, submit(r.observer, cancel))
			}
		})
	}
}

// docs/api/hyperliquid-answers.md: "err" means that "this request changed nothing", and 503 that "nothing was sent". The observer is
// honest, and "takes an upstream's word for no fact". A bot that believes it signs the order again, and has it twice.
func TestAnObserverDoesNotCallAnOrderRefusedOnALiarsWord(t *testing.T) {
	r := newVerdictRig(t)
	bot := testkit.Wallet("bot")
	for _, c := range []struct {
		name    string
		verdict error
	}{
		{"control: the truth", nil},
		{"a refusal that the observer's own gate has disproved", refusal.Errorf(refusal.BadSize, "no such size")},
		{"a claim to have no room", refusal.Errorf(refusal.Overloaded, "no room")},
	} {
		t.Run(c.name, func(t *testing.T) {
			r.lie.Store(new(verdictLie(func(carry func()) error { carry(); return c.verdict })))
			before := r.openOrders(t, bot.Address())
			body, _, err := hyperliquid.Sign(r.genesis, bot, bot.Address(), unit.ID(unit.TimeOf(time.Now())),
				testkit.Place(envelope.Order{Side: unit.Buy, Size: 10, Price: 99_000}))
			if err != nil {
				t.Fatal(err)
			}
			response, err := http.Post(r.observerURL+"/exchange", "application/json", bytes.NewReader(body))
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			var answer struct{ Status, Code string }
			_ = json.Unmarshal(text, &answer)
			time.Sleep(3 * time.Second)
			saidNo := answer.Status == "unavailable" || answer.Status == "err" && answer.Code != "replayed"
			if saidNo && r.openOrders(t, bot.Address()) > before {
				t.Errorf("the order is in the book, but the observer answered %d %s", response.StatusCode, text)
			}
		})
	}
}

// Bug 4021. The order goes to a validator, so only its book tells the observer of it.
func TestAnObserverTakesTheCancelsOfOpenOrdersBeyondTheAccountsRate(t *testing.T) {
	r, poor := newVerdictRig(t), testkit.Address("poor")
	var nonce unit.ID
	submit := func(api halyardv1connect.ExchangeClient, actions ...envelope.Action) (refused string) {
		nonce = max(nonce+envelope.MaxActions, unit.ID(unit.TimeOf(time.Now())))
		e := testkit.Sign(testkit.Key("poor"), nonce, actions...)
		response, err := api.Submit(t.Context(), connect.NewRequest(&pb.SubmitRequest{Envelopes: [][]byte{e.Raw}}))
		require.NoError(t, err)
		return response.Msg.Receipts[0].GetRefusal().GetCode()
	}
	for deadline := time.Now().Add(time.Minute); r.openOrders(t, poor) == 0 && time.Now().Before(deadline); time.Sleep(2 * time.Second) {
		submit(r.honest, testkit.Place(envelope.Order{Side: unit.Buy, Size: 10, Price: 99_000, Expiry: 10_000}))
	}
	open := await(t, "the order", r.observer.GetOpenOrders, &pb.GetOpenOrdersRequest{Account: poor.String()}, func(o *pb.GetOpenOrdersResponse) bool { return len(o.Orders) > 0 })

	cancels := slices.Repeat([]envelope.Action{{Kind: envelope.Cancel, Target: 1}}, envelope.MaxActions)
	for tries := 0; submit(r.observer, cancels...) != "rate_limited"; tries++ {
		require.Less(t, tries, 100, "idle cancels are never refused")
	}
	cancels[0].Target = unit.ID(open.Orders[0].Id)
	require.NotEqual(t, "rate_limited", submit(r.observer, cancels...))
	await(t, "the cancel", r.honest.GetOpenOrders, &pb.GetOpenOrdersRequest{Account: poor.String()}, func(o *pb.GetOpenOrdersResponse) bool { return len(o.Orders) < len(open.Orders) })
}
