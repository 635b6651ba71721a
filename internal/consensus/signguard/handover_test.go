package signguard

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// The guard is at height 10, so heights up to 11 are in doubt.
func TestValidatorsCannotSettleADoubtThatReachesPastTheirLastBlock(t *testing.T) {
	for lastHeight, settles := range map[int64]bool{10: false, 11: true} {
		for _, record := range []signrecord.Record{{}, {ForgotTo: unknown}} {
			g := guardWith(7, 10, record)
			g.EndAt(lastHeight)
			hearFrom(g, 5, 0, Intact)
			if _, settled := g.LastInDoubt(); settled != settles {
				t.Errorf("with validators that end at %d, the doubt is settled: %v", lastHeight, settled)
			}

			next := guardWith(7, lastHeight+1, g.Learnt())
			next.Succeed(g)
			if next.MayVote(lastHeight+1) != settles {
				t.Errorf("after validators that end at %d, it votes without asking: %v", lastHeight, !settles)
			}
			if stillForgets := record.ForgotTo == unknown && !settles; stillForgets != (next.Disk() == Doubted) {
				t.Errorf("after validators that end at %d, a record that forgot to %d is %v", lastHeight, record.ForgotTo, next.Disk())
			}
		}
	}
}

func TestNobodyWaitsForARetiredSeat(t *testing.T) {
	cfg := testGuard(4).cfg
	cfg.Powers, cfg.Record = NewPeerPowers([]int64{1, 1, 1, 1, 0}, 0), signrecord.Record{ForgotTo: unknown}
	g := New(cfg, 10, epoch)
	hearFrom(g, 0, 3, Doubted)
	if len(g.Unheard()) > 0 || g.SittingOut() {
		t.Errorf("it waits for %v, and sits out: %v", g.Unheard(), g.SittingOut())
	}
}
