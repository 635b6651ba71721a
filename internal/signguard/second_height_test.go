package signguard

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
)

// Four validators of ten have lost their records. Each hears all its peers, and they help to decide block 10.
// One other validator that then stops is fewer than f, so the chain must go on (P40 in audit/promises.md).
func TestOneSilentPeerDoesNotStopValidatorsThatAreBackFromLostDisks(t *testing.T) {
	const intact, doubted = 6, 3 // of validator 0's peers
	expectItSigns := func(t *testing.T, firstToAnswer int) {
		g := guardWith(10, 10, lostRecord)
		hearFrom(g, intact, doubted, Doubted)
		if g.SittingOut() {
			t.Fatal("it has not come back")
		}

		g.Enter(11, muchLater)
		for peer := firstToAnswer; peer <= intact+doubted; peer++ {
			answer := Answer{Open: 11, SignsFrom: 11}
			if peer > intact {
				answer = Answer{Open: 11, SignsFrom: 12, Disk: Doubted}
			}
			g.Hear(peer, answer)
		}
		g.Review(muchLater.Add(time.Hour))
		if g.SittingOut() {
			t.Errorf("the chain needs its vote, and after an hour it still waits for %v", g.Unheard())
		}
	}
	t.Run("control: every peer answers", func(t *testing.T) { expectItSigns(t, 1) })
	t.Run("one peer is silent", func(t *testing.T) {
		if knownbug.Open(t, 136, "it still waits for") {
			return
		}
		expectItSigns(t, 2)
	})
}
