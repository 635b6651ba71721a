package checker

import (
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
)

func TestARunFailsIfAPromiseThatItClaimsHadNoCase(t *testing.T) {
	t.Parallel()
	for takers, isClaimed := range map[int]bool{leastCrossing - 1: false, leastCrossing: true} {
		s := blankStory(t)
		for range 4 {
			s.commit(100_000)
		}
		r := s.tell()
		for range takers {
			r.log = append(r.log, &record.Sent{At: r.time(1), Account: 1, Crossing: []byte{0}})
		}
		err := must(r.judge()).Unexercised()
		if isMissed := err != nil && strings.Contains(err.Error(), NoStaleFill.String()); isMissed != isClaimed {
			t.Errorf("with %d takers and no fill: %v", takers, err)
		}
	}
	if err := must(newStory(t).tell().judge()).Unexercised(); err != nil {
		t.Error(err)
	}
}

func TestARunInWhichAllLoseTheirBooksMustHaveAReset(t *testing.T) {
	t.Parallel()
	for _, resets := range []bool{false, true} {
		s := blankStory(t)
		if resets {
			s = newStory(t)
		} else {
			s.commit(100_000)
		}
		r := s.tell()
		lost := record.Fault{Kind: workload.LostBook, Validators: []int{0, 1, 2, 3}, Began: r.time(1), Ended: r.time(1)}
		r.network.Faults = append(r.network.Faults, lost)
		err := must(r.judge()).Unexercised()
		if isMissed := err != nil && strings.Contains(err.Error(), "a reset"); isMissed == resets {
			t.Errorf("with a reset (%v): %v", resets, err)
		}
	}
}

func TestEachUseOfAnExcuseIsCountedAndPrinted(t *testing.T) {
	if v := judgeTimeline(strings.Repeat("o", 40)); !strings.Contains(v.String(), "excused:\n  nothing") {
		t.Errorf("a calm run gets\n%v", v)
	}
	twoDown := faultOfOne(workload.Crash, 1, 60)
	twoDown.Validators = []int{0, 1}
	v := judgeTimeline("o"+strings.Repeat("-", 60)+strings.Repeat("c", 20)+"o", twoDown)
	want := [excuseCount]int{StallBeyondF: 3, ComingBack: 2, CancelOnlyAfterHalt: 20}
	if v.Excuses != want || !strings.Contains(v.String(), "20 "+excuses[CancelOnlyAfterHalt]) {
		t.Errorf("a halt gets\n%v", v)
	}
}

func TestALostCheckpointExcusesNoReset(t *testing.T) {
	t.Parallel()
	for kind, isExcused := range map[workload.FaultKind]bool{workload.LostBook: true, workload.LostCheckpoint: false} {
		r := newStory(t).tell()
		r.network.Faults[len(r.network.Faults)-1].Kind = kind
		if v := must(r.judge()); strings.Contains(v.String(), "the book is reset") == isExcused {
			t.Errorf("a reset after %s gets\n%v", kind, v)
		}
	}
}
