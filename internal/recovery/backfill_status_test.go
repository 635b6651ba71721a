package recovery

import "testing"

func TestABackfillIsUnfinishedUntilItHasLookedAtWhatTheBookSkipped(t *testing.T) {
	const bookBegan = 500
	if !(BackfillStatus{Begun: true}).IsUnfinished(bookBegan) {
		t.Error("a backfill that has looked at no block is finished")
	}
	if (BackfillStatus{Begun: true, LookedTo: bookBegan}).IsUnfinished(bookBegan) {
		t.Error("a backfill that has looked at all, and lacks nothing, is unfinished")
	}
}
