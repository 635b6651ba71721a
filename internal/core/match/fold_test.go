package match

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A wash is two accounts of one owner that trade with each other, in orders of the longest life.
type wash struct {
	floor
	side unit.Side
}

func newWash() *wash {
	g := testkit.Genesis(1, 1, "ana", "ben")
	for i := range g.Accounts {
		g.Accounts[i].Collateral = 2_000_000 * unit.USD // for the highest message rate
	}
	return &wash{floor: floor{genesis: g, matcher: New(g), state: ledger.New(g), nonces: make([]unit.ID, 2)}}
}

// orders is so many like o, of ana (0) or ben (1), for the next block.
func (w *wash) orders(who, count int, o envelope.Order) (envelopes []*envelope.Envelope) {
	key := signature.KeyOf(testkit.Key([]string{"ana", "ben"}[who]))
	o.Expiry = w.height + w.genesis.Rules.MaxLifetime
	for actions := range slices.Chunk(slices.Repeat([]envelope.Action{testkit.Place(o)}, count), 100) {
		nonce := max(w.nonces[who], unit.ID(w.timeOf(w.height)))
		w.nonces[who] = nonce + unit.ID(len(actions))
		envelopes = append(envelopes, unsigned(key, key.Address(), nonce, actions...))
	}
	return envelopes
}

// second commits a block of some envelopes and so many trades, and returns how many fills it had.
func (w *wash) second(trades int, envelopes ...*envelope.Envelope) int {
	w.side = w.side.Opposite()
	envelopes = slices.Concat(envelopes,
		w.orders(0, trades, envelope.Order{Side: w.side, Price: 100_000, Size: 1}),
		w.orders(1, trades, envelope.Order{Side: w.side.Opposite(), Price: 100_000, Size: 1}))
	w.height++
	now := w.timeOf(w.height)
	reports := testkit.Reports(w.genesis, now)
	r, _ := w.follow(Input{Height: w.height, Time: now, Cut: w.state.Cut(), Reports: reports, Envelopes: envelopes})
	return len(r.Fills)
}

func TestWashTradesLeaveNoRecordsButBetweenOpenOrders(t *testing.T) {
	const seconds, trades, keptEvery = 600, 20, 20
	w := newWash()
	w.second(0) // the validator's price report is a record too
	idle, most := w.state.Records(), 0
	for i := range seconds {
		var kept []*envelope.Envelope
		if i%keptEvery == 0 {
			kept = w.orders(0, 1, envelope.Order{Side: unit.Buy, Price: 99_000, Size: 2})
		}
		if fills := w.second(trades, kept...); fills != trades {
			t.Fatalf("block %d has %d fills", w.height, fills)
		}
		most = max(most, w.state.Records())
	}
	if made := 2 * seconds * trades; most > made/10 {
		t.Errorf("of %d records, %d were held at once", made, most)
	}

	// Every old bid fills in two steps, with time between for all that can be folded to be so.
	const open = seconds / keptEvery
	for range 2 * open {
		for range 60 {
			w.second(0)
		}
		if records, left := w.state.Records()-idle, int(w.matcher.Summary().Orders); records > 2*left+2 {
			t.Fatalf("%d records for %d open orders of two accounts", records, left)
		}
		if w.second(0, w.orders(1, 1, envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: 99_000, Size: 1})...) != 1 {
			t.Fatalf("block %d: an old order cannot fill", w.height)
		}
	}
}

// BenchmarkWashTrades nearly fills the bytes of every block with them, a block a second.
// Run it with -benchtime 600x.
func BenchmarkWashTrades(b *testing.B) {
	w := newWash()
	before, most := liveHeap(), 0
	for b.Loop() {
		w.second(12_288)
		most = max(most, w.state.Records())
	}
	w.matcher = nil
	b.ReportMetric((liveHeap()-before)/float64(w.state.Records()), "B/record")
	b.ReportMetric(float64(w.state.Records()), "records")
	b.ReportMetric(float64(most), "most-records")
}
