package gossip

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// peakEnvelopes has the peak's mix of messages to a signature, 2.5 on average.
func peakEnvelopes() (envelopes []*envelope.Envelope) {
	for size, share := range map[int]int{1: 65, 2: 15, 4: 12, 10: 7, 40: 1} {
		for range share {
			envelopes = append(envelopes, lanetest.Orders(unit.ID(len(envelopes)), size))
		}
	}
	return envelopes
}

// offer publishes rate messages a second through random validators for half a second.
func (net *network) offer(envelopes []*envelope.Envelope, rate int) {
	began := time.Now()
	for sent := 0; sent < rate/2; time.Sleep(time.Millisecond) {
		for due := min(rate/2, int(time.Since(began).Seconds()*float64(rate))); sent < due; {
			e := envelopes[rand.IntN(len(envelopes))]
			if err := net.nodes[rand.IntN(len(net.nodes))].Publish(e); err != nil {
				net.tb.Fatal(err)
			}
			sent += len(e.Actions)
		}
	}
}

func atDefaults(cfg *Config) { cfg.SealInterval = 0 }

// BenchmarkBlock runs validators in one process, with a block every half second.
// The cores that it reports include the test's relays and its load.
func BenchmarkBlock(b *testing.B) {
	envelopes := peakEnvelopes()
	for _, c := range []struct{ validators, rate int }{{13, 6_000}, {4, 120_000}} {
		b.Run(fmt.Sprintf("validators=%d/rate=%d", c.validators, c.rate), func(b *testing.B) {
			net := newNetwork(b, c.validators, atDefaults)
			cpu := cputime.Used()
			for b.Loop() {
				net.offer(envelopes, c.rate)
				net.commit(0, net.nodes[0].Choose(net.cut(), nil, lane.MaxBlockWork))
				for i := range net.nodes {
					net.follow(i)
				}
			}
			b.ReportMetric(float64(cputime.Used()-cpu)/float64(b.Elapsed())/float64(c.validators), "cores/validator")
			s := net.nodes[1].Stats()
			b.ReportMetric(float64(s.ReceivedBytes)/float64(s.ReceivedBytes-s.DuplicateBytes), "copies")
		})
	}
}

// BenchmarkDelayed counts the copies that reach a validator whose orders mesh becomes 3 s slow.
func BenchmarkDelayed(b *testing.B) {
	envelopes, net := peakEnvelopes(), newNetwork(b, 4, atDefaults)
	net.orders.Relays[3].Delay(3 * time.Second)
	for b.Loop() {
		net.offer(envelopes, 6_000)
		net.commit(0, net.nodes[0].Choose(net.cut(), nil, lane.MaxBlockWork))
		net.follow(0, 1, 2)
	}
	net.follow(3)
	time.Sleep(4 * time.Second) // for the last answers
	s := net.nodes[3].Stats()
	b.ReportMetric(float64(s.ReceivedBytes)/float64(s.ReceivedBytes-s.DuplicateBytes), "copies")
}

// BenchmarkCatchUp cuts a validator off at the peak rate, and times its return.
func BenchmarkCatchUp(b *testing.B) {
	envelopes, net := peakEnvelopes(), newNetwork(b, 4, atDefaults)
	net.orders.Relays[3].Blackhole(true)
	for b.Loop() {
		net.offer(envelopes, 120_000)
		net.commit(0, net.nodes[0].Choose(net.cut(), nil, lane.MaxBlockWork))
		net.follow(0, 1, 2)
	}
	net.orders.Relays[3].Blackhole(false)
	began := time.Now()
	net.follow(3)
	b.ReportMetric(float64(b.Elapsed())/float64(time.Since(began)), "×real-time")
	s := net.nodes[3].Stats()
	b.ReportMetric(float64(s.ReceivedBytes)/float64(s.ReceivedBytes-s.DuplicateBytes), "copies")
}

// BenchmarkTrailing times one validator's intake of a block of peak envelopes, from their
// arrival to their span: as a witness, and with a book that trails.
func BenchmarkTrailing(b *testing.B) {
	const batches = 100
	envelopes := peakEnvelopes()
	for _, role := range []string{"witness", "laggard"} {
		b.Run(role, func(b *testing.B) {
			net := newNetwork(b, 4, nil)
			for _, other := range net.nodes[1:] {
				other.stop()
			}
			node, origin := net.nodes[0], net.liar(1)
			usage := []block.Usage{1: {Sound: true}, 3: {}}
			var spent time.Duration
			for b.Loop() {
				var sealed []*lane.Batch
				for range batches {
					sealed = append(sealed, origin.Next(1, envelopes...))
				}
				from, to := net.cut(), block.Cut{1: origin.Tip, 3: {}}
				net.cuts = append(net.cuts, to)
				node.mu.Lock()
				node.parking = role == "laggard"
				node.mu.Unlock()

				before := cputime.Used()
				for _, batch := range sealed {
					net.hand(batch, 0)
				}
				if role == "laggard" {
					node.Committed(net.height(), net.ledger.at(to), usage, 0)
				}
				net.span(0, from, to, 0)
				node.Committed(net.height(), net.ledger.at(to), usage, 0)
				node.Followed(net.height(), to)
				spent += cputime.Used() - before
			}
			b.ReportMetric(float64(spent.Nanoseconds())/float64(b.N*batches*len(envelopes)), "cpu-ns/envelope")
		})
	}
}
