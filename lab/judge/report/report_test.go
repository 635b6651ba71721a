package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/lab/judge/ideal"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// With no flow, the ideal engine has no fills and keeps its 100 orders.
const quietWorkload = `
network.validators = 4
accounts.count = 2
book = {resting_orders = 100, tiers = [{share = 1, depth_bp = [5000, 6000], life_s = 1e6, slack_s = 1}]}
flow.rate = 0
phase = [{duration_s = 10, measure = false}, {duration_s = 10}, {duration_s = 10}]
event = [{kind = "price_jump", at_s = 19, percent = 1}, {kind = "flood", at_s = 0, style = "dust", rate = 0, accounts = 1}]
fault = [{kind = "crash", at_s = 15, duration_s = 5, of_f = [0, 1]}]
`

const (
	maker, taker, flooder = 1, 2, 4

	zero = 1_000_000 * unit.Second
)

// A script writes a record by hand. Its times are milliseconds from time 0.
type script struct {
	*testing.T
	*record.Writer
	dir       string
	requests  uint64
	validator unit.Validator // that requests go to
	samples   []record.Sample
	report    Report // as phases read it
}

func at(ms int) unit.Time { return zero + unit.Time(ms)*unit.Millisecond }

func address(account int) unit.Address { return signature.KeyOf(keyring.Account(1, account)).Address() }

func newScript(t *testing.T) *script {
	s := &script{T: t, dir: t.TempDir()}
	w, err := workload.Parse([]byte(quietWorkload), workload.Overrides{})
	s.must(err)
	g, err := network.Genesis(w, time.Now())
	s.must(err)
	s.Writer, err = record.Create(s.dir, w, g)
	s.must(err)
	s.must(s.SetZero(zero))
	return s
}

func (s *script) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// send records a request of one action, sent 5 ms late, and its receipt.
func (s *script) send(ms, account int, action envelope.Action, receipt refusal.Code) block.Party {
	e, err := envelope.Sign("test", keyring.Account(1, account), address(account), unit.ID(at(ms)), action)
	s.must(err)
	sent := &record.Sent{Request: s.requests, Account: uint32(account), Source: workload.FromFlow, Scheduled: at(ms), At: at(ms + 5), Address: e.Account, Nonce: e.Nonce, Actions: e.Actions}
	sent.Validator = s.validator
	if action.Order.TimeInForce == envelope.IOC {
		sent.Crossing = []byte{0}
	}
	s.Add(sent)
	receipts := []record.Receipt{{Request: s.requests, Refusal: receipt}}
	s.Add(&record.Receipts{At: at(ms + 30), Validator: s.validator, Items: receipts})
	s.requests++
	return block.Party{Account: e.Account, Order: e.Nonce}
}

func (s *script) quote(ms int) block.Party {
	return s.send(ms, maker, envelope.Action{Kind: envelope.Place}, refusal.None)
}

// rest records a quote that a block accepts.
func (s *script) rest(ms int) block.Party {
	order := s.quote(ms)
	s.outcome(ms+300, order, block.Resting, refusal.None)
	return order
}

func (s *script) cross(ms int) block.Party {
	return s.send(ms, taker, envelope.Action{Kind: envelope.Place, Order: envelope.Order{TimeInForce: envelope.IOC}}, refusal.None)
}

func (s *script) cancel(ms int, order block.Party) block.Party {
	return s.send(ms, maker, envelope.Action{Kind: envelope.Cancel, Target: order.Order}, refusal.None)
}

// fill tells the maker of a fill, and 100 ms later the taker.
func (s *script) fill(ms int, maker, taker block.Party) {
	fill := block.Fill{Maker: maker, Taker: taker}
	s.Add(&record.Delivery{At: at(ms - 100), Height: unit.Height(ms), Fills: []record.HeldFill{{Fill: fill, ByMaker: true}}})
	s.Add(&record.Delivery{At: at(ms), Height: unit.Height(ms), Fills: []record.HeldFill{{Fill: fill, ByTaker: true}}})
}

func (s *script) outcome(ms int, of block.Party, status block.Status, reason refusal.Code) {
	s.Add(&record.Delivery{At: at(ms), Height: unit.Height(ms), Statements: []block.Statement{
		{Account: of.Account, Outcomes: []block.Outcome{{ID: of.Order, Status: status, Reason: reason}}},
	}})
}

