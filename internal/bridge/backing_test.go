package bridge

import (
	"testing"
	"time"
)

func TestAShortageOutlastsAMomentOfCoverAndNoiseNeverAddsUpToOne(t *testing.T) {
	const limit = 10 * time.Minute
	// Each letter is a minute's reading: short, covered, or none.
	for readings, want := range map[string]bool{
		"ssssssssss":                        false,
		"sssssssssss":                       true,
		"sssssssssssc":                      false,
		"sssssscssssss":                     true,
		"ss........s":                       true,
		"cs....................":            false,
		"cs....................c":           false,
		"ssccssccssccssccssccssccssccss":    false,
		"sssssssssssssssssssscccccccccccss": false,
	} {
		var s shortage
		var got bool
		for minute, reading := range readings {
			if reading != '.' {
				got = s.note(time.Unix(int64(60*minute), 0), reading == 's', limit)
			}
		}
		if got != want {
			t.Errorf("%s: %v, want %v", readings, got, want)
		}
	}
}
