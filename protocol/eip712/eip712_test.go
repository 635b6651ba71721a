package eip712

import (
	"bytes"
	"encoding/hex"
	"math"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/internal/wiretest"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Real clients' messages are tested in package hyperliquid.

var (
	stop  = Item{Asset: 300, Kind: StopMarket, Buy: true, ReduceOnly: true, Price: math.MaxInt64, Size: 2, TriggerPrice: 3, ClientID: unit.ClientID{4}}
	every = []Message{
		{Type: Order, Domain: "a", Nonce: MaxTime, Vault: &unit.Address{1}, ExpiresAfter: 2, Items: []Item{stop, {Kind: ALO}}, Grouping: PositionTPSL, Builder: &Builder{unit.Address{3}, 4}},
		{Type: Cancel, Fast: true, Items: []Item{{Asset: 1, Target: 2}}},
		{Type: CancelByCloid, Items: []Item{{Asset: 1, TargetName: unit.ClientID{2}}}},
		{Type: Modify, Always: true, Items: []Item{{Target: 1, Kind: TakeLimit}}},
		{Type: BatchModify, Items: []Item{{TargetName: unit.ClientID{1}, Kind: FrontendMarket}, {Target: 2}}},
		{Type: ScheduleCancel, Time: 1},
		{Type: UpdateLeverage, Asset: 1, Cross: true, Leverage: 2},
		{Type: UpdateIsolatedMargin, Asset: 1, Buy: true, Margin: -2},
		{Type: USDSend, Domain: "Mainnet", ChainID: 1, Destination: "0xAb", Amount: "1.0"},
		{Type: Withdraw, Destination: "0xAb", Amount: "1"},
		{Type: ApproveAgent, Address: unit.Address{1}, Name: "bot"},
		{Type: Noop},
		{Type: TWAPOrder, Items: []Item{{Asset: 1, Buy: true, Size: 2, ReduceOnly: true}}, Minutes: 300, Randomize: true},
		{Type: TWAPCancel, Items: []Item{{Asset: 1, Target: 2}}},
		{Type: CreateSubAccount, Name: "grid"},
		{Type: SubAccountModify, Address: unit.Address{1}, Name: "grid"},
		{Type: SubAccountTransfer, Address: unit.Address{1}, Deposit: true, USD: 2},
	}
)

func TestEveryTypeSurvivesItsEncoding(t *testing.T) {
	for i, m := range every {
		if wiretest.RoundTrip(t, m); m.Type != encoded[i] {
			t.Errorf("no example of %s", encoded[i])
		}
	}
}

func TestEveryByteOfTheEncodingIsInTheDigest(t *testing.T) {
	for _, m := range every {
		encoding, digest := m.Append(nil), m.Digest()
		for bit := range 8 * len(encoding) {
			changed := bytes.Clone(encoding)
			changed[bit/8] ^= 1 << (bit % 8)
			if other, err := wire.Decode[Message](changed); err == nil && other.Digest() == digest {
				t.Errorf("%+v has the digest of %+v", *other, m)
			}
		}
	}
}

func TestIntegersTakeTheirShortestForm(t *testing.T) {
	for n, want := range map[int64]string{
		0: "00", 127: "7f", 128: "cc80", 255: "ccff", 256: "cd0100", 65535: "cdffff", 65536: "ce00010000", 1 << 32: "cf0000000100000000",
		-1: "ff", -32: "e0", -33: "d0df", -128: "d080", -129: "d1ff7f", -32768: "d18000", -32769: "d2ffff7fff",
		math.MinInt32: "d280000000", math.MinInt32 - 1: "d3ffffffff7fffffff",
	} {
		if got := hex.EncodeToString(pack(nil).int(n)); got != want {
			t.Errorf("%d is %s, want %s", n, got, want)
		}
	}
}

func FuzzMessage(f *testing.F) { wiretest.Fuzz(f, every...) }
