package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// numbered is an address that never signs.
func numbered(i int) unit.Address { return unit.Address{byte(i >> 16)}.Subaccount(uint16(i)) }

const (
	crowdSize    = 20_000
	crowdMarkets = 40
	peakTrades   = 2400
)

// A crowd is the peak's 20,000 accounts, the last few of which balance the markets.
type crowd struct {
	*chain
	*rand.Rand
	names []string
	weak  int // so many longs are at 18 times leverage; they come first and never trade
}

func newCrowd(b *testing.B, positionsEach, weak int) *crowd {
	g, c := testkit.Genesis(60, crowdMarkets), &crowd{Rand: rand.New(rand.NewPCG(1, 2)), weak: weak}
	g.Insurance = 1_000_000 * unit.USD
	net := make([]unit.Lots, crowdMarkets)
	for i := range crowdSize {
		c.names = append(c.names, fmt.Sprint("trader ", i))
		a := genesis.Account{Address: testkit.Address(c.names[i]), Collateral: 1_000_000 * unit.USD}
		size := unit.Lots(-100)
		if i < weak {
			a.Collateral, size = unit.Micros(positionsEach)*1000*unit.USD/18, 100
		}
		for j := range positionsEach {
			m := i%(crowdMarkets/positionsEach) + j*(crowdMarkets/positionsEach)
			if i >= crowdSize-crowdMarkets/positionsEach {
				size = -net[m]
				a.Collateral = 1_000_000_000 * unit.USD
			}
			a.Positions, net[m] = append(a.Positions, genesis.Position{Market: unit.Market(m), Size: size}), net[m]+size
		}
		g.Accounts = append(g.Accounts, a)
	}
	c.chain = newChain(b, g)
	c.open(0, nil) // the markets open
	c.state = c.draft.Seal().State
	return c
}

func (c *crowd) order(o envelope.Order, m unit.Market) *envelope.Excerpt {
	o.Market, o.Expiry = m, c.height+unit.Height(1+c.IntN(100))
	return c.chain.order(c.names[c.weak+c.IntN(crowdSize-c.weak)], o)
}

// block times the making and the checking of a block of peak trading at that
// index. Liquidations find bids of 50 lots, if there is a book.
func (c *crowd) block(index unit.Ticks, book bool) (r *ledger.Result, making, checking time.Duration) {
	now, prices := c.state.Time()+unit.Second, make([]unit.Ticks, crowdMarkets)
	c.height, c.nonce = c.height+1, unit.ID(now)
	var trades [][2]*envelope.Excerpt
	for range peakTrades {
		m := unit.Market(c.IntN(crowdMarkets))
		trades = append(trades, [2]*envelope.Excerpt{c.order(buy(50, index), m), c.order(sell(50, index), m)})
	}
	bids := make([][]*envelope.Excerpt, crowdMarkets)
	for m := range prices {
		for prices[m] = index; book && len(bids[m]) < 150; {
			bids[m] = append(bids[m], c.order(buy(50, index-10), unit.Market(m)))
		}
	}
	reports := testkit.Reports(c.g, now, prices...)

	began := time.Now()
	d := c.state.Begin(c.height, now, c.state.Cut())
	d.Open(reports, nil)
	for _, t := range trades {
		d.Trade(t[0], t[1], 50)
	}
	d.Liquidate(func(l *ledger.Liquidation) {
		for ; l.Wants() && len(bids[l.Market]) > 0; bids[l.Market] = bids[l.Market][1:] {
			l.Fill(bids[l.Market][0], 50)
		}
	}, nil)
	r = d.Seal()
	making = time.Since(began)

	certified := testkit.Certify(c.g, r.Header, r.Body)
	began = time.Now()
	if _, err := c.state.Check(c.height, certified); err != nil {
		c.t.Fatal(err)
	}
	c.state = r.State
	return r, making, time.Since(began)
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

func BenchmarkPeakBlock(b *testing.B) {
	for _, positions := range []int{1, 20} {
		b.Run(fmt.Sprint("positions=", positions), func(b *testing.B) {
			c := newCrowd(b, positions, 0)
			var making, checking time.Duration
			for b.Loop() {
				_, m, k := c.block(start, false)
				making, checking = making+m, checking+k
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(milliseconds(making)/float64(b.N), "make-ms")
			b.ReportMetric(milliseconds(checking)/float64(b.N), "check-ms")
		})
	}
}

// BenchmarkCrash makes 11,000 of 20,000 accounts due at once, while peak trading goes on.
func BenchmarkCrash(b *testing.B) {
	for _, index := range []unit.Ticks{95_000, 80_000, 50_000} {
		for _, book := range []bool{true, false} {
			b.Run(fmt.Sprintf("index=%d/book=%v", index, book), func(b *testing.B) {
				var making, checking time.Duration
				var blocks int
				for b.Loop() {
					c := newCrowd(b, 1, 11_000)
					for blocks = 0; blocks == 0 || c.anyDue(); blocks++ {
						_, m, k := c.block(index, book)
						making, checking = max(making, m), max(checking, k)
					}
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(blocks), "blocks")
				b.ReportMetric(milliseconds(making), "worst-make-ms")
				b.ReportMetric(milliseconds(checking), "worst-check-ms")
			})
		}
	}
}

func (c *crowd) anyDue() bool {
	for _, a := range c.g.Accounts[:c.weak] {
		if v, _ := c.state.View(a.Address); v.CrossEquity < v.MaintenanceMargin {
			return true
		}
	}
	return false
}

func BenchmarkCheckOrder(b *testing.B) {
	c := newCrowd(b, 20, 0)
	c.open(0, nil)
	t, o := c.draft.Trader(c.g.Accounts[0].Address), buy(50, start)
	b.ReportAllocs()
	for b.Loop() {
		if code := c.draft.CheckOrder(t, c.nonce, &o); code != refusal.None {
			b.Fatal(code)
		}
	}
}
