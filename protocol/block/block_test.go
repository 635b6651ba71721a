package block

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/internal/wiretest"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

var (
	fill       = Fill{Kind: Liquidation, Market: 2, TakerSide: unit.Sell, Price: 3, Size: 4, Maker: Party{unit.Address{5}, 6, -7}, Taker: Party{unit.Address{8}, 9, 10}}
	withdrawal = Withdrawal{Number: 1, Account: unit.Address{2}, ID: 3, Amount: 4, Destination: "bank"}
	level      = Level{Market: 1, Side: unit.Sell, Price: 2, Size: 3}
	statement  = Statement{Account: unit.Address{1}, First: 2, Outcomes: []Outcome{
		{ID: 3, Status: Resting},
		{ID: 4, Filled: 5, ClientID: unit.ClientID{6}, Status: Dropped, Reason: refusal.SelfTrade},
	}}
)

func keyNumber(n int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(n)}, ed25519.SeedSize))
}

// excerpt is a's, from a full envelope signed for another account: the longest form.
func excerpt(t testing.TB, a envelope.Action) envelope.Excerpt {
	actions := slices.Repeat([]envelope.Action{{Kind: envelope.CancelAll}}, envelope.MaxActions)
	actions[0] = a
	e, err := envelope.Sign("test", keyNumber(0), unit.Address{1}, unit.MaxID-envelope.MaxActions, actions...)
	if err != nil {
		t.Fatal(err)
	}
	return e.Excerpt(0)
}

func sample(t testing.TB) *Block {
	body := Body{
		Cut:     Cut{{1, 2, unit.Hash{3}}, {}},
		Reports: []Report{{Validator: 1, Time: 2, Prices: []unit.Ticks{3, 0}, Signature: signature.Signature{4}}},
		Impacts: []Impact{{1, 2, 3}},
		Closed:  Bits{5},
		Actions: []envelope.Excerpt{excerpt(t, envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Amount: 1}})},
		Orders:  []envelope.Excerpt{excerpt(t, envelope.Action{Kind: envelope.Place})},
		Matches: []Match{
			{Kind: Trade, Size: 1, Maker: 2, Taker: 3},
			{Kind: Liquidation, Size: 1, Maker: 2, Account: unit.Address{3}},
			{Kind: Deleverage, Size: 1, Account: unit.Address{2}, Counterparty: unit.Address{3}, Market: 4},
		},
	}
	header := Header{
		Height: 1, Time: 2, Parent: unit.Hash{3}, Body: unit.Sum(body.Append(nil)), Ledger: unit.Hash{4},
		Fills: List{unit.Hash{5}, 6}, Withdrawals: List{unit.Hash{7}, 8}, Statements: List{unit.Hash{9}, 10}, Book: BookSummary{11, 12},
	}
	return &Block{header, body, Certificate{{1, signature.Signature{2}}}}
}

func TestRoundTrips(t *testing.T) {
	b := sample(t)
	wiretest.RoundTrip(t, b.Header)
	wiretest.RoundTrip(t, Header{Reset: true})
	wiretest.RoundTrip(t, b.Body)
	wiretest.RoundTrip(t, fill)
	wiretest.RoundTrip(t, withdrawal)
	wiretest.RoundTrip(t, statement)
	wiretest.RoundTrip(t, level)
	if got, err := Decode(b.Txs()); err != nil || !reflect.DeepEqual(got, b) {
		t.Errorf("the block came back as %+v, %v", got, err)
	}
	if got, err := Decode(nil); got != nil || err != nil {
		t.Errorf("the empty block came back as %+v, %v", got, err)
	}
}

