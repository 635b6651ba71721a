package signguard

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
)

// All have rebooted just before a handover, and the one that was given the go-ahead retires with it.
func TestALeaversGoAheadLastsBeyondTheHandover(t *testing.T) {
	if knownbug.Open(t, 1136, "it asks for a second go-ahead") {
		return
	}
	g := amongChangingSeats(3, afterReboot)
	g.EndAt(10)
	if hearAndListen(g, 1, 1, Doubted); !signsAnything(g) {
		t.Fatal("it does not sign the handover")
	}
	next := guardWith(4, 11, g.Learnt())
	next.cfg.SeatsMayChange = true
	next.Succeed(g)
	for peer := 1; peer < 4; peer++ {
		next.Hear(peer, Answer{Open: 11, SignsFrom: unknown, Disk: Doubted})
	}
	next.Review(muchLater)
	if next.Review(muchLater.Add(NewsWait)); next.AllInDoubt() {
		t.Error("it asks for a second go-ahead")
	}
}
