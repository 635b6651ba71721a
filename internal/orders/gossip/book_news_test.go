package gossip

import (
	"testing"
	"testing/synctest"

	"github.com/halyard-exchange/halyard/internal/core/match"
)

// Bug 4363.
func TestTheBookWaitsOnceAdmissionIsBehindByManyOutcomes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newLonePublisher(t)
		large := make([]match.Terms, maxUnheardOutcomes/2)
		const blocks = 4
		go func() {
			for range blocks {
				p.Took(p.nonce.Time(), nil, nil, large)
			}
		}()
		for heard := range blocks {
			if synctest.Wait(); len(p.bookNews) != min(2, blocks-heard) {
				t.Fatalf("when admission has heard of %d blocks, %d wait for it", heard, len(p.bookNews))
			}
			(<-p.bookNews)()
		}
	})
}
