package transfer

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// keepOffering has some donors offer a newer file every period, beside the one that is being used, until the test ends.
func (d *donors) keepOffering(count unit.Validator, period time.Duration) {
	began := time.Now()
	go func() {
		for d.t.Context().Err() == nil {
			heights := slices.Compact(append(d.Using(), 8+unit.Height(time.Since(began)/period)))
			offer := &Offer{HasBook: true}
			for _, height := range heights {
				offer.Listings = append(offer.Listings, Listing{Name: Name{height, d.file.Chunks}})
			}
			for v := range count {
				d.OnOffer(v, offer)
			}
			time.Sleep(peering.AskEvery)
		}
	}()
}

func TestALinkOfAnySpeedCarriesOneSnapshotOnly(t *testing.T) {
	const chunks, count = 200, 20
	for _, perChunk := range []time.Duration{20 * time.Millisecond, 125 * time.Millisecond, 500 * time.Millisecond, 4 * time.Second} {
		bubble.Test(t, func(t *testing.T) {
			var free time.Time
			var queued [self][]time.Time
			d := newDonors(t, chunks, func(v unit.Validator, _ *Get) time.Duration {
				if queued[v] = slices.DeleteFunc(queued[v], time.Now().After); len(queued[v]) > mostOwed {
					return never
				}
				free = time.Now().Add(max(time.Until(free), 0) + perChunk)
				queued[v] = append(queued[v], free)
				return time.Until(free)
			})
			d.keepOffering(count, 8*time.Second)
			d.requireFetchWithin(2 * chunks * perChunk)
			d.Stop()
			gets := 0
			for _, sent := range d.sent {
				gets += sent
			}
			require.Less(t, gets, 2*chunks, "at %v a chunk", perChunk)
		})
	}
}

func TestALoneDonorsTryIsGivenUpOnlyOnceItHasStalled(t *testing.T) {
	for name, c := range map[string]struct {
		step      func(*Try)
		isGivenUp bool
	}{
		"it replays slowly":          {(*Try).Moved, false},
		"it checks what has come":    {(*Try).Works, false},
		"its next block never comes": {func(*Try) {}, true},
	} {
		bubble.Test(t, func(t *testing.T) {
			d := newDonors(t, 1, nil)
			d.Unweighed = true
			d.keepOffering(1, 8*time.Second)
			for range 3 * stalledAfter / peering.AskEvery {
				d.Begin(t.Context(), d.Survey(), true, func(ctx context.Context, try *Try) error {
					for try.Moved(); ctx.Err() == nil; time.Sleep(peering.AskEvery) {
						c.step(try)
					}
					return nil
				})
				time.Sleep(peering.AskEvery)
			}
			require.Equal(t, c.isGivenUp, !slices.ContainsFunc(d.Tries(), func(try *Try) bool { return try.Height == 8 }), name)
		})
	}
}
