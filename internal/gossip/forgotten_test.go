package gossip

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestWhenABlockIsForgotten(t *testing.T) {
	const height = 5
	validators := testkit.Genesis(4, 1).Validators
	holds, dropped, waits, restarted := advert{oldest: 1, book: 9}, advert{oldest: 7, book: 9}, advert{oldest: 1, book: 4}, advert{oldest: 7}
	for name, test := range map[string]struct {
		adverts       []advert
		audible       bool
		atOnce, later bool
	}{
		"f+1 hold it":                           {[]advert{waits, holds, holds, dropped}, true, false, false},
		"f+1 dropped it, and two books wait":    {[]advert{waits, waits, dropped, dropped}, true, true, true},
		"its witnesses crashed":                 {[]advert{waits, waits, restarted, restarted}, true, false, true},
		"a liar claims it":                      {[]advert{waits, waits, waits, holds}, true, false, true},
		"no batches are getting through":        {[]advert{waits, waits, waits, holds}, false, false, false},
		"those who may hold it cannot be heard": {[]advert{waits, waits}, true, false, false},
	} {
		var c census
		for i := range test.adverts {
			c.count(&test.adverts[i], 1, test.audible, height)
		}
		var d doubt
		atOnce, later := d.forgotten(height, c, validators, unit.Second), d.forgotten(height, c, validators, unit.Second+doubtFor)
		if atOnce != test.atOnce || later != test.later {
			t.Errorf("%s: forgotten at once: %v, and later: %v", name, atOnce, later)
		}
	}
}
