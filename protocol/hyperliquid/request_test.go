package hyperliquid

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/internal/wiretest"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const now = unit.ID(1_800_000_000_000_000)

var (
	key = &signature.WalletKey{31: 7}
	own = key.Address()
	bid = envelope.Action{Kind: envelope.Place, Order: envelope.Order{Price: 600_000, Size: 1000}}
)

func anyone(signer unit.Address) (unit.Address, bool) { return signer, true }

// Whoever relays a request may change any byte. That must spoil it, unless the
// byte is of an account that the request does not name, which the ledger binds.
func TestNoByteCanBeChanged(t *testing.T) {
	const accountStart, accountEnd = 21, 41
	for name, e := range readVectors(t).envelopes() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, named := e.Request.Names(e.Signer)
			for i := range e.Raw {
				for _, bit := range []byte{1, 2 << (i % 7)} {
					changed := bytes.Clone(e.Raw)
					changed[i] ^= bit
					forged, err := envelope.Decode(changed)
					if passes := err == nil && verifies(forged, network); passes != (!named && i >= accountStart && i < accountEnd) {
						t.Errorf("with byte %d changed by %#x, it passes: %v", i, bit, passes)
					}
				}
			}
		})
	}
}

// leaves calls visit with a function that changes each value in a JSON document.
func leaves(path string, v any, set func(any), visit func(path string, change func() (undo func()))) {
	swap := func(other any) {
		visit(path, func() func() { set(other); return func() { set(v) } })
	}
	switch v := v.(type) {
	case map[string]any:
		for key, inner := range v {
			leaves(path+"."+key, inner, func(x any) { v[key] = x }, visit)
		}
	case []any:
		for i, inner := range v {
			leaves(path, inner, func(x any) { v[i] = x }, visit)
		}
	case bool:
		swap(!v)
	case json.Number:
		n, _ := v.Int64()
		swap(n ^ 1)
	case string:
		others := map[string]string{"Gtc": "Alo", "Alo": "Ioc", "Ioc": "FrontendMarket", "sl": "tp", "na": "normalTpsl", "Mainnet": "Testnet", "usdSend": "withdraw3"}
		if other, ok := others[v]; ok {
			swap(other)
		} else if last := len(v) - 1; v[last] == '1' {
			swap(v[:last] + "2")
		} else {
			swap(v[:last] + "1")
		}
	}
}

func TestNoFieldCanBeChanged(t *testing.T) {
	f := readVectors(t)
	for _, v := range f.Cases {
		honest, err := f.open(v.Body)
		if err != nil {
			continue
		}
		var body any
		decoder := json.NewDecoder(strings.NewReader(v.Body))
		if decoder.UseNumber(); decoder.Decode(&body) != nil {
			t.Fatal(v.Name)
		}
		leaves("", body, nil, func(path string, change func() func()) {
			defer change()()
			text, _ := json.Marshal(body)
			e, err := f.open(string(text))
			if unsigned := path == ".nonce" && honest.Request.Type.ByOwner(); unsigned && (err != nil || !bytes.Equal(e.Raw, honest.Raw)) {
				t.Errorf("%s: the unsigned nonce matters: %v", v.Name, err)
			} else if !unsigned && err == nil && e.Signer == honest.Signer {
				t.Errorf("%s: %s can be changed", v.Name, path)
			}
		})
	}
}

func TestAnEnvelopeHoldsOnlyOnItsOwnTerms(t *testing.T) {
	_, e, err := Sign(network, key, own, now, bid)
	if err != nil || !verifies(e, network) {
		t.Fatal(err)
	}
	for name, change := range map[string]func(*genesis.Genesis){
		"tick":     func(g *genesis.Genesis) { g.Markets[0].Tick *= 10 },
		"lot":      func(g *genesis.Genesis) { g.Markets[0].Lot *= 10 },
		"markets":  func(g *genesis.Genesis) { g.Markets = nil },
		"lifetime": func(g *genesis.Genesis) { g.Rules.MaxLifetime /= 2 },
		"domains":  func(g *genesis.Genesis) { g.EIP712 = genesis.OwnDomains(g.ChainID) },
	} {
		other := *network
		other.Markets = slices.Clone(other.Markets)
		change(&other)
		if x := e.Excerpt(0); verifies(e, &other) || verifies(&x, &other) {
			t.Errorf("it passes with another %s", name)
		}
	}
}

func TestTheOwnDomainIsGoodNowhereElse(t *testing.T) {
	here, there := *network, *network
	here.EIP712, there.EIP712 = genesis.OwnDomains("here"), genesis.MainnetDomains("there")
	only := func(signer unit.Address) (unit.Address, bool) { return own, signer == own }
	for _, a := range []envelope.Action{bid, {Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: 1, Destination: "bank"}}} {
		for _, signedFor := range []*genesis.Genesis{&here, &there} {
			body, _, _ := Sign(signedFor, key, own, now, a)
			r, _ := ParseRequest(body)
			for _, g := range []*genesis.Genesis{&here, &there, {}} {
				if _, err := r.Envelope(g, only); (err == nil) != (g == signedFor) {
					t.Errorf("%s for %v, sent where %v are good: %v", r.Type, signedFor.EIP712, g.EIP712, err)
				}
			}
		}
	}
}

