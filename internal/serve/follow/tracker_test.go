package follow

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// trackedCancel returns a forwarder with so many upstreams, the first of which has given a cancel that verdict.
func trackedCancel(t *testing.T, upstreams int, verdict error) (*Forwarder, *parcel) {
	var addresses []Address
	for i := range upstreams {
		addresses = append(addresses, Address{HostPort: fmt.Sprint("upstream:", i)})
	}
	ups, err := NewUpstreams(testkit.Genesis(1, 1), testkit.Key("observer"), addresses, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	for _, u := range ups.all {
		u.setTrouble(nil)
	}
	f, cancel := NewForwarder(ups), parcelOf(1, cancelAll)
	f.tracker.sent(ups.all[0], []*parcel{cancel}, verdicts{verdict}, time.Now())
	return f, cancel
}

// answerQueued has every upstream give that verdict to what waits for it, and lists those that were asked.
func answerQueued(f *Forwarder, verdict error) (asked []int) {
	for _, u := range f.ups.all {
		for _, p := range f.queues[u.index].takeAll() {
			f.tracker.sent(u, []*parcel{p}, verdicts{verdict}, time.Now())
			asked = append(asked, u.index)
		}
	}
	return asked
}

func TestACancelThatNoBlockTakesReachesEveryUpstreamWhateverTheySay(t *testing.T) {
	for _, verdict := range []error{nil, refusal.Errorf(refusal.Replayed, "it has it"), refusal.Errorf(refusal.Overloaded, "no room")} {
		bubble.Test(t, func(t *testing.T) {
			f, _ := trackedCancel(t, 8, verdict)
			asked := []int{0}
			for range 2 * cancelCuts {
				time.Sleep(250 * time.Millisecond)
				f.Took(unit.TimeOf(time.Now()), nil)
				asked = append(asked, answerQueued(f, verdict)...)
			}
			slices.Sort(asked)
			if different := len(slices.Compact(asked)); different != 8 {
				t.Errorf("with the verdict %v, the cancel went to %d upstreams of 8", verdict, different)
			}
			if len(f.tracker.tracked) > 0 {
				t.Errorf("with the verdict %v, the cancel is tracked for ever", verdict)
			}
		})
	}
}

func TestACancelOutlastsALongHaltAndTheRestartOfItsOnlyUpstream(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, cancel := trackedCancel(t, 1, nil)
		pass := func(d time.Duration) {
			time.Sleep(d)
			f.route(f.tracker.sweep(time.Now()))
		}
		pass(time.Hour)
		f.ups.all[0].setTrouble(errBehind)
		pass(time.Second)
		f.queues[0].takeAll() // It is down, so this call fails.
		f.Skipped()
		f.ups.all[0].setTrouble(nil)
		pass(5 * time.Second)
		if len(answerQueued(f, nil)) != 1 {
			t.Fatal("the upstream is back, and is not sent the cancel that it has lost")
		}
		f.Took(unit.TimeOf(time.Now()), []*envelope.Envelope{cancel.Envelope})
		if len(f.tracker.tracked) > 0 {
			t.Error("a block has taken the cancel, and it is still tracked")
		}
	})
}

func TestACancelOutlastsTheObserversJump(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		before, cancel := trackedCancel(t, 1, nil)
		time.Sleep(time.Minute)
		after := NewForwarder(before.ups)
		after.Inherit(before)
		after.route(after.tracker.sweep(time.Now()))
		if len(answerQueued(after, nil)) != 1 {
			t.Fatal("the cancel is not sent again")
		}
		after.Took(unit.TimeOf(time.Now()), []*envelope.Envelope{cancel.Envelope})
		if len(after.tracker.tracked) > 0 {
			t.Error("a block has taken the cancel, and it is still tracked")
		}
	})
}

func TestACancelIsKeptForAnUpstreamThatIsDownJustThen(t *testing.T) {
	for name, holderTrouble := range map[string]error{"the holder drops it": nil, "the holder goes down": errBehind} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				f, _ := trackedCancel(t, 2, nil)
				f.ups.all[1].setTrouble(errBehind)
				passCuts(f, 40)
				f.ups.all[0].setTrouble(holderTrouble)
				f.ups.all[1].setTrouble(nil)
				passCuts(f, 1)
				if asked := answerQueued(f, nil); !slices.Equal(asked, []int{1}) {
					t.Errorf("the second upstream is back after 10 s, and the cancel is sent to %v", asked)
				}
			})
		})
	}
}

func TestACancelIsNotKeptForEverForAnUpstreamThatStaysDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, _ := trackedCancel(t, 2, nil)
		f.ups.all[1].setTrouble(errBehind)
		passCuts(f, cancelCuts+1)
		if len(f.tracker.tracked) > 0 {
			t.Error("the cancel is still tracked")
		}
	})
}

// passCuts lets so many cuts go by, four to the second, which take nothing.
func passCuts(f *Forwarder, cuts int) {
	for range cuts {
		time.Sleep(250 * time.Millisecond)
		f.route(f.tracker.sweep(time.Now()))
		f.Took(unit.TimeOf(time.Now()), nil)
	}
}
