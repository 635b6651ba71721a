package protocol_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// amendments has every kind of term that a decree can set.
func amendments(now unit.Time) []charter.Amendment {
	kite := genesis.NewMarket("KITE", unit.USD/1000, unit.Million, 2*unit.USD)
	kite.OpenInterestCap, kite.Tiers = 1_000_000*unit.USD, []genesis.Tier{{Above: 250_000 * unit.USD, InitialMargin: 400_000, MaintenanceMargin: 200_000}}
	higher := genesis.Margins{From: now + 48*3600*unit.Second, InitialMargin: 100_000, MaintenanceMargin: 50_000, MinMargin: 2 * unit.USD}
	return []charter.Amendment{
		{Listings: charter.Listings{charter.Listing(kite)}},
		{
			Markets: charter.MarketChanges{{Name: "BTC", MakerFee: new(unit.Decimal(-50)), OpenInterestCap: new(50_000_000 * unit.USD)}},
			Margins: charter.MarginChanges{charter.ChangeMargins("BTC", higher)},
			Rules:   charter.RuleChanges{InsuranceShare: new(unit.Decimal(0)), WithdrawalFloor: new(1_000_000 * unit.USD)},
			Fees:    charter.FeeChanges{Withdrawal: new(unit.USD), Tiers: &genesis.FeeTiers{{Volume: 5_000_000 * unit.USD, MakerFee: -10, TakerFee: 300}}},
		},
		{
			Settlements: charter.Settlements{{Name: "KITE", Price: 1_875_000}},
			Payouts:     charter.Payouts{{To: address, Amount: 10 * unit.USD}, {To: genesis.InsuranceAddress, Amount: 12_500_000}},
			Custodians:  charter.Custodians{Keys: []unit.Key{signature.KeyOf(key)}, Threshold: 1},
		},
		{Protocol: 3},
		{Seats: charter.SeatChanges{Add: []charter.Seat{{
			Name: "v1", Region: "tokyo", Power: 1, Key: keyOf(3), NodeKey: keyOf(4), OperatorKey: signature.KeyOf(key),
			Contact: genesis.Contact{Consensus: "v1.example:7000", Control: "v1.example:7001", Orders: "v1.example:7002", API: "https://v1.example"},
		}}}},
		{Seats: charter.SeatChanges{Retire: []string{"v0"}}},
	}
}

func keyOf(seed byte) unit.Key {
	return signature.KeyOf(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize)))
}

func TestDecreeVectors(t *testing.T) {
	g := &genesis.Genesis{
		ChainID: chainID, Time: time.UnixMicro(nonce).UTC(), Rules: genesis.DefaultRules(),
		Validators: genesis.Validators{{Name: "v0", Key: keyOf(2), Power: 1}},
		Markets:    []genesis.Market{genesis.NewMarket("BTC", unit.USD/10, 10, 64_000*unit.USD)},
		Upgrade:    genesis.Upgrade{Founding: genesis.Protocol2, Operators: []unit.Key{signature.KeyOf(key)}},
	}
	charters := charter.Founding(g)
	var decrees []object
	for i, a := range amendments(nonce) {
		height := unit.Height(1000 * (i + 1))
		d := &charter.Decree{Genesis: g.Hash(), Amends: charters.Last(), Expires: nonce + 3600*unit.Second, Changes: a.Changes()}
		d.Roll = charters.Roll(d.Amends)
		for seat := range charters.Newest().Validators {
			d.Sign(chainID, unit.Validator(seat), key)
		}
		file, err := d.Marshal()
		if err == nil {
			err = charters.Admit(d, g.Hash(), height, nonce)
		}
		if err != nil {
			t.Fatal(err)
		}
		if parsed, err := charter.ParseDecree(file); err != nil || !reflect.DeepEqual(parsed, d) {
			t.Errorf("decree %d does not come back from its file: %v", i, err)
		}
		charters = charters.Enact(d, height, &g.Rules)
		decrees = append(decrees, object{
			"file": json.RawMessage(file), "says": charters.Describe(charters.Last()), "committed_at": height,
			"hash": d.Hash().String(), "message": digits(d.Message(chainID)), "encoding": digits(d.Append(nil)),
			"envelope": digits(sign(t, address, client.Decree(d)).Raw),
		})
	}
	proof := block.CharterProof{Charters: charters, Prices: []block.IndexPrice{{Price: 640_000}, {Price: 1875}}, Records: unit.Sum([]byte("records")), Notes: unit.Sum([]byte("notes"))}
	got, _ := json.MarshalIndent(object{
		"about":   "Bytes are in hex. The key of `seed` is the one operator's, and sends the decrees too. `proof` has the charters that they make, and gives `ledger_root`.",
		"genesis": g, "seed": digits(key.Seed()), "decrees": decrees, "proof": digits(proof.Append(nil)), "ledger_root": proof.Root().String(),
	}, "", "  ")
	if got = append(got, '\n'); *rewrite {
		if err := os.WriteFile("../docs/protocol-decrees.json", got, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(got, read(t, "docs/protocol-decrees.json")) {
		t.Error("the code no longer gives docs/protocol-decrees.json; -rewrite shows how it differs")
	}
	for _, fund := range []unit.Address{genesis.InsuranceAddress, genesis.TreasuryAddress} {
		if !bytes.Contains(read(t, "docs/trading/markets.md"), []byte(fund.String())) {
			t.Errorf("docs/trading/markets.md lacks the address %v", fund)
		}
	}
}
