package protocol_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var rewrite = flag.Bool("rewrite", false, "rewrite the signing vectors; a change in them breaks every client")

const (
	chainID = "halyard-example"
	nonce   = 1798761600000000
)

var (
	key     = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	address = signature.KeyOf(key).Address()
	bid     = envelope.Order{Price: 64_000, Size: 1000, Expiry: 500}
)

func read(t *testing.T, name string) []byte {
	t.Helper()
	text, err := os.ReadFile("../" + name)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func sign(t *testing.T, account unit.Address, actions ...envelope.Action) *envelope.Envelope {
	t.Helper()
	e, err := envelope.Sign(chainID, key, account, nonce, actions...)
	if err != nil {
		t.Fatal(err)
	}
	return e
}

type object = map[string]any

func digits(b []byte) string { return hex.EncodeToString(b) }

type example struct {
	fields object // written out by hand, in the document's terms
	action envelope.Action
}

func examples() []example {
	other, name := address.Subaccount(258), unit.ClientID{'d', 'i', 'p'}
	attestation := client.Attest(chainID, 2, key, 7, other, 1000*unit.USD)
	bracket := client.Bracket(bid, envelope.Order{
		Trigger: envelope.Stop, TriggerPrice: 63_000, Price: 62_000, TimeInForce: envelope.IOC, Expiry: 900,
	})
	ofPosition := client.PositionExits(envelope.Order{
		Side: unit.Sell, Trigger: envelope.TakeProfit, TriggerPrice: 66_000, Price: 66_000, Expiry: 900,
	})
	twap := client.TWAP(1, unit.Sell, 600, envelope.Schedule{Slices: 11, Seconds: 30, Slippage: 30_000, Uneven: true})
	twap.Expiry = 2000
	return []example{
		{object{"kind": 1, "side": 0, "time_in_force": 0, "market": 0, "price": 64000, "size": 1000, "expiry": 500}, client.Place(bid)},
		{object{"kind": 1, "side": 1, "time_in_force": 1, "market": 300, "price": 127, "size": 128, "expiry": 1, "replaces": nonce - 1, "client_id": digits(name[:])},
			client.Place(envelope.Order{Side: unit.Sell, TimeInForce: envelope.PostOnly, Market: 300, Price: 127, Size: 128, Expiry: 1, Replaces: nonce - 1, ClientID: name})},
		{object{"kind": 1, "side": 1, "time_in_force": 2, "reduce_only": true, "trigger": 1, "market": 1, "price": 990, "size": 5, "expiry": 9, "trigger_price": 1000},
			client.Place(envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Trigger: envelope.Stop, Market: 1, Price: 990, Size: 5, Expiry: 9, TriggerPrice: 1000})},
		{object{"kind": 1, "side": 0, "time_in_force": 3, "trigger": 2, "market": 1, "price": 910, "size": 5, "expiry": 9, "trigger_price": 900},
			client.Place(envelope.Order{TimeInForce: envelope.FOK, Trigger: envelope.TakeProfit, Market: 1, Price: 910, Size: 5, Expiry: 9, TriggerPrice: 900})},
		{object{"kind": 2, "id": nonce}, client.Cancel(nonce)},
		{object{"kind": 3, "client_id": digits(name[:])}, client.CancelByClientID(name)},
		{object{"kind": 4, "market": 39}, client.CancelMarket(39)},
		{object{"kind": 5}, client.CancelAll()},
		{object{"kind": 6, "deadline": nonce + 1}, client.CancelAfter(unit.Time(nonce + 1).Clock())},
		{object{"kind": 16, "number": 7, "to": other, "amount": 1_000_000_000, "attestations": []object{{
			"custodian": 2, "message": digits(envelope.DepositMessage(chainID, 7, other, 1000*unit.USD)), "signature": digits(attestation.Signature[:]),
		}}}, client.Deposit(7, other, 1000*unit.USD, attestation)},
		{object{"kind": 17, "amount": 2_500_000, "destination": "Zürich 1"}, client.Withdraw(2_500_000, "Zürich 1")},
		{object{"kind": 18, "to": other, "amount": 1}, client.Transfer(other, 1)},
		{object{"kind": 19, "n": 258, "amount": 10_000_000}, client.OpenSubaccount(258, 10*unit.USD)},
		{object{"kind": 20, "address": other, "until": nonce + 2}, client.GrantKey(other, unit.Time(nonce+2).Clock())},
		{object{"kind": 21, "address": other}, client.RevokeKey(other)},
		{object{"kind": 22, "market": 2, "leverage": 5, "isolated": true}, client.SetLeverage(2, 5, true)},
		{object{"kind": 23, "market": 2, "amount": -3}, client.MoveMargin(2, -3)},
		{object{"kind": 1, "side": 0, "time_in_force": 0, "link": 1, "market": 0, "price": 64000, "size": 1000, "expiry": 500},
			bracket[0]},
		{object{"kind": 1, "side": 1, "time_in_force": 2, "reduce_only": true, "trigger": 1, "link": 2, "market": 0,
			"price": 62000, "size": 1000, "expiry": 900, "trigger_price": 63000}, bracket[1]},
		{object{"kind": 1, "side": 1, "time_in_force": 2, "trigger": 3, "link": 0, "market": 1, "price": 1, "size": 600,
			"expiry": 2000, "slices": 11, "seconds": 30, "slippage": 30000, "uneven": 1}, client.Place(twap)},
		{object{"kind": 1, "side": 1, "time_in_force": 0, "reduce_only": true, "trigger": 2, "link": 3, "market": 0,
			"price": 66000, "size": 500_000_000_000, "expiry": 900, "trigger_price": 66000}, ofPosition[0]},
	}
}

