package genesis

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func soundKey(seed byte) unit.Key {
	return signature.KeyOf(ed25519.NewKeyFromSeed(append(make([]byte, 31), seed)))
}

func sample() *Genesis {
	return &Genesis{
		ChainID:    "test",
		Time:       time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC),
		Validators: Validators{{Name: "a", Key: soundKey(1), Power: 1}, {Name: "b", Key: soundKey(2), Power: 2}},
		Rules:      DefaultRules(),
		Markets:    []Market{NewMarket("BTC", unit.USD/2, 100, 65_000*unit.USD), NewMarket("ETH", unit.USD/10, 1000, 3000*unit.USD)},
		Custodians: Custodians{Keys: []unit.Key{soundKey(3), soundKey(4)}, Threshold: 2},
		Accounts: []Account{
			{Address: unit.Address{1}, Collateral: 1000 * unit.USD, Positions: []Position{{0, 5}}},
			{Address: unit.Address{2}, Collateral: 1000 * unit.USD, Positions: []Position{{0, -5}}},
		},
	}
}

func marshal(t testing.TB, g *Genesis) []byte {
	t.Helper()
	text, err := g.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestValidateNamesTheMistake(t *testing.T) {
	if err := sample().Validate(); err != nil {
		t.Fatal(err)
	}
	for complaint, spoil := range map[string]func(g *Genesis){
		"chain_id":                      func(g *Genesis) { g.ChainID = "a b" },
		"year":                          func(g *Genesis) { g.Time = time.Time{} },
		"number of validators":          func(g *Genesis) { g.Validators = nil },
		"same key":                      func(g *Genesis) { g.Validators[1].Key = g.Validators[0].Key },
		"validator 1's power":           func(g *Genesis) { g.Validators[1].Power = math.MaxInt64 },
		"block_interval_us":             func(g *Genesis) { g.Rules.BlockInterval = 0 },
		"twice block_interval_us":       func(g *Genesis) { g.Rules.HaltGap = g.Rules.BlockInterval - 1 },
		"threshold is 0":                func(g *Genesis) { g.Custodians.Threshold = 0 },
		"threshold is 3":                func(g *Genesis) { g.Custodians.Threshold = 3 },
		"custodian f381":                func(g *Genesis) { g.Custodians.Keys[1] = g.Custodians.Keys[0] },
		"BTC is listed twice":           func(g *Genesis) { g.Markets[1].Name = "BTC" },
		"BTC tick":                      func(g *Genesis) { g.Markets[0].Tick = 0 },
		"tick times lot":                func(g *Genesis) { g.Markets[0].Lot = 1 },
		"multiple of tick":              func(g *Genesis) { g.Markets[0].Price++ },
		"maintenance_margin":            func(g *Genesis) { g.Markets[0].MaintenanceMargin = g.Markets[0].InitialMargin + 1 },
		"maker_fee":                     func(g *Genesis) { g.Markets[0].MakerFee = -g.Markets[0].TakerFee - 1 },
		"00 is listed twice":            func(g *Genesis) { g.Accounts[1].Address = g.Accounts[0].Address },
		"takes the total over":          func(g *Genesis) { g.Insurance = MaxMoney },
		"known markets":                 func(g *Genesis) { g.Accounts[0].Positions[0].Market = 2 },
		"too large":                     func(g *Genesis) { g.Accounts[0].Positions[0].Size = math.MinInt64 },
		"longs and shorts differ by -1": func(g *Genesis) { g.Accounts[0].Positions[0].Size = 4 },
	} {
		g := sample()
		spoil(g)
		if err := g.Validate(); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), complaint) {
			t.Errorf("want a complaint about %q, got %v", complaint, err)
		}
	}
}

