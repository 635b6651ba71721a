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
		"blocks go on, and the book doesn't": func(r *rig) { r.commitWithoutTheBook(r.now, r.now+500*unit.Millisecond) },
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

// backUpLater is retryLater for a copy that is flagged, at a lane whose own receipts are prompt.
func backUpLater(t *testing.T, blocksAreSlow bool) (r *rig, plain, backup *envelope.Envelope) {
	r = newRoomyRig(t)
	r.rest(1, 7)
	plain = r.envelope(1, cancel(7), place)
	r.hear(plain)
	r.halted = blocksAreSlow
	r.wait(1300 * unit.Millisecond)
	backup = new(*plain)
	backup.IsBackup = true
	if err := r.offer(backup); err != nil {
		t.Fatal(err)
	}
	return r, plain, backup
}

func TestAFlaggedRetryIsNotCarriedThoughItsAccountGoesOnTrading(t *testing.T) {
	r, _, backup := backUpLater(t, true)
	later := r.envelope(1, place)
	if err := r.offer(later); err != nil {
		t.Fatal(err)
	}
	if r.wait(unit.Second); !r.hasCarried(later) || r.hasCarried(backup) {
		t.Fatalf("the order was carried: %v; the retry: %v", r.hasCarried(later), r.hasCarried(backup))
	}
	if r.Standing(backup.Fingerprint) != Pending || r.offer(backup) != errHasIt || len(r.Outstanding()) != 1 {
		t.Errorf("it has the standing %d, and %d cancels are outstanding", r.Standing(backup.Fingerprint), len(r.Outstanding()))
	}
	r.Committed([]*envelope.Envelope{backup})
	r.halted = false
	if r.wait(unit.Second); r.hasCarried(backup) || r.Standing(backup.Fingerprint) != Assured || r.retries.shelf != (shelf{}) {
		t.Errorf("after its commit it has the standing %d; carried: %v", r.Standing(backup.Fingerprint), r.hasCarried(backup))
	}
}

func TestAFlaggedRetryIsCarriedOnceBlocksHavePassedTheFirstCopyBy(t *testing.T) {
	if r, _, backup := backUpLater(t, false); !r.hasCarried(backup) {
		t.Error("it was held while blocks were prompt")
	}
	r, _, backup := backUpLater(t, true)
	r.Reached(r.now)
	if r.wait(tick); !r.hasCarried(backup) {
		t.Error("it was still held after a block had left it out")
	}
}

func TestAStrangersFlagDoesNotHoldItsOwnersRetry(t *testing.T) {
	r, plain, backup := backUpLater(t, true)
	if err := r.offer(plain); err != nil || !r.hasCarried(plain) {
		t.Fatalf("the owner's copy got %v; carried: %v", err, r.hasCarried(plain))
	}
	before := len(r.carried)
	r.Reached(r.now)
	if r.wait(tick); len(r.carried) != before || r.Standing(backup.Fingerprint) != Pending {
		t.Errorf("%d more were carried, and the standing is %d", len(r.carried)-before, r.Standing(backup.Fingerprint))
	}
}

func (r *rig) commitWithoutTheBook(cuts ...unit.Time) {
	terms := r.terms
	for _, terms.CutTime = range cuts {
		r.SetTerms(terms)
	}
}

func TestTheEndOfASlowBlockReleasesNoRetryThatTheBlockHasTaken(t *testing.T) {
	r, _, backup := backUpLater(t, true)
	r.wait(2 * unit.Second)
	r.commitWithoutTheBook(r.now)
	r.wait(2 * tick)
	r.Committed([]*envelope.Envelope{backup})
	r.Reached(r.terms.CutTime)
	if r.wait(tick); r.hasCarried(backup) || r.retries.shelf != (shelf{}) {
		t.Errorf("it was carried: %v; %+v bytes are held", r.hasCarried(backup), r.retries.shelf)
	}
}

func TestACancelFromAHaltIsNotCarriedAgainWhileItsFirstCopyIsFresh(t *testing.T) {
	r := newRoomyRig(t)
	r.rest(1, 7)
	e := r.envelope(1, cancel(7))
	e.IsBackup, r.halted = true, true
	r.wait(2 * haltGap)
	r.halted = false
	r.wait(unit.Second)
	r.hear(e)
	if err := r.offer(e); err != nil || r.hasCarried(e) {
		t.Fatalf("it got %v; carried: %v", err, r.hasCarried(e))
	}
	if r.wait(2 * unit.Second); !r.hasCarried(e) {
		t.Error("it is still held, though blocks have passed the first copy by")
	}
}
