package gossip

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var timesReceipts = flag.Bool("receipt-times", false, "have TestReceiptTimes measure, which takes some minutes")

var cancelGap = flag.Duration("cancel-gap", 25*time.Millisecond, "the mean time between the cancels of one lane in TestReceiptTimes")

// roundTrips are those between the regions of workloads/peak.toml, in milliseconds.
var roundTrips = [5][5]time.Duration{
	{2, 65, 90, 150, 215}, {65, 2, 145, 100, 170}, {90, 145, 2, 230, 160}, {150, 100, 230, 2, 70}, {215, 170, 160, 70, 2},
}

// TestReceiptTimes runs the gossip of 60 validators in simulated time, so work takes none. Each sync takes 2 ms.
// No block commits meanwhile, so every receipt is by floors.
func TestReceiptTimes(t *testing.T) {
	if !*timesReceipts {
		t.Skip("run it with -receipt-times")
	}
	const size, cancelsEach = 60, 60
	meanGap := *cancelGap
	for _, c := range []struct{ regions, down int }{{1, 0}, {5, 0}, {5, 19}} {
		delay := func(from, to int) time.Duration {
			return roundTrips[from%c.regions][to%c.regions] * time.Millisecond / 2
		}
		for _, protocol := range []genesis.Protocol{genesis.Protocol3, genesis.Protocol4} {
			t.Run(fmt.Sprintf("%d regions, %d down, protocol %d", c.regions, c.down, protocol), func(t *testing.T) {
				inFloorNetworkWith(t, size, c.regions, protocol, delay, func(net *floorNetwork) {
					for v, s := range net.seats {
						if s.syncTakes.Store(int64(2 * time.Millisecond)); v >= size-c.down {
							s.stop()
						}
					}
					took := make([]time.Duration, (size-c.down)*cancelsEach)
					var waiting sync.WaitGroup
					for i := range took {
						after := rand.N(cancelsEach * meanGap)
						waiting.Go(func() { took[i] = net.timeReceipt(i%(size-c.down), after) })
					}
					waiting.Wait()
					slices.Sort(took)
					net.Logf("p50 %v, p99 %v", took[len(took)/2], took[len(took)*99/100])
				})
			})
		}
	}
}

// timeReceipt sends a cancel after a while, and returns how long its receipt took.
func (net *floorNetwork) timeReceipt(via int, after time.Duration) time.Duration {
	time.Sleep(after)
	began := time.Now()
	e := lanetest.Cancels(unit.ID(unit.TimeOf(began))-unit.ID(rand.N(1000)), 1)
	_ = net.seats[via].Publish(e) // Two may have drawn one nonce, and then share their receipt.
	for {
		standing, changed := net.seats[via].Standing(e.Fingerprint)
		if standing == admission.Assured || !assert.Less(net, time.Since(began), 5*time.Second) {
			return time.Since(began).Round(time.Millisecond)
		}
		<-changed
	}
}