// phases builds the report, and reads it back from report.json.
func (s *script) phases() []Phase {
	s.must(s.Close())
	s.must(record.WriteNetwork(s.dir, &record.Network{FaultOrder: []int{3, 2, 1, 0}}, s.samples))
	built, err := Build(s.Context(), s.dir)
	s.must(err)
	s.must(built.Write(s.dir))
	text, err := os.ReadFile(filepath.Join(s.dir, "report.json"))
	s.must(err)
	read := &s.report
	s.must(json.Unmarshal(text, read))
	if len(read.Phases) != 2 || !strings.Contains(read.Summary(), "10 to 20 s") {
		s.Fatalf("the report is %s", text)
	}
	return read.Phases
}

func (s *script) equal(what string, got, want any) {
	s.Helper()
	if !reflect.DeepEqual(got, want) {
		s.Errorf("%s: got %#v, want %#v", what, got, want)
	}
}

func TestFillLatencyAndStaleFills(t *testing.T) {
	s := newScript(t)
	stale, raced := s.quote(1000), s.quote(1001)
	s.cancel(8999, stale)
	s.cancel(9000, raced)
	first := s.cross(11_000)
	s.fill(11_700, stale, first)
	s.fill(12_500, raced, first)
	s.fill(21_000, s.quote(17_000), s.cross(18_000)) // belongs to its taker's phase
	s.outcome(19_000, s.cross(18_100), block.Dropped, refusal.InsufficientMargin)
	s.outcome(19_001, s.cross(18_200), block.Dropped, refusal.NoLiquidity)
	s.outcome(19_500, s.cross(19_000), block.Dropped, refusal.NoLiquidity) // from here on, after the jump
	s.outcome(19_600, s.cross(19_100), block.Dropped, refusal.CancelOnly)
	s.cross(19_200)

	p := s.phases()[0]
	s.equal("fill_ms", p.FillMS, Latency{P50: never, P99: never, Max: never, Count: 5})
	s.equal("the slowest that filled", p.Stragglers.SlowestFills[0].MS, Millis(3000))
	s.equal("misses", p.Misses, Misses{Counted: 3, LackedMargin: 1, AfterPriceJump: 1})
	s.equal("fills_per_s", p.FillsPerS, 0.3)
	s.equal("stale_fill_share", p.StaleFillShare, 1.0/3)
	s.equal("send_late_ms", p.SendLateMS.Max, Millis(5))
}

func TestCancelLatencyAndAcceptance(t *testing.T) {
	s := newScript(t)
	open, closed, lost := s.rest(1000), s.rest(1001), s.rest(1002)
	s.cancel(11_000, open)
	s.outcome(11_400, open, block.Cancelled, refusal.None)
	s.outcome(12_900, s.cancel(12_000, closed), block.Refused, refusal.OrderClosed)
	s.outcome(14_000, s.quote(13_000), block.Dropped, refusal.RateLimited)
	s.send(14_000, maker, envelope.Action{Kind: envelope.Place}, refusal.Overloaded)
	s.cancel(20_000, lost)

	phases := s.phases()
	p := phases[0]
	s.equal("cancel_ms", p.CancelMS, Latency{P50: 400, P99: 900, Max: 900, Count: 2})
	s.equal("offered, accepted and settled", []float64{p.OfferedPerS, p.AcceptedPerS, p.SettledPerS}, []float64{0.4, 0.2, 0.3})
	s.equal("refusals", p.Refusals, map[string]int{"order_closed": 1, "rate_limited": 1, "overloaded": 1})
	s.equal("an unanswered cancel", phases[1].CancelMS.P50, never)
}

func TestReceiptsOfOrdersAndCancelsAreTimedApart(t *testing.T) {
	s := newScript(t)
	orders := []block.Party{s.quote(11_000), s.quote(11_001), s.quote(11_002)}
	s.send(11_003, maker, envelope.Action{Kind: envelope.Place}, refusal.Overloaded)
	s.send(12_000, maker, envelope.Action{Kind: envelope.Cancel, Target: orders[0].Order}, refusal.UnknownOutcome)
	s.validator = 2
	s.cancel(12_001, orders[1])
	s.cancel(12_002, orders[2])
	mixed := []envelope.Action{{Kind: envelope.Place}, {Kind: envelope.Cancel, Target: 1}}
	s.Add(&record.Sent{
		Request: s.requests, Account: maker, Source: workload.FromFlow, Scheduled: at(12_003), At: at(12_008), Validator: 2,
		Address: address(maker), Nonce: unit.ID(at(12_003)), Actions: mixed,
	})
	s.Add(&record.Receipts{At: at(12_033), Validator: 2, Items: []record.Receipt{{Request: s.requests}}})

	s.equal("receipts", s.phases()[0].Receipts, Receipts{
		OrderMS: Latency{P50: 25, P99: 25, Max: 25, Count: 3}, CancelMS: Latency{P50: 25, P99: never, Max: never, Count: 4},
		BusiestLane: 2, BusiestLaneMS: Latency{P50: 25, P99: 25, Max: 25, Count: 3},
	})
}

