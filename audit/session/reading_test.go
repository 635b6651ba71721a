package session

import (
	"testing"
	"time"
)

// A lone observer that has jumped says not_kept of a height until it has fetched it.
func TestAHeightIsNotGivenUpWhileALoneNodeMayBeFetchingIt(t *testing.T) {
	var missing gap
	began := time.Now()
	for i := range 100 {
		missing.noteRefusal(began.Add(time.Duration(i) * 10 * time.Millisecond))
	}
	if missing.isFinal(began.Add(time.Second), 1) {
		t.Error("the height was given up after a second")
	}
	if !missing.isFinal(began.Add(time.Minute), 1) {
		t.Error("the height is still awaited after a minute")
	}
}
