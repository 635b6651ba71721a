package envelope

import (
	"bytes"
	"crypto/ed25519"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/internal/wiretest"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const chain = "test"

var (
	key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	own = signature.KeyOf(key).Address()

	largestOrder = Action{Kind: Place, Order: Order{
		Market: math.MaxUint16, Side: unit.Sell, TimeInForce: FOK, ReduceOnly: true, Trigger: TakeProfit,
		Price: math.MaxInt64, Size: math.MaxInt64, Expiry: math.MaxUint64, TriggerPrice: math.MaxInt64,
		Replaces: unit.MaxID, ClientID: unit.ClientID{15: 1},
	}}
	everyKind = []Action{
		{Kind: Place, Order: Order{Market: 1, Price: 2, Size: 3, Expiry: 4}},
		largestOrder,
		{Kind: Cancel, Target: 7},
		{Kind: CancelByClientID, Order: Order{ClientID: unit.ClientID{1}}},
		{Kind: CancelMarket, Order: Order{Market: 300}},
		{Kind: CancelAll},
		{Kind: CancelAfter, Deadline: 9},
		{Kind: Deposit, Account: &AccountAction{Number: 1, Address: unit.Address{2}, Amount: 3, Attestations: []Attestation{{200, signature.Signature{5}}}}},
		{Kind: Withdraw, Account: &AccountAction{Amount: 1, Destination: "bank"}},
		{Kind: Transfer, Account: &AccountAction{Address: unit.Address{1}, Amount: 2}},
		{Kind: OpenSubaccount, Account: &AccountAction{Number: math.MaxUint16, Amount: 2}},
		{Kind: GrantKey, Account: &AccountAction{Address: unit.Address{1}, Until: 2}},
		{Kind: RevokeKey, Account: &AccountAction{Address: unit.Address{1}}},
		{Kind: SetLeverage, Account: &AccountAction{Market: 1, Leverage: 20, Isolated: true}},
		{Kind: MoveMargin, Account: &AccountAction{Market: 1, Amount: -2}},
		twapWith(func(*Order) {}),
		{Kind: OpenVault, Account: &AccountAction{Name: "fund", Description: "é", Amount: 1, Terms: VaultTerms{2, 3, 4, 5}}},
		{Kind: VaultDeposit, Account: &AccountAction{Address: unit.Address{1}, Amount: 2}},
		{Kind: VaultWithdraw, Account: &AccountAction{Address: unit.Address{1}, Amount: 2, Rate: 3}},
		{Kind: ConfigureVault, Account: &AccountAction{Address: unit.Address{1}, TakesDeposits: 1, AlwaysCloses: 2}},
		{Kind: VaultDistribute, Account: &AccountAction{Address: unit.Address{1}, Amount: 2}},
		{Kind: ApproveBuilder, Account: &AccountAction{Address: unit.Address{1}, Rate: 2, Key: unit.Address{3}}},
		{Kind: RegisterReferrer, Account: &AccountAction{Name: "A"}},
		{Kind: SetReferrer, Account: &AccountAction{Name: "B"}},
		{Kind: ClaimRewards, Account: &AccountAction{}},
	}
)

func twapWith(change func(*Order)) Action {
	o := Order{Price: NoLimit(unit.Buy), Size: 3, Expiry: 4}
	o.SetSchedule(Schedule{Slices: math.MaxUint16, Seconds: math.MaxUint16, Slippage: unit.Million, Uneven: true})
	change(&o)
	return Action{Kind: Place, Order: o}
}

func TestOnlyWellFormedTWAPsDecode(t *testing.T) {
	for name, change := range map[string]func(*Order){
		"one slice":   func(o *Order) { o.SetSchedule(Schedule{Slices: 1, Seconds: 1}) },
		"no interval": func(o *Order) { o.SetSchedule(Schedule{Slices: 2}) },
		"resting":     func(o *Order) { o.TimeInForce = Limit },
		"replacing":   func(o *Order) { o.Replaces = 1 },
		"linked":      func(o *Order) { o.Link = PositionExit },
	} {
		if _, err := Sign(chain, key, own, 1000, twapWith(change)); refusal.CodeOf(err) != refusal.Malformed {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func sign(t testing.TB, account unit.Address, actions ...Action) *Envelope {
	t.Helper()
	e, err := Sign(chain, key, account, 1000, actions...)
	if err != nil {
		t.Fatal(err)
	}
	return e
}

func verifies(signed interface {
	Enlist(*signature.Batch, *genesis.Genesis)
}, chainID string) bool {
	var batch signature.Batch
	signed.Enlist(&batch, &genesis.Genesis{ChainID: chainID})
	ok, _ := batch.Verify()
	return ok
}

func TestEveryActionSurvivesSigningAndHasAnExcerpt(t *testing.T) {
	for _, account := range []unit.Address{own, {9}} {
		e := sign(t, account, everyKind...)
		if !reflect.DeepEqual(e.Actions, everyKind) || e.Account != account || e.Signer != own {
			t.Fatalf("came back as %+v", e)
		}
		if !verifies(e, chain) || verifies(e, "other") {
			t.Error("an envelope must verify on its own chain and no other")
		}
		for i, a := range everyKind {
			x := e.Excerpt(i)
			wiretest.RoundTrip(t, x)
			if !verifies(&x, chain) || x.ID() != unit.ID(1000+i) {
				t.Errorf("excerpt %d, with ID %d, is not the one signed", i, x.ID())
			}
			if a.Kind.IsAccount() != (a.Account != nil) || a.Kind.IsCancel() != (a.Kind != Place && a.Account == nil) {
				t.Errorf("kind %d is in the wrong class", a.Kind)
			}
		}
	}
}

func TestEveryByteIsSigned(t *testing.T) {
	e := sign(t, unit.Address{9}, everyKind[:3]...)
	excerpt := e.Excerpt(1)
	forgeries := map[string]struct {
		encoded []byte
		passes  func([]byte) bool
	}{
		"envelope": {e.Raw, func(b []byte) bool { e, err := Decode(b); return err == nil && verifies(e, chain) }},
		"excerpt":  {excerpt.Append(nil), func(b []byte) bool { x, err := wire.Decode[Excerpt](b); return err == nil && verifies(x, chain) }},
	}
	for name, f := range forgeries {
		for i := range f.encoded {
			forged := slices.Clone(f.encoded)
			if forged[i] ^= 1; f.passes(forged) {
				t.Errorf("%s: byte %d can be changed", name, i)
			}
		}
	}
}

// Were it otherwise, one signed order could fill again under each other ID.
func TestAnExcerptCannotMoveToAnotherID(t *testing.T) {
	e := sign(t, own, everyKind[:5]...)
	for count := uint8(1); count <= 8; count++ {
		for index := range count {
			for _, nonce := range []unit.ID{1000, 1004 - unit.ID(index)} {
				x := e.Excerpt(4)
				x.Count, x.Index, x.Nonce = count, index, nonce
				if verifies(&x, chain) != (count == 5 && index == 4) {
					t.Errorf("wrong verdict as action %d of %d from nonce %d", index, count, nonce)
				}
			}
		}
	}
}

func TestAFullEnvelopeOfTheLargestOrdersFits(t *testing.T) {
	sign(t, unit.Address{9}, slices.Repeat([]Action{largestOrder}, MaxActions)...)
}

func TestSignRefusesWhatItCannotEncode(t *testing.T) {
	withdrawal := func(n int) Action {
		return Action{Kind: Withdraw, Account: &AccountAction{Destination: strings.Repeat("x", n)}}
	}
	for name, c := range map[string]struct {
		actions []Action
		want    refusal.Code
	}{
		"no actions":                       {nil, refusal.Malformed},
		"too many actions":                 {slices.Repeat(everyKind[:1], MaxActions+1), refusal.TooLarge},
		"too many bytes":                   {slices.Repeat([]Action{withdrawal(MaxDestinationLen)}, MaxActions), refusal.TooLarge},
		"a long destination":               {[]Action{withdrawal(MaxDestinationLen + 1)}, refusal.Malformed},
		"no kind":                          {[]Action{{}}, refusal.Malformed},
		"no arguments":                     {[]Action{{Kind: Transfer}}, refusal.Malformed},
		"arguments from the actions after": {append([]Action{{Kind: MoveMargin}}, everyKind[2]), refusal.Malformed},
		"a negative price":                 {[]Action{{Kind: Place, Order: Order{Price: -1}}}, refusal.Malformed},
		"a zero client id":                 {[]Action{{Kind: CancelByClientID}}, refusal.Malformed},
		"an unknown trigger":               {[]Action{{Kind: Place, Order: Order{Trigger: 4}}}, refusal.Malformed},
		"a side of 2":                      {[]Action{{Kind: Place, Order: Order{Side: 2}}}, refusal.Malformed},
		"a time in force of 4":             {[]Action{{Kind: Place, Order: Order{TimeInForce: 4}}}, refusal.Malformed},
		"a trigger price and no trigger":   {[]Action{{Kind: Place, Order: Order{TriggerPrice: 5}}}, refusal.Malformed},
	} {
		if _, err := Sign(chain, key, own, 1000, c.actions...); refusal.CodeOf(err) != c.want {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
	if _, err := Sign(chain, key, own, unit.MaxID, everyKind...); refusal.CodeOf(err) != refusal.Malformed {
		t.Errorf("IDs beyond the largest: %v", err)
	}
}

func TestAnAccountHasOneSpelling(t *testing.T) {
	raw := sign(t, own, everyKind[0]).Raw
	spelled := slices.Concat([]byte{ed25519Delegated}, raw[1:33], own[:], raw[33:])
	if _, err := Decode(spelled); refusal.CodeOf(err) != refusal.Malformed {
		t.Errorf("got %v", err)
	}
}

func TestTriggerDirections(t *testing.T) {
	for o, want := range map[Order]bool{
		{Trigger: Stop, Side: unit.Buy}: true, {Trigger: Stop, Side: unit.Sell}: false,
		{Trigger: TakeProfit, Side: unit.Buy}: false, {Trigger: TakeProfit, Side: unit.Sell}: true,
	} {
		if o.TriggersOnRise() != want {
			t.Errorf("%+v: got %v", o, !want)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(sign(f, unit.Address{9}, everyKind...).Raw)
	for _, a := range everyKind {
		f.Add(sign(f, own, a).Raw)
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		e, err := Decode(raw)
		if err != nil {
			if code := refusal.CodeOf(err); code != refusal.Malformed && code != refusal.TooLarge {
				t.Fatal(err)
			}
			return
		}
		again := e.Seal.append(nil)
		for i := range e.Actions {
			again = e.Actions[i].Append(again)
		}
		// A voter sees only the excerpt, and must judge it as the book judged the envelope.
		last := e.Excerpt(len(e.Actions) - 1)
		if !bytes.Equal(again, raw) || verifies(&last, chain) != verifies(e, chain) {
			t.Fatalf("%x is not canonical, or its excerpt is judged otherwise", raw)
		}
	})
}

func FuzzAction(f *testing.F) { wiretest.Fuzz(f, everyKind...) }

func FuzzExcerpt(f *testing.F) {
	wiretest.Fuzz(f, sign(f, own, everyKind...).Excerpt(7), sign(f, unit.Address{9}, largestOrder).Excerpt(0))
}
