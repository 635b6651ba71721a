package signguard

import (
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// All have rebooted while they were locked on a handover, and its witnesses retire with it.
// Witnesses that are merely intact may have helped to decide it, and their successors may have gone on.
func TestALeaversGoAheadLastsBeyondTheHandover(t *testing.T) {
	for atFirst, asksAgain := range map[Disk]bool{Doubted: false, Intact: true} {
		g := amongChangingSeats(4, afterReboot)
		g.EndAt(10)
		for _, witnesses := range []Disk{atFirst, Intact} {
			for peer, disk := range []Disk{witnesses, witnesses, witnesses} {
				g.Hear(peer+1, Answer{Open: 10, SignsFrom: unknown, Disk: disk, Lock: voteBy(peer+1, cmtproto.PrecommitType, 0, 'a')})
				g.ProveLock(peer + 1)
			}
			g.Review(muchLater)
		}
		if g.SittingOut() {
			t.Fatal("it does not sign the handover")
		}
		next := guardWith(4, 11, g.Learnt())
		next.cfg.SeatsMayChange = true
		next.Succeed(g)
		for peer := 1; peer < 4; peer++ {
			next.Hear(peer, Answer{Open: 11, SignsFrom: unknown, Disk: Doubted})
		}
		next.Review(muchLater)
		if next.Review(muchLater.Add(NewsWait)); next.AllInDoubt() != asksAgain {
			t.Errorf("after witnesses whose disks were at first %v, it asks for a go-ahead: %v", atFirst, !asksAgain)
		}
	}
}