func TestSignGivesWhatItsJSONGives(t *testing.T) {
	order := func(o envelope.Order) envelope.Action { return envelope.Action{Kind: envelope.Place, Order: o} }
	act := func(kind envelope.Kind, a envelope.AccountAction) []envelope.Action {
		return []envelope.Action{{Kind: kind, Account: &a}}
	}
	for _, actions := range [][]envelope.Action{
		slices.Repeat([]envelope.Action{bid}, eip712.MaxOrders),
		{order(envelope.Order{Market: 2, Side: unit.Sell, Price: 1, Size: 2, Trigger: envelope.TakeProfit, TriggerPrice: 3, ReduceOnly: true}), bid},
		{order(envelope.Order{Market: 1, TimeInForce: envelope.PostOnly, Price: 1, Size: 2, Replaces: 3, ClientID: unit.ClientID{4}})},
		slices.Repeat([]envelope.Action{{Kind: envelope.Cancel, Target: 5}}, eip712.MaxCancels),
		{{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: unit.ClientID{1}}}},
		{{Kind: envelope.CancelAfter, Deadline: now.Time()}},
		act(envelope.SetLeverage, envelope.AccountAction{Market: 1, Leverage: 2}),
		act(envelope.MoveMargin, envelope.AccountAction{Market: 1, Amount: -2}),
		act(envelope.Transfer, envelope.AccountAction{Address: unit.Address{1}, Amount: 2}),
		act(envelope.GrantKey, envelope.AccountAction{Address: unit.Address{1}, Name: "bot", Until: now.Time()}),
		act(envelope.GrantKey, envelope.AccountAction{Address: unit.Address{1}, Until: now.Time()}),
	} {
		body, e, err := Sign(network, key, own, now, actions...)
		if err != nil {
			t.Fatal(err)
		}
		r, _ := ParseRequest(body)
		if posted, err := r.Envelope(network, anyone); err != nil || !bytes.Equal(posted.Raw, e.Raw) {
			t.Errorf("%s gives another envelope: %v", body, err)
		}
		for i, got := range e.Actions {
			if got.Order.Expiry = 0; !reflect.DeepEqual(got, actions[i]) {
				t.Errorf("%+v comes back as %+v", actions[i], got)
			}
		}
		wiretest.RoundTrip(t, e.Excerpt(len(actions)-1))
	}
}

func TestRequestsWithOneNonceSeldomShareAnID(t *testing.T) {
	const requests = 100
	ids := map[unit.ID]bool{}
	for size := range unit.Lots(requests) {
		a := bid
		a.Order.Size += size
		_, order, _ := Sign(network, key, own, now, a)
		_, cancel, _ := Sign(network, key, own, now, envelope.Action{Kind: envelope.Cancel, Target: unit.ID(size)})
		if ids[order.Nonce] = true; order.Nonce < now || order.Nonce >= now+700 || cancel.Nonce < now+700 || cancel.Nonce >= now+1000 {
			t.Fatalf("an order has the ID %d and a cancel %d", order.Nonce, cancel.Nonce)
		}
	}
	if len(ids) < requests*85/100 { // 93 are expected
		t.Errorf("%d requests have only %d IDs", requests, len(ids))
	}
}

func TestRefusals(t *testing.T) {
	const item = `{"a":0,"b":true,"p":"60000","s":"0.01","r":false,"t":{"limit":{"tif":"Gtc"}}}`
	order := func(old, with string) string {
		return strings.Replace(`{"type":"order","orders":[`+item+`],"grouping":"na"}`, old, with, 1)
	}
	const send = `"hyperliquidChain":"Mainnet","signatureChainId":"0x1","time":1800000000000,"nonce":1800000000000`
	for action, want := range map[string]refusal.Code{
		order("", ""):                                                           refusal.None,
		order(`"60000"`, `"60000.05"`):                                          refusal.OffTick,
		order(`"60000"`, `"0.0000001"`):                                         refusal.OffTick,
		order(`"60000"`, `"60000.0"`):                                           refusal.Malformed,
		order(`"60000"`, `60000`):                                               refusal.Malformed,
		order(`"0.01"`, `"0.000001"`):                                           refusal.BadSize,
		order(`"0.01"`, `"-1"`):                                                 refusal.Malformed,
		order(`"a":0`, `"a":10000`):                                             refusal.UnknownMarket,
		order("Gtc", "Fok"):                                                     refusal.Malformed,
		order(`"r":`, `"c":"0x01","r":`):                                        refusal.Malformed,
		order(`"na"`, `{"p":5}`):                                                refusal.BadRequest,
		order(`"na"`, `"positionTpsl"`):                                         refusal.BadRequest,
		order(item, ""):                                                         refusal.Malformed,
		order(item, strings.Repeat(item+",", 64)+item):                          refusal.TooLarge,
		`{"type":"modify","oid":0,"order":` + item + `}`:                        refusal.OrderClosed,
		`{"type":"modify","order":` + item + `}`:                                refusal.Malformed,
		`{"type":"spotSend","f":3}`:                                             refusal.BadRequest,
		`{"type":"updateLeverage","asset":0,"leverage":0}`:                      refusal.BadLeverage,
		`{"type":"updateLeverage","asset":65536,"leverage":1}`:                  refusal.UnknownMarket,
		`{"type":"usdSend","destination":"bob","amount":"1",` + send + `}`:      refusal.BadRequest,
		`{"type":"withdraw3","destination":"bob","amount":"1.0",` + send + `}`:  refusal.None,
		`{"type":"approveAgent","agentName":"a valid_until soon",` + send + `}`: refusal.BadRequest,
		`[]`: refusal.Malformed,
	} {
		r, err := ParseRequest(fmt.Appendf(nil, `{"action":%s,"nonce":1800000000000,"signature":{"r":"0x1","s":"0x1","v":27}}`, action))
		if err == nil {
			_, err = r.Envelope(network, anyone)
		}
		if refusal.CodeOf(err) != want || err != nil && want == refusal.None {
			t.Errorf("%.200s: %v, want %q", action, err, want)
		}
	}
}

