package link

import (
	"encoding/binary"
	"io"
	"net"
	"sync"
	"testing"
	"time"
)

// BenchmarkSixtyValidators offers the relays about what 60 validators do, for five
// seconds. It reports their CPU, and the lateness that the ends see, which includes
// the benchmark's own. It needs 17,000 descriptors.
func BenchmarkSixtyValidators(b *testing.B) {
	const (
		routes, connectionsEach = 100, 80
		senders, writesPerSec   = 8, 100_000
		messageSize             = 150
		rtt, length             = 100 * ms, 5 * time.Second
	)
	specs := make([]Route, routes)
	for i := range specs {
		specs[i] = Route{Path: Path{RTT: rtt}, Connections: connectionsEach}
	}
	r, epoch := newRig(b, specs...), time.Now()
	var (
		conns    []net.Conn
		mu       sync.Mutex
		seen     Lateness
		received sync.WaitGroup
	)
	for i := range routes * connectionsEach {
		from, to := r.connect(i % routes)
		conns = append(conns, from)
		received.Go(func() {
			for message := make([]byte, messageSize); ; {
				if _, err := io.ReadFull(to, message); err != nil {
					return
				}
				late := time.Since(epoch) - time.Duration(binary.BigEndian.Uint64(message)) - rtt/2
				mu.Lock()
				seen.note(late)
				mu.Unlock()
			}
		})
	}
	time.Sleep(2 * rtt) // the last handshake
	began := time.Now()
	for s := range senders {
		received.Go(func() {
			message := make([]byte, messageSize)
			for i := s; i < writesPerSec*int(length/time.Second); i += senders {
				time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / writesPerSec)))
				binary.BigEndian.PutUint64(message, uint64(time.Since(epoch)))
				must(conns[i%len(conns)].Write(message))
			}
			for i := s; i < len(conns); i += senders {
				conns[i].Close()
			}
		})
	}
	received.Wait()
	elapsed, own := time.Since(began), must(r.Stats()).Lateness
	b.ReportMetric(r.Close().Seconds()/elapsed.Seconds(), "relay-cores")
	b.ReportMetric(elapsed.Seconds(), "s")
	b.ReportMetric(seen.Quantile(0.5).Seconds()*1000, "late-p50-ms")
	b.ReportMetric(seen.Quantile(0.99).Seconds()*1000, "late-p99-ms")
	b.ReportMetric(own.Quantile(0.99).Seconds()*1000, "reported-p99-ms")
}