func TestACancelThatIsSignedAgainCountsOnce(t *testing.T) {
	s := newScript(t)
	order := s.rest(1000)
	cancel := envelope.Action{Kind: envelope.Cancel, Target: order.Order}
	s.send(11_000, maker, cancel, refusal.Overloaded)
	again := &record.Sent{
		Request: record.ResigningNumber(maker, 0), Account: maker, Source: workload.FromResigning,
		At: at(11_100), Nonce: unit.ID(at(11_100)), Actions: []envelope.Action{cancel},
	}
	s.Add(again)
	s.Add(&record.Receipts{At: at(11_130), Validator: 1, Items: []record.Receipt{{Request: again.Request}}})
	s.outcome(11_700, block.Party{Account: order.Account, Order: again.Nonce}, block.Refused, refusal.OrderClosed)

	p := s.phases()[0]
	s.equal("cancel_ms", p.CancelMS, Latency{P50: 700, P99: 700, Max: 700, Count: 1})
	s.equal("offered and accepted", []float64{p.OfferedPerS, p.AcceptedPerS}, []float64{0.1, 0.1})
}

func TestAHaltCountsInEveryPhaseThatItTouches(t *testing.T) {
	s := newScript(t)
	for i, ms := range []int{1000, 9500, 10_500, 11_000, 11_500, 12_000, 23_000} {
		s.Add(&record.Commit{At: at(ms), Height: unit.Height(i + 1), Header: new(block.Header)})
		s.Add(&record.Commit{At: at(ms + 90), Height: unit.Height(i + 1), Header: new(block.Header)}) // on another machine
	}
	s.Add(&record.Commit{At: at(24_000), Height: 8})
	phases := s.phases()
	s.equal("the first phase", phases[0].BlockMS, Latency{P50: 500, P99: 11_000, Max: 11_000, Count: 5})
	s.equal("the second", phases[1].BlockMS, Latency{P50: 6000, P99: 11_000, Max: 11_000, Count: 3})
	s.equal("the second without its empty block", phases[1].TradingBlockMS.P50, Millis(7000))
}

func TestTheWorstUntouchedValidator(t *testing.T) {
	s := newScript(t)
	s.outcome(5, block.Party{Account: address(flooder), Order: 1}, block.Resting, refusal.None)
	for v, resting := range []uint64{101, 109, 96, 1} {
		for second := range 31 {
			s.samples = append(s.samples, record.Sample{
				At: at(1000 * second), Validator: v, Up: true, HasBook: true, BookHeight: 10, Resting: resting,
				CPU: time.Duration(second*v) * time.Second / 10, RSS: uint64(100-v) << 20, Received: uint64(second * v * 1e6),
				Sent:          uint64(second * (5 - v) * 1e6),
				LedgerRecords: uint64(second + v),
				Gossip:        record.Gossip{Batches: uint64(second * (10 + v)), Bytes: uint64(second * (120 + v)), DistinctBatches: uint64(second * 10), DistinctBytes: uint64(second * 100)},
			})
		}
	}
	phases := s.phases()
	s.equal("validator", phases[0].Validator, Resources{Cores: 0.2, RSSMiB: 100, ReceivedMB: 2, SentMB: 5})
	s.equal("validator 1", phases[0].ByValidator[1], Resources{Cores: 0.1, RSSMiB: 99, ReceivedMB: 1, SentMB: 4})
	s.equal("gossip", phases[0].Gossip, Gossip{
		Bytes: Ratio{1.21, 1.22, map[int]float64{0: 1.2, 1: 1.21, 2: 1.22}}, Batches: Ratio{1.1, 1.2, map[int]float64{0: 1, 1: 1.1, 2: 1.2}},
	})
	s.equal("sizes", s.report.Sizes, []Size{{0, 100, 12, 109}, {10, 100, 22, 109}, {20, 100, 32, 109}})
	s.equal("resting, less the dust", []int{phases[0].Resting, phases[1].Resting}, []int{108, 0})
	s.equal("sustained", []bool{phases[0].Sustained, phases[1].Sustained}, []bool{true, false})
}

