package cli

import (
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/serve/health"
)

// The next operator replaces a disk once this wait has ended, and may hold the last copy of what is still to be fetched.
func TestTheWaitForReadyLastsUntilTheBackfillHasEnded(t *testing.T) {
	r := &health.Report{Started: true, Ledger: health.Ledger{Voting: true, Current: true, Height: 100}, Book: health.Book{Held: true, Height: 100}}
	if err := (ownStatus{wait: "ready"}).shortfall(r); err != nil {
		t.Fatalf("with nothing to fetch: %v", err)
	}
	r.Backfill = health.Backfill{Unfinished: true, Fetching: []health.Lack{{Part: "blocks", Number: 70}}}
	const why = "blocks from 70 down"
	if err := (ownStatus{wait: "ready"}).shortfall(r); err == nil || !strings.Contains(err.Error(), why) {
		t.Errorf("the wait ended with %v", err)
	}
	if !strings.Contains(r.String(), why) {
		t.Errorf("the status does not say what is missing:\n%s", r)
	}
}

func TestTheWaitEndsWhenNothingMoreCanBeHadThoughThePastIsNotWhole(t *testing.T) {
	for _, lacks := range []health.Report{
		{Backfill: health.Backfill{Gone: []health.Lack{{Part: "blocks", Number: 70}}}},
		{Backfill: health.Backfill{Unvouched: 70}},
		{Storage: health.Storage{HasStore: true, LostFiles: 1}},
	} {
		lacks.Started, lacks.Ledger, lacks.Book = true, health.Ledger{Voting: true}, health.Book{Held: true}
		if err := (ownStatus{wait: "ready"}).shortfall(&lacks); err != nil || !strings.Contains(lacks.String(), "Whole past: no") {
			t.Errorf("the wait ends with %v, and it says:\n%s", err, &lacks)
		}
	}
}
