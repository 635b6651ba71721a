package refusal

import (
	"errors"
	"fmt"
	"testing"
)

// The numbers themselves are pinned by the table in docs/api/refusals.md.
func TestEveryCodeHasItsOwnName(t *testing.T) {
	for n := 1; n < len(names); n++ {
		if got, ok := Parse(Code(n).String()); !ok || got != Code(n) {
			t.Errorf("code %d is named %q, which reads as %d", n, Code(n), got)
		}
	}
	if _, ok := Parse(Code(255).String()); ok {
		t.Error("an unknown code has a name")
	}
}

func TestCodeOfSeesThroughWrapping(t *testing.T) {
	err := fmt.Errorf("sending: %w", Errorf(OffTick, "use steps of %v", 0.5))
	if CodeOf(err) != OffTick || err.Error() != "sending: off_tick: use steps of 0.5" {
		t.Errorf("got %v from %q", CodeOf(err), err)
	}
	if CodeOf(nil) != None || CodeOf(errors.New("off_tick")) != None {
		t.Error("found a code where there is no refusal")
	}
}
