package engine

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyPeersThatHaveLongNotVotedAreSilent(t *testing.T) {
	const self, height = 0, 100
	longAgo := time.Now().Add(-time.Hour)
	s := &seenVotes{first: 1, height: height, sent: highestSigned{backedHeight: height - 1}, highest: []highestSigned{
		self: {},
		1:    {backedHeight: height - 1, backedAt: longAgo},                    // as all are in a halt
		2:    {backedHeight: height - 10, backedAt: time.Now().Add(time.Hour)}, // It trails, but still votes.
		3:    {backedHeight: height - 10, backedAt: longAgo},
		4:    {backedHeight: 1 << 40, backedAt: longAgo}, // One vote for a far height does not last.
		5:    {},
	}}
	if got := s.silent(self); !slices.Equal(got, []int{3, 4, 5}) {
		t.Errorf("%v are silent", got)
	}
	s.sent.backedHeight = height - 5
	if got := s.silent(self); got != nil {
		t.Errorf("a validator that does not vote itself calls %v silent", got)
	}
}