func TestParseRefusesWhatItWouldIgnore(t *testing.T) {
	text := string(marshal(t, sample()))
	for name, spoiled := range map[string]string{
		"an unknown field": strings.Replace(text, "{", `{"insurance": "5",`, 1),
		"a second genesis": text + text,
	} {
		if _, err := Parse([]byte(spoiled)); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheHashDependsOnMeaningAlone(t *testing.T) {
	g := sample()
	g.Accounts, g.Custodians = nil, Custodians{}
	same := *g
	same.Accounts, same.Custodians.Keys, same.Time = []Account{}, []unit.Key{}, g.Time.In(time.FixedZone("", 3600))
	parsed, err := Parse(append(marshal(t, &same), '\n'))
	if err != nil || parsed.Hash() != g.Hash() {
		t.Errorf("the same genesis, written otherwise, has another hash (%v)", err)
	}
	if same.Insurance++; same.Hash() == g.Hash() {
		t.Error("another genesis has the same hash")
	}
}

func TestThresholds(t *testing.T) {
	for total := int64(1); total <= 200; total++ {
		vs := Validators{{Power: total}}
		faulty := (total - 1) / 3
		if q := vs.Quorum(); 3*q <= 2*total || 3*(q-1) > 2*total || q > total-faulty || vs.OneHonest() != faulty+1 {
			t.Errorf("power %d: quorum %d, one honest %d", total, q, vs.OneHonest())
		}
	}
}

func TestMarketUnits(t *testing.T) {
	m := &sample().Markets[0]
	price, _ := m.ParsePrice("65000.5")
	size, _ := m.ParseSize("0.25")
	if value, ok := m.Notional(price, size); !ok || value.String() != "16250.125" || m.FormatPrice(price) != "65000.5" || m.FormatSize(size) != "0.25" {
		t.Errorf("%d lots at %d ticks are worth %v", size, price, value)
	}
	if _, err := m.ParsePrice("65000.25"); refusal.CodeOf(err) != refusal.OffTick {
		t.Errorf("half a tick: %v", err)
	}
	if _, err := m.ParseSize("0.00005"); refusal.CodeOf(err) != refusal.BadSize {
		t.Errorf("half a lot: %v", err)
	}
	for _, size := range []unit.Lots{1 << 32, 1 << 30} { // the first product wraps to zero; only the second overflows
		if value, ok := m.Notional(1<<32, size); ok {
			t.Errorf("%d lots are worth %v", size, value)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(marshal(f, sample()))
	f.Fuzz(func(t *testing.T, text []byte) {
		g, err := Parse(text)
		if err != nil {
			return
		}
		if again, err := Parse(marshal(t, g)); err != nil || again.Hash() != g.Hash() {
			t.Fatalf("a genesis changed by being written and read: %v", err)
		}
	})
}

// Nineteen of sixty have keys that would put their turns in a row, had there been no draw.
func TestTheDrawScattersNeighbours(t *testing.T) {
	const n, f, draws = 60, 19, 2000
	g := new(Genesis)
	for v := range byte(n) {
		g.Validators = append(g.Validators, Validator{Key: unit.Key{v}, Power: 1})
	}
	liars := g.Turns()[:f]
	var longest [f + 1]int // how many draws had each longest run
	for draw := range draws {
		g.Draw = strconv.Itoa(draw)
		run, most := 0, 0
		for _, v := range slices.Repeat(g.Turns(), 2) {
			if run++; !slices.Contains(liars, v) {
				run = 0
			}
			most = max(most, run)
		}
		longest[most]++
	}
	if short := longest[1] + longest[2] + longest[3] + longest[4]; short < draws*85/100 { // 90% by chance
		t.Errorf("the longest runs of liars were of these lengths so often: %v", longest)
	}
}

func TestTheHashIsThatOfTheCompactFileHoweverManyAccountsItHas(t *testing.T) {
	g := &Genesis{ChainID: "null}"}
	for _, accounts := range []int{0, 1, accountsPerPart, accountsPerPart + 1} {
		for i := len(g.Accounts); i < accounts; i++ {
			g.Accounts = append(g.Accounts, Account{Collateral: unit.Micros(i), Positions: make([]Position, i%2)})
		}
		if text, err := json.Marshal(g); err != nil || g.Hash() != unit.Sum(text) {
			t.Errorf("with %d accounts the hash is %v, and not %v: %v", accounts, g.Hash(), unit.Sum(text), err)
		}
	}
}