// To a bot, order_closed says that the orders which it named have ended. Those in a refused batch are still open.
func TestABatchWithAnImpossibleOidIsNotCalledTooLate(t *testing.T) {
	const good, tooLarge = "1800000000000000", "9007199254740992"
	cancel := func(oid string) string { return `{"a":0,"o":` + oid + `}` }
	modify := func(oid string) string {
		return `{"oid":` + oid + `,"order":{"a":0,"b":true,"p":"60000","s":"0.01","r":false,"t":{"limit":{"tif":"Gtc"}}}}`
	}
	for action, want := range map[string]refusal.Code{
		`{"type":"cancel","cancels":[` + cancel(tooLarge) + `]}`:                            refusal.OrderClosed,
		`{"type":"cancel","cancels":[` + cancel(good) + "," + cancel(tooLarge) + `]}`:       refusal.BadRequest,
		`{"type":"batchModify","modifies":[` + modify(tooLarge) + "," + modify(good) + `]}`: refusal.BadRequest,
		`{"type":"batchModify","modifies":[` + modify(good) + "," + modify("0") + `]}`:      refusal.BadRequest,
	} {
		r, err := ParseRequest(fmt.Appendf(nil, `{"action":%s,"nonce":1800000000000,"signature":{"r":"0x1","s":"0x1","v":27}}`, action))
		if err == nil {
			_, err = r.Envelope(network, anyone)
		}
		if refusal.CodeOf(err) != want {
			t.Errorf("%s: %v, want %q", action, err, want)
		}
	}
}

// FuzzParseRequest holds that whatever a validator would publish passes at its peers.
func FuzzParseRequest(f *testing.F) {
	for _, v := range readVectors(f).Cases {
		f.Add([]byte(v.Body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var e *envelope.Envelope
		r, err := ParseRequest(body)
		if err == nil {
			e, err = r.Envelope(network, anyone)
		}
		if err != nil {
			if code := refusal.CodeOf(err); code == refusal.None || err == errChanged {
				t.Fatal(err)
			}
			return
		}
		if heard, err := envelope.Decode(e.Raw); err != nil || !verifies(heard, network) {
			t.Errorf("peers refuse %x: %v", e.Raw, err)
		}
	})
}

// FuzzEnvelope holds that a signature is good in no envelope but its own.
func FuzzEnvelope(f *testing.F) {
	vectors := readVectors(f)
	honest := map[string]bool{}
	for _, e := range vectors.envelopes() {
		honest[string(e.Raw)] = true
		f.Add(e.Raw)
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		e, err := envelope.Decode(raw)
		if err != nil || e.Request == nil {
			return
		}
		x := e.Excerpt(len(e.Actions) - 1)
		if again, err := wire.Decode[envelope.Excerpt](x.Append(nil)); err != nil || !reflect.DeepEqual(*again, x) {
			t.Fatalf("its excerpt comes back as %+v, %v", again, err)
		}
		if account, known := vectors.accountOf(e.Signer); verifies(e, network) && known && account == e.Account && !honest[string(raw)] {
			t.Errorf("%x is forged", raw)
		}
	})
}

// BenchmarkRequest times each step for a request that comes alone.
func BenchmarkRequest(b *testing.B) {
	for _, orders := range []int{1, 10, eip712.MaxOrders} {
		body, e, _ := Sign(network, key, own, now, slices.Repeat([]envelope.Action{bid}, orders)...)
		b.Run(fmt.Sprint("post/", orders), func(b *testing.B) {
			for b.Loop() {
				r, _ := ParseRequest(body)
				r.Envelope(network, anyone)
			}
			b.ReportMetric(float64(len(e.Raw)), "bytes")
		})
		b.Run(fmt.Sprint("hear/", orders), func(b *testing.B) {
			for b.Loop() {
				heard, _ := envelope.Decode(e.Raw)
				verifies(heard, network)
			}
		})
	}
}
