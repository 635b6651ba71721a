package floor

import (
	"fmt"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// BenchmarkInterval is one validator's work between two of its frames, while every lane has a new batch each time.
func BenchmarkInterval(b *testing.B) {
	for _, n := range []int{60, 150} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			net := newNetwork(b, equalSeats(n))
			net.validators = net.validators[:1]
			v, tips, height := net.validators[0], append(block.Cut(nil), net.terms.Cut...), unit.Height(0)
			var encoded, sent []byte
			for b.Loop() {
				frame := new(Frame)
				for origin := range unit.Validator(n) {
					batch := net.batch(origin, tips[origin], 8)
					v.store.Add(*batch, lane.Direct, 0)
					frame.Briefs = append(frame.Briefs, (&Claim{origin, batch.Tip(), tips[origin].Number}).brief(frame.Salt))
					tips[origin] = batch.Tip()
				}
				encoded = frame.Append(encoded[:0])
				for peer := range unit.Validator(n) {
					heard, _ := wire.Decode[Frame](encoded)
					v.Hear(peer, heard, 0)
					v.Received()
				}
				v.Review(0)
				_, floors := v.Unsaved()
				v.Saved(floors)
				for _, f := range v.Frames(false, Salt{}, 0) {
					sent = f.Append(sent[:0])
				}
				if height++; height%8 == 0 {
					net.terms.Cut = append(block.Cut(nil), tips...)
					v.store.Commit(height, net.terms.Cut, 0)
					v.store.Follow(height, net.terms.Cut)
					v.store.Prune(lane.Retention{}, height, 1)
					v.Committed(net.terms)
				}
			}
			b.ReportMetric(float64(len(encoded)), "bytes/frame")
		})
	}
}

// BenchmarkReviewOfLiarsBranches has 19 liars claim, in each of their lanes, long branches that lack their first batch.
func BenchmarkReviewOfLiarsBranches(b *testing.B) {
	const n, liars = 60, 19
	net := newNetwork(b, equalSeats(n))
	v, frames := net.validators[0], make([]Frame, liars)
	for origin := unit.Validator(1); origin <= liars; origin++ {
		branch := net.stretch(origin, maxClaimed+maxLead, 8)[1:]
		net.give(branch, 0)
		for i := range frames {
			frames[i].Claims = append(frames[i].Claims, Claim{Origin: origin, Tip: branch[len(branch)-1-i].Tip()})
		}
	}
	for i := range frames {
		v.Hear(unit.Validator(1+i), &frames[i], 0)
	}
	for b.Loop() {
		v.Review(0)
	}
}
