package hyperliquid

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"reflect"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// network has the vectors' markets: BTC, ETH and DOGE.
var network = &genesis.Genesis{
	ChainID: "halyard-example", Rules: genesis.DefaultRules(), EIP712: genesis.MainnetDomains("halyard-example"),
	Markets: []genesis.Market{{Tick: 100_000, Lot: 10}, {Tick: 10_000, Lot: 100}, {Tick: 1, Lot: unit.Million}},
}

// A vector is a request that a real client signed.
type vector struct {
	Name, Key, Expect, Body, Source string
	Msgpack, ConnectionID, Digest   string
	Signer                          unit.Address
}

type vectorFile struct {
	Keys  map[string]struct{ Address unit.Address }
	Cases []vector
}

func readVectors(t testing.TB) *vectorFile {
	text, err := os.ReadFile("testdata/actions.json")
	f := new(vectorFile)
	if err = errors.Join(err, json.Unmarshal(text, f)); err != nil || len(f.Cases) == 0 {
		t.Fatal("no vectors: ", err)
	}
	return f
}

// accountOf is that of a ledger in which alice and bob have accounts, and bob an API wallet.
func (f *vectorFile) accountOf(signer unit.Address) (unit.Address, bool) {
	if signer == f.Keys["apiWallet"].Address {
		return f.Keys["bob"].Address, true
	}
	return signer, signer == f.Keys["alice"].Address || signer == f.Keys["bob"].Address
}

func (f *vectorFile) open(body string) (*envelope.Envelope, error) {
	r, err := ParseRequest([]byte(body))
	if err != nil {
		return nil, err
	}
	return r.Envelope(network, f.accountOf)
}

// envelopes are those of the vectors that have one, by name.
func (f *vectorFile) envelopes() map[string]*envelope.Envelope {
	all := map[string]*envelope.Envelope{}
	for _, v := range f.Cases {
		if e, err := f.open(v.Body); err == nil {
			all[v.Name] = e
		}
	}
	return all
}

func verifies(signed interface {
	Enlist(*signature.Batch, *genesis.Genesis)
}, g *genesis.Genesis) bool {
	var batch signature.Batch
	signed.Enlist(&batch, g)
	ok, _ := batch.Verify()
	return ok
}

func TestEveryVectorHashesAndRecoversAsStated(t *testing.T) {
	f := readVectors(t)
	for _, v := range f.Cases {
		r, err := ParseRequest([]byte(v.Body))
		if err != nil {
			t.Fatalf("%s: %v", v.Name, err)
		}
		if again, err := ParseRequest(r.JSON()); err != nil || !reflect.DeepEqual(again, r) {
			t.Errorf("%s comes back from %s as %+v, %v", v.Name, r.JSON(), again, err)
		}
		if !r.Type.ByOwner() {
			r.Domain = v.Source
			if id := r.ConnectionID(); hexOf(r.AppendMsgpack(nil)) != v.Msgpack || hexOf(id[:]) != v.ConnectionID {
				t.Errorf("%s packs to %x", v.Name, r.AppendMsgpack(nil))
			}
		}
		digest := r.Digest()
		signer, _ := signature.Recover(digest, r.Signature)
		if hexOf(digest[:]) != v.Digest || signer != v.Signer || (signer != f.Keys[v.Key].Address) != (v.Expect == "differentSigner") {
			t.Errorf("%s has the digest %x and the signer %v", v.Name, digest, signer)
		}
	}
}

