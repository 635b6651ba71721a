package gossip

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// Batches come all the time here, as they do at the peak.
func TestOneRoundOfVerificationServesEachRoundOfClaims(t *testing.T) {
	const size, cancels = 60, 20
	delay := func(from, to int) time.Duration { return time.Duration(5+(from*7+to*13)%110) * time.Millisecond }
	inFloorNetworkWith(t, size, 5, genesis.Protocol4, delay, func(net *floorNetwork) {
		var trading sync.WaitGroup
		began := time.Now()
		until := began.Add(1200 * time.Millisecond)
		for v := range 10 {
			trading.Go(func() {
				for ; time.Now().Before(until); time.Sleep(20 * time.Millisecond) {
					net.publish(v, lanetest.Orders)
				}
			})
		}
		roundsBefore, pullsBefore := net.seats[size-1].Stats().Rounds, net.sent[mesh.KindRelay].Load()
		waits := make([]time.Duration, cancels)
		for i := range waits {
			e, sent := net.publish(i%10, lanetest.Cancels), time.Now()
			trading.Go(func() {
				net.awaitReceipt(i%10, e, time.Second)
				waits[i] = time.Since(sent)
			})
			time.Sleep(time.Duration(20+rand.IntN(20)) * time.Millisecond)
		}
		trading.Wait()
		var total time.Duration
		for _, wait := range waits {
			total += wait
		}
		interval, _ := claimInterval(net.genesis.Validators)
		rounds, ticks := net.seats[size-1].Stats().Rounds-roundsBefore, time.Since(began)/interval
		t.Logf("%d rounds in %d ticks; a receipt takes %v", rounds, ticks, total/cancels)
		require.LessOrEqual(t, rounds, uint64(ticks)+2)
		require.Less(t, total/cancels, 400*time.Millisecond)
		require.Equal(t, pullsBefore, net.sent[mesh.KindRelay].Load(), "batches were pulled")
	})
}
