package admission

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// retryLater has another lane show a cancel, and its sender try this one when its receipt has not come.
func retryLater(t *testing.T, blocksAreSlow bool) (*rig, *envelope.Envelope) {
	r := newRoomyRig(t)
	r.rest(1, 7)
	e := r.envelope(1, cancel(7), place)
	r.hear(e)
	r.halted = blocksAreSlow
	r.wait(1300 * unit.Millisecond)
	r.terms.ReceiptsAreLate = true
	if err := r.offer(e); err != nil {
		t.Fatal(err)
	}
	return r, e
}

func TestARetryIsCarriedAtOnceIfBlocksHavePassedTheFirstCopyBy(t *testing.T) {
	if r, e := retryLater(t, false); !r.hasCarried(e) {
		t.Error("it was held")
	}
}

func TestARetryIsNotCarriedWhileTheFirstCopyWaitsForSlowBlocks(t *testing.T) {
	r, e := retryLater(t, true)
	r.wait(2 * haltGap)
	if r.Standing(e.Fingerprint) != Pending || r.offer(e) != errHasIt || len(r.Outstanding()) != 1 {
		t.Errorf("it has the standing %d, and %d cancels are outstanding", r.Standing(e.Fingerprint), len(r.Outstanding()))
	}
	r.Committed([]*envelope.Envelope{e})
	r.halted = false
	if r.wait(unit.Second); r.hasCarried(e) || r.Standing(e.Fingerprint) != Assured || len(r.retries.held) > 0 {
		t.Errorf("after its commit it has the standing %d; carried: %v", r.Standing(e.Fingerprint), r.hasCarried(e))
	}
}

func TestAHeldRetryIsCarriedOnceTheOtherLaneIsSeenToFail(t *testing.T) {
	for name, fail := range map[string]func(*rig){
		"a block leaves it out":              func(r *rig) { r.Reached(r.now) },
		"blocks go on, and the book doesn't": func(r *rig) { r.terms.CutTime = r.now + 500*unit.Millisecond },
		"this lane's receipts are prompt":    func(r *rig) { r.terms.ReceiptsAreLate = false },
	} {
		r, e := retryLater(t, true)
		fail(r)
		if r.wait(tick); !r.hasCarried(e) {
			t.Errorf("%s, and the retry is not carried", name)
		}
	}
}

func TestAHeldRetryStaysAheadOfItsAccountsLaterOrders(t *testing.T) {
	r, retry := retryLater(t, true)
	if err := r.offer(r.envelope(2, place)); err != nil || r.hasCarried(retry) {
		t.Fatalf("another account's order got %v; the retry was carried: %v", err, r.hasCarried(retry))
	}
	later := r.envelope(1, place)
	if err := r.offer(later); err != nil {
		t.Fatal(err)
	}
	if r.wait(tick); !slices.Equal(r.carried[1:], []*envelope.Envelope{retry, later}) {
		t.Errorf("%d were carried, and the retry among them: %v", len(r.carried), r.hasCarried(retry))
	}
	if len(r.Outstanding()) > 0 || r.retries.shelf != (shelf{}) {
		t.Error("the retry is still held")
	}
}