func TestEveryVectorHasAnEnvelopeOrAReason(t *testing.T) {
	f := readVectors(t)
	refused := map[string]refusal.Code{"tampered-size": refusal.UnknownAccount}
	for _, v := range f.Cases {
		e, err := f.open(v.Body)
		if refusal.CodeOf(err) != refused[v.Name] {
			t.Errorf("%s: %v", v.Name, err)
		}
		if stranger, ok := errors.AsType[*UnknownSignerError](err); ok && stranger.Signer != v.Signer {
			t.Errorf("%s is blamed on %v", v.Name, stranger.Signer)
		}
		if err != nil {
			continue
		}
		account, _ := f.accountOf(v.Signer)
		if v.Name == "order-vaultAddress" {
			account = f.Keys["bob"].Address
		}
		if !verifies(e, network) || e.Signer != v.Signer || e.Account != account || uint64(e.ID(len(e.Actions)-1))/1000 != e.Request.Nonce {
			t.Errorf("%s gives %+v", v.Name, e.Seal)
		}
	}
}

func TestOneSignedActionHasOneEnvelope(t *testing.T) {
	all := readVectors(t).envelopes()
	for _, twin := range []string{"json-keys-reversed", "mirrored-signature"} {
		if !bytes.Equal(all[twin].Raw, all["limit-gtc-no-builder"].Raw) {
			t.Errorf("%s makes another envelope", twin)
		}
	}
}

func TestWhatTheVectorsMean(t *testing.T) {
	f := readVectors(t)
	const rests = (1799070733 + 28*24*3600) * 1_000_000
	name := unit.ClientID{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}
	place := func(o envelope.Order) envelope.Action { return envelope.Action{Kind: envelope.Place, Order: o} }
	act := func(kind envelope.Kind, a envelope.AccountAction) envelope.Action {
		return envelope.Action{Kind: kind, Account: &a}
	}
	all := f.envelopes()
	for vector, want := range map[string]envelope.Action{
		"limit-gtc":       place(envelope.Order{Price: 600_000, Size: 1000, Expiry: rests}),
		"post-only-cloid": place(envelope.Order{Market: 1, Side: unit.Sell, TimeInForce: envelope.PostOnly, Price: 300_150, Size: 15_000, Expiry: rests, ClientID: name}),
		"market-reduce-only": place(envelope.Order{
			Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 570_000, Size: 1000, Expiry: 1799070743406_000,
		}),
		"batch-alo-ioc-expiresAfter": place(envelope.Order{
			Market: 1, Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 300_050, Size: 2500, Expiry: 1799070743679_000,
		}),
		"trigger-stop-market": place(envelope.Order{
			Market: 1, Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 260_000, Size: 2500, Expiry: rests,
			Trigger: envelope.Stop, TriggerPrice: 270_000,
		}),
		"batchModify":                   place(envelope.Order{Price: 599_900, Size: 2000, Expiry: rests, Replaces: 77738308}),
		"cancel":                        {Kind: envelope.Cancel, Target: 91490942},
		"cancelByCloid":                 {Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: name}},
		"scheduleCancel":                {Kind: envelope.CancelAfter, Deadline: 1799070763512_000},
		"scheduleCancel-clear":          {Kind: envelope.CancelAfter},
		"updateLeverage-isolated":       act(envelope.SetLeverage, envelope.AccountAction{Market: 1, Leverage: 3, Isolated: true}),
		"updateIsolatedMargin-negative": act(envelope.MoveMargin, envelope.AccountAction{Market: 1, Amount: -25 * unit.USD}),
		"usdSend":                       act(envelope.Transfer, envelope.AccountAction{Address: f.Keys["alice"].Address, Amount: 100_250_000}),
		"withdraw3-mixed-case":          act(envelope.Withdraw, envelope.AccountAction{Destination: "0xeb434C1978b4630F1F4388f7E2AFf067fE3618EE", Amount: 25_500_000}),
		"approveAgent-named": act(envelope.GrantKey, envelope.AccountAction{
			Address: f.Keys["apiWallet"].Address, Name: "quoter", Until: unit.Time(eip712.MaxTime) * unit.Millisecond,
		}),
	} {
		if actions := all[vector].Actions; !reflect.DeepEqual(actions[len(actions)-1], want) {
			t.Errorf("%s ends in %+v", vector, actions[len(actions)-1])
		}
	}
}
