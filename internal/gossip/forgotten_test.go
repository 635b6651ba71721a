package gossip

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestWhenABlockIsForgotten(t *testing.T) {
	const height, never = 5, -1
	validators := testkit.Genesis(4, 1).Validators
	var (
		holds     = advert{oldest: 1, book: 9}
		dropped   = advert{oldest: 7, book: 9}
		waits     = advert{oldest: 1, book: 4}
		restarted = advert{oldest: 7}
	)
	for name, test := range map[string]struct {
		adverts []advert
		audible bool
		after   unit.Time
	}{
		"f+1 hold it":                           {[]advert{waits, holds, holds, dropped}, true, never},
		"a quorum dropped it":                   {[]advert{waits, dropped, dropped, dropped}, true, 0},
		"f+1 dropped it, and two books wait":    {[]advert{waits, waits, dropped, dropped}, true, shortDoubt},
		"its witnesses crashed":                 {[]advert{waits, waits, restarted, restarted}, true, shortDoubt},
		"a witness is down":                     {[]advert{waits, waits, restarted}, true, longDoubt},
		"a liar claims it":                      {[]advert{waits, waits, waits, holds}, true, shortDoubt},
		"no batches are getting through":        {[]advert{waits, waits, waits, holds}, false, never},
		"those who may hold it cannot be heard": {[]advert{waits, waits}, true, never},
	} {
		var c census
		for i := range test.adverts {
			c.count(&test.adverts[i], 1, test.audible, height)
		}
		var d doubt
		for _, waited := range []unit.Time{0, shortDoubt - 1, shortDoubt, longDoubt - 1, longDoubt} {
			want := test.after != never && waited >= test.after
			if got := d.forgotten(height, c, validators, unit.Second+waited); got != want {
				t.Errorf("%s: forgotten after %v: %v", name, waited.Duration(), got)
			}
		}
	}
}
