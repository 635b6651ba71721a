package gossip

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Among 60, a block's batches were saved by 19 liars, who now deny it, and by two honest validators that have lost
// their disks. The other 39 have their books.
func TestBooksAreNotGivenUpForLiarsAndTwoLostDisks(t *testing.T) {
	if knownbug.Open(t, 117, "sound books of 60 are given up") {
		return
	}
	const height, books = 5, 39
	validators := testkit.Genesis(60, 1).Validators
	var c census
	for v := range validators {
		says := advert{oldest: height + 1}
		if v < books {
			says = advert{oldest: 1, book: height - 1}
		}
		c.count(&says, validators[v].Power, true, height)
	}
	var d doubt
	for waited := unit.Time(0); waited <= 3600*unit.Second; waited += unit.Second {
		if d.forgotten(height, c, validators, unit.Second+waited) {
			t.Fatalf("%d sound books of 60 are given up after %v", books, waited.Duration())
		}
	}
}