func TestSigningVectors(t *testing.T) {
	var all []envelope.Action
	var actions, envelopes []object
	for _, e := range examples() {
		all, actions = append(all, e.action), append(actions, object{"fields": e.fields, "encoding": digits(e.action.Append(nil))})
	}
	for _, e := range []*envelope.Envelope{sign(t, address, all[:1]...), sign(t, address.Subaccount(258), all[:3]...), sign(t, address, all...)} {
		envelopes = append(envelopes, object{
			"account": e.Account, "nonce": e.Nonce, "count": e.Count, "root": e.Tree.Root().String(),
			"message": digits(e.Message(chainID, e.Tree.Root())), "signature": digits(e.Signature[:]), "encoding": digits(e.Raw),
			"fingerprint": e.Fingerprint.String(),
		})
	}
	got, _ := json.MarshalIndent(object{
		"about":    "Bytes are in hex. One key signs everything. Each envelope holds the first `count` of the actions.",
		"chain_id": chainID, "seed": digits(key.Seed()), "key": signature.KeyOf(key), "address": address,
		"subaccount_258": address.Subaccount(258), "actions": actions, "envelopes": envelopes,
	}, "", "  ")
	if got = append(got, '\n'); *rewrite {
		if err := os.WriteFile("../docs/protocol-vectors.json", got, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(got, read(t, "docs/protocol-vectors.json")) {
		t.Error("the code no longer gives docs/protocol-vectors.json; -rewrite shows how it differs")
	}
}

func TestTheWorkedExample(t *testing.T) {
	e := sign(t, address, client.Place(bid))
	want := fmt.Sprintf("seed       %x\nkey        %v\naddress    %v\naction     %x\nroot       %v\nmessage    %x\nsignature  %x\nenvelope   %x\n",
		key.Seed(), e.Key, address, e.Actions[0].Append(nil), e.Tree.Root(), e.Message(chainID, e.Tree.Root()), e.Signature, e.Raw)
	if !bytes.Contains(read(t, "protocol/spec/test-vectors.md"), []byte(want)) {
		t.Errorf("protocol/spec/test-vectors.md lacks:\n%s", want)
	}
}

func TestTheWorkedRequest(t *testing.T) {
	g := &genesis.Genesis{Rules: genesis.DefaultRules(), EIP712: genesis.MainnetDomains(chainID), Markets: []genesis.Market{{Tick: unit.USD / 10, Lot: 10}}}
	wallet := signature.WalletKey(key.Seed())
	body, e, err := hyperliquid.Sign(g, &wallet, wallet.Address(), nonce, client.Place(envelope.Order{Price: 640_000, Size: 1000}))
	if err != nil {
		t.Fatal(err)
	}
	want := fmt.Sprintf("request    %s\nsigner     %v\nmsgpack    %x\ndigest     %x\nid         %d\nexpiry     %d\nenvelope   %x\n",
		body, e.Signer, e.Request.AppendMsgpack(nil), e.Request.Digest(), e.Nonce, e.Actions[0].Order.Expiry, e.Raw)
	if !bytes.Contains(read(t, "protocol/spec/test-vectors.md"), []byte(want)) {
		t.Errorf("protocol/spec/test-vectors.md lacks:\n%s", want)
	}
}

func TestEveryCodeAndStatusIsDocumentedUnderItsNumber(t *testing.T) {
	document := string(read(t, "docs/api/refusals.md")) + string(read(t, "docs/api/submitting.md"))
	require := func(row string, args ...any) {
		if row = fmt.Sprintf(row, args...); !strings.Contains(document, row) {
			t.Errorf("docs/api/refusals.md and submitting.md lack the row %q", row)
		}
	}
	for code := refusal.Code(1); !strings.HasPrefix(code.String(), "code_"); code++ {
		if require("| %d | `%[1]v` |", code); code.Retryable() {
			require("| `%v` | * ", code)
		}
	}
	for status := block.Resting; status <= block.Waiting; status++ {
		require("| %d | `%[1]v` |", status)
	}
}

// The proofs were recorded from a devnet, so they also show that what validators
// once committed can still be checked.
func TestRecordedProofs(t *testing.T) {
	var file struct {
		genesis.Genesis
		Proofs []struct {
			List    string
			Proof   client.WithdrawalReceipt
			Decoded json.RawMessage
		}
	}
	if err := json.Unmarshal(read(t, "docs/protocol-proofs.json"), &file); err != nil || len(file.Proofs) < 3 {
		t.Fatalf("%d proofs, %v", len(file.Proofs), err)
	}
	for _, p := range file.Proofs {
		b, err := client.NewVerifier(&file.Genesis).Block(&halyardv1.BlockProof{SignedHeader: p.Proof.SignedHeader, Header: p.Proof.Header, CertificateHash: p.Proof.CertificateHash})
		if err != nil {
			t.Fatal(err)
		}
		var decoded any
		switch leaf := (&halyardv1.Leaf{Index: p.Proof.Index, Item: p.Proof.Item, Path: p.Proof.Path}); p.List {
		case "fills":
			decoded, err = b.Fill(leaf)
		case "statements":
			decoded, err = b.Statement(leaf)
		default:
			decoded, err = b.Withdrawal(leaf)
		}
		var want bytes.Buffer
		_ = json.Compact(&want, p.Decoded) // it has been parsed once already
		if got, _ := json.Marshal(decoded); err != nil || !bytes.Equal(got, want.Bytes()) {
			t.Errorf("%s: got %s, %v", p.List, got, err)
		}
	}
}