func TestABookThatTrailsKeepsItsLastCount(t *testing.T) {
	s := newScript(t)
	for second := range 31 {
		for v := range 4 {
			sample := record.Sample{At: at(1000 * second), Validator: v, Up: true, Height: 100}
			if v != 1 || second < 8 {
				sample.HasBook = true
				sample.BookHeight = 100
				sample.Resting = uint64(100 - v)
			}
			s.samples = append(s.samples, sample)
		}
	}
	p := s.phases()[0]
	s.equal("resting", p.RestingByValidator, map[int]int{0: 100, 1: 99, 2: 98})
	s.equal("books behind", p.BooksBehind, []int{1})
}

func TestSustainedNeedsAllThree(t *testing.T) {
	for _, c := range []struct {
		accepted, fills, resting int
		want                     bool
	}{
		{990, 90, 110, true},
		{989, 100, 100, false},
		{1000, 89, 100, false},
		{1000, 111, 100, false},
		{1000, 100, 111, false},
	} {
		p := Phase{Resting: c.resting, RestingByValidator: map[int]int{0: c.resting}}
		if p.judge(&tally{offered: 1000, accepted: c.accepted, fills: c.fills}, ideal.Phase{Fills: 100, Resting: 100}); p.Sustained != c.want {
			t.Errorf("%+v: got %v", c, p.Sustained)
		}
	}
}

func TestStragglersAreTraced(t *testing.T) {
	s := newScript(t)
	quote := s.rest(1000)
	s.fill(11_500, quote, s.cross(11_000))
	slow := s.send(12_000, taker, envelope.Action{Kind: envelope.Place, Order: envelope.Order{TimeInForce: envelope.IOC}}, refusal.Overloaded)
	s.Add(&record.Failover{At: at(14_010), Account: taker, To: 2, Cause: record.TakerUnanswered})
	s.Add(&record.Receipts{At: at(14_050), Validator: 2, Items: []record.Receipt{{Request: s.requests - 1}}})
	s.Add(&record.Commit{At: at(14_550), Height: 14_600, Header: &block.Header{Height: 14_600, Time: at(14_200)}})
	s.Add(&record.Delivery{At: at(14_590), Statements: []block.Statement{ // its outcome overtakes its fill
		{Account: slow.Account, Outcomes: []block.Outcome{{ID: slow.Order, Status: block.Filled, Filled: 1}}},
	}})
	s.fill(14_600, quote, slow)
	s.send(15_000, maker, envelope.Action{Kind: envelope.Cancel, Target: quote.Order}, refusal.Overloaded)
	s.cancel(16_000, s.rest(15_500))

	got := s.phases()[0].Stragglers
	s.equal("the slowest", got.SlowestFills[0].String(), "2600 (admission), account 2 at 12.000 s: 5 sent to validator 0; 30 refused by 0 as overloaded; "+
		"2010 moved from 0 to 2 for taker_unanswered; 2050 received by 2; 2200 cut of block 14600; 2550 some client held its commit; 2600 fill held, from 0")
	s.equal("the next", got.SlowestFills[1].MS, Millis(500))
	s.equal("causes", got.UnansweredCancels.ByCause, map[string]int{"refused_overloaded": 1, "received_but_no_outcome": 1})
	s.equal("the first unanswered", got.UnansweredCancels.First[0].ScheduledS, 15.0)
}

func TestALieThatWasNeverToldIsAnError(t *testing.T) {
	r := Report{Lies: []Lie{
		{Behaviour: workload.FalsePrices, Attempts: 3},
		{Behaviour: workload.Overfill, Variant: "size", Attempts: 1},
	}}
	if err := r.Untold(); err != nil {
		t.Errorf("with every lie told: %v", err)
	}
	r.Lies = append(r.Lies, Lie{Behaviour: workload.DropOrders})
	if err := r.Untold(); err == nil || !strings.Contains(err.Error(), "drop_orders") {
		t.Errorf("got %v, want a complaint about drop_orders", err)
	}
}
