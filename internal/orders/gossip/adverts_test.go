package gossip

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAdvertsASecondDoNotGrowWithTheValidatorsAndReachEveryPeer(t *testing.T) {
	const ticks = 600
	for validators, longestWait := range map[int]int{2: 6, 4: 6, 30: 6, 60: 12, 100: 20, 200: 20} {
		s := advertSchedule{self: 1, validators: validators, proposers: []unit.Validator{0, 1, 3}}
		sent := 0
		for peer := range unit.Validator(validators) {
			limit := longestWait
			if peer == 0 || peer == 3 {
				limit = advertTicks
			}
			last := -1
			for tick := range ticks {
				if s.isDue(peer, tick) {
					last = tick
					sent++
				}
				if peer == s.self && last >= 0 || peer != s.self && tick-last >= limit {
					t.Fatalf("at tick %d, peer %d of %d last had an advert at %d", tick, peer, validators, last)
				}
			}
		}
		perTick := max(advertsPerTick, validators/mostAdvertTicks)
		if most := ticks*perTick + 2*ticks/advertTicks; sent > most {
			t.Errorf("one of %d validators sent %d adverts, and %d is the most", validators, sent, most)
		}
	}
}