func TestDecodeRefuses(t *testing.T) {
	txs := sample(t).Txs()
	for name, spoiled := range map[string][][]byte{
		"no certificate":     txs[:2],
		"a fourth":           {txs[0], txs[1], txs[2], nil},
		"another body":       {txs[0], new(Body).Append(nil), txs[2]},
		"a short header":     {txs[0][1:], txs[1], txs[2]},
		"a long certificate": {txs[0], txs[1], append(slices.Clone(txs[2]), 0)},
	} {
		if _, err := Decode(spoiled); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheLargestBlockFits(t *testing.T) {
	const most = math.MaxInt64
	order := excerpt(t, envelope.Action{Kind: envelope.Place, Order: envelope.Order{
		Market: math.MaxUint16, Trigger: envelope.Stop, Price: most, Size: most, Expiry: math.MaxUint64,
		TriggerPrice: most, Replaces: unit.MaxID, ClientID: unit.ClientID{1},
	}})
	deposit := excerpt(t, envelope.Action{Kind: envelope.Deposit, Account: &envelope.AccountAction{
		Number: math.MaxUint64, Amount: most,
	}})
	size := func(item interface{ Append([]byte) []byte }) int { return len(item.Append(nil)) }
	report := Report{Validator: math.MaxUint16, Time: most, Prices: slices.Repeat([]unit.Ticks{most}, genesis.MaxMarkets)}
	walletsAndSwitches := func(wallets int) int {
		return wallets*len(unit.Address{}) + SwitchRoom(wallets)*size(&Switch{Deadline: most})
	}
	const headerAndCounts = 1024
	total := headerAndCounts + MaxRequestBytes +
		genesis.MaxValidators*(size(&Tip{Incarnation: math.MaxUint64, Number: math.MaxUint64})+size(&report)+size(&Endorsement{Validator: math.MaxUint16})) +
		genesis.MaxMarkets*size(&Impact{math.MaxUint16, most, most}) +
		MaxActions*size(&deposit) + MaxAttestations*size(&envelope.Attestation{Custodian: math.MaxUint8}) +
		max(walletsAndSwitches(0), walletsAndSwitches(MaxWallets)) + MaxSpans/8 +
		MaxTradeBytes + MaxLiquidations*MaxOrderBytes +
		MaxMatches*size(&Match{Kind: Deleverage, Size: most, Market: math.MaxUint16})
	if counted := OrderBytes(&order, new([MaxOrderBytes]byte)); counted != size(&order) || counted > MaxOrderBytes {
		t.Errorf("the largest order has %d bytes, and counts for %d", size(&order), counted)
	}
	if total > MaxBytes {
		t.Errorf("a block within the counts may have %d bytes", total)
	}
}

func TestAListHoldsOnlyItsOwnItems(t *testing.T) {
	levels := []Level{{Size: 1}, {Size: 2}, {Size: 3}}
	tree := merkle.Of(levels)
	list, path := ListOf(tree), tree.AppendPath(nil, 1)
	if !list.Holds(1, levels[1].Append(nil), path) || list.Holds(1, levels[0].Append(nil), path) || list.Holds(0, levels[1].Append(nil), path) {
		t.Error("wrong verdict")
	}
	if (List{}).Holds(0, nil, nil) {
		t.Error("the empty list holds an item")
	}
}

func TestCertificates(t *testing.T) {
	g := &genesis.Genesis{ChainID: "test"} // of power 9: three witness, and seven are a quorum
	for i, power := range []int64{1, 1, 1, 2, 4} {
		g.Validators = append(g.Validators, genesis.Validator{Key: signature.KeyOf(keyNumber(i)), Power: power})
	}
	by := func(message []byte, validators ...int) (c Certificate) {
		for _, v := range validators {
			c = append(c, Endorsement{unit.Validator(v), signature.Sign(keyNumber(v), message)})
		}
		return c
	}
	header, reset := &Header{Height: 5}, &Header{Height: 5, Reset: true, Parent: unit.Hash{1}}
	witnessed, lost := WitnessMessage("test", header.Hash()), ResetMessage("test", reset.Parent)
	for name, c := range map[string]struct {
		header      *Header
		certificate Certificate
		good        bool
	}{
		"a third of the power":    {header, by(witnessed, 0, 1, 2), true},
		"one heavy witness":       {header, by(witnessed, 4), true},
		"nobody":                  {header, nil, false},
		"too little":              {header, by(witnessed, 0, 1), false},
		"one witness twice":       {header, by(witnessed, 3, 3), false},
		"out of order":            {header, by(witnessed, 4, 3), false},
		"a stranger":              {header, by(witnessed, 4, 5), false},
		"enough and one bad":      {header, append(by(lost, 0), by(witnessed, 4)...), false},
		"another header":          {&Header{Height: 6}, by(witnessed, 4), false},
		"another chain":           {header, by(WitnessMessage("other", header.Hash()), 4), false},
		"a reset by a quorum":     {reset, by(lost, 0, 3, 4), true},
		"a reset by two thirds":   {reset, by(lost, 3, 4), false},
		"a reset only witnessed":  {reset, by(WitnessMessage("test", reset.Hash()), 0, 3, 4), false},
		"a reset of a later root": {&Header{Reset: true, Parent: unit.Hash{2}}, by(lost, 0, 3, 4), false},
	} {
		if err := c.certificate.Verify(g, c.header); (err == nil) != c.good {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzHeader(f *testing.F)     { wiretest.Fuzz(f, sample(f).Header) }
func FuzzBody(f *testing.F)       { wiretest.Fuzz(f, sample(f).Body, Body{}) }
func FuzzFill(f *testing.F)       { wiretest.Fuzz(f, fill) }
func FuzzWithdrawal(f *testing.F) { wiretest.Fuzz(f, withdrawal) }
func FuzzStatement(f *testing.F)  { wiretest.Fuzz(f, statement) }
func FuzzLevel(f *testing.F)      { wiretest.Fuzz(f, level) }

func FuzzDecode(f *testing.F) {
	txs := sample(f).Txs()
	f.Add(txs[0], txs[1], txs[2])
	f.Fuzz(func(t *testing.T, header, body, certificate []byte) {
		txs := [][]byte{header, body, certificate}
		if b, err := Decode(txs); err == nil && !slices.EqualFunc(b.Txs(), txs, bytes.Equal) {
			t.Fatalf("%x is not canonical", txs)
		}
	})
}
