package lane_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// walletTraffic makes requests as workloads/wallets-all.toml does: the traders are
// as unequally busy, and the requests have about as many orders or cancels.
type walletTraffic struct {
	genesis *genesis.Genesis
	origin  lanetest.Origin
	random  *rand.Rand
	trader  *rand.Zipf
	nonce   unit.ID
}

func newWalletTraffic(seed uint64) *walletTraffic {
	key := lanetest.Key("origin", 0)
	g := lanetest.Genesis([]ed25519.PrivateKey{key})
	g.Rules = genesis.DefaultRules()
	g.EIP712 = genesis.StockDomains(g.ChainID)
	g.Markets = slices.Repeat([]genesis.Market{{Tick: 10_000, Lot: 10_000}}, 40)
	random := rand.New(rand.NewPCG(seed, 0))
	return &walletTraffic{
		genesis: g,
		origin:  lanetest.Origin{Key: key},
		random:  random,
		trader:  rand.NewZipf(random, 1.1, 21, 19_999),
		nonce:   1_800_000_000_000_000,
	}
}

func (w *walletTraffic) request() *envelope.Envelope {
	sizes := []int{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 4, 5, 12}
	actions := make([]envelope.Action, sizes[w.random.IntN(len(sizes))])
	cancels := w.random.IntN(2) == 0
	for i := range actions {
		if cancels {
			actions[i] = envelope.Action{Kind: envelope.Cancel, Target: w.nonce - unit.ID(w.random.IntN(1e6))}
			continue
		}
		actions[i] = testkit.Place(envelope.Order{
			Market:      unit.Market(w.random.IntN(len(w.genesis.Markets))),
			TimeInForce: envelope.PostOnly,
			Price:       unit.Ticks(95_000 + w.random.IntN(10_000)),
			Size:        unit.Lots(1 + w.random.IntN(200)),
		})
	}
	w.nonce += unit.ID(unit.Millisecond)
	key := testkit.Wallet(fmt.Sprint(w.trader.Uint64()))
	return testkit.Request(w.genesis, key, key.Address(), w.nonce, nil, actions...)
}

func (w *walletTraffic) requests(count int) []*envelope.Envelope {
	all := make([]*envelope.Envelope, count)
	for i := range all {
		all[i] = w.request()
	}
	return all
}

func TestAFalseRequestVoidsOnlyItsOwnBatch(t *testing.T) {
	w := newWalletTraffic(rand.Uint64())
	honest := w.requests(40)
	raw := slices.Clone(honest[0].Raw)
	const lastByteOfS = 1 + 2*len(unit.Address{}) + 63
	raw[lastByteOfS]++
	forged, err := envelope.Decode(raw)
	if err != nil {
		t.Fatal(err)
	}
	for range 2 { // the second time, the wallets' keys are known
		pool := []*lane.Checked{
			{Batch: w.origin.Next(1, honest...)},
			{Batch: w.origin.Next(1, honest[1], forged, lanetest.Orders(1, 3))},
			{Batch: w.origin.Next(1, lanetest.Orders(1, 3), honest[0])},
		}
		lane.Verify(charter.Founding(w.genesis), nil, pool)
		for i, want := range []lane.Verdict{lane.Sound, lane.Void, lane.Sound} {
			if pool[i].Verdict != want {
				t.Errorf("batch %d has verdict %d, want %d", i, pool[i].Verdict, want)
			}
		}
	}
}

// BenchmarkVerifyWallets times all that a validator does to hear a wallet's request:
// parsing, decoding, hashing and the signature. One operation is one request.
func BenchmarkVerifyWallets(b *testing.B) {
	const perBatch = 32
	w := newWalletTraffic(rand.Uint64())
	raws := make([][]byte, 1<<12) // more requests than a validator remembers for long
	for i := range raws {
		raws[i] = w.origin.Next(1, w.requests(perBatch)...).Raw
	}

	for _, size := range []int{32, 256, 1024} {
		b.Run(fmt.Sprint("pool=", size), func(b *testing.B) {
			b.ReportAllocs()
			known := new(signature.Memory)
			next := 0
			for heard := 0; heard < b.N; heard += size {
				if next+size/perBatch > len(raws) {
					next = 0
					known = new(signature.Memory)
				}
				pool := make([]*lane.Checked, size/perBatch)
				for i := range pool {
					batch, _ := lane.Parse(raws[next])
					pool[i] = &lane.Checked{Batch: batch}
					next++
				}
				lane.Verify(charter.Founding(w.genesis), known, pool)
				if slices.ContainsFunc(pool, func(c *lane.Checked) bool { return c.Verdict != lane.Sound }) {
					b.Fatal("a sound batch failed")
				}
			}
		})
	}
}
