package recovery

import (
	"testing"
	"time"
)

func TestWhenAValidatorDespairsOfABook(t *testing.T) {
	const never = time.Duration(-1)
	for name, test := range map[string]struct {
		with, without int
		after         time.Duration
	}{
		"a quorum has none":                   {19, 41, noBooksWait},
		"f are down, and f have a book":       {19, 22, fewBooksWait},
		"f are down, and one has a book":      {1, 40, fewBooksWait},
		"f+1 claim a book, and give none":     {20, 40, unprovenWait},
		"only liars need be without a book":   {41, 19, never},
		"too few are in touch for any action": {0, 40, never},
	} {
		s := surveyOf(group{test.with, holding()}, group{test.without, offer{}})
		var d despair
		began := time.Now()
		for waited := time.Duration(0); waited < time.Hour; waited += time.Second {
			want := test.after != never && waited >= test.after
			if got := d.enough(s, began.Add(waited)); got != want {
				t.Fatalf("%s: after %v it consents: %v", name, waited, got)
			}
		}
	}
}

func TestAMomentWithFewBooksIsNoGroundForAReset(t *testing.T) {
	enough, few := surveyOf(group{20, holding()}, group{22, offer{}}), surveyOf(group{19, holding()}, group{22, offer{}})
	var d despair
	began := time.Now()
	for waited := time.Duration(0); waited < unprovenWait; waited += time.Second {
		s := few
		if waited%fewBooksWait == 0 {
			s = enough
		}
		if d.enough(s, began.Add(waited)) {
			t.Fatalf("it consents after %v", waited)
		}
	}
}
