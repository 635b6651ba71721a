package statement

import (
	"context"
	"errors"
	"testing"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// Whole statements are tested against a real ledger, in package api.
func TestAPageThatMayLackSomethingIsRefused(t *testing.T) {
	for _, c := range []struct {
		cause   string
		reached uint64
		want    refusal.Code
	}{
		{"pruned", 10, refusal.NotKept},
		{"missed", 10, refusal.NotKept},
		{"trailing", 9, refusal.CatchingUp},
		{"trailing", 10, refusal.None},
	} {
		err := checkWhole(&halyardv1.Coverage{Height: c.reached, Gaps: []*halyardv1.Gap{{Cause: c.cause}}}, 10)
		if refusal.CodeOf(err) != c.want {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestAListAsksForSmallerPagesOnASlowLink(t *testing.T) {
	for most, want := range map[uint32]error{1000: nil, 0: client.ErrUnreachable} {
		l := list{fetch: func(r *halyardv1.Range) ([]entry, *halyardv1.Coverage, error) {
			if r.Limit > most {
				return nil, nil, errors.Join(client.ErrUnreachable, context.DeadlineExceeded)
			}
			return make([]entry, 1), &halyardv1.Coverage{Height: 10}, nil
		}}
		if err := l.refill(0, 10); !errors.Is(err, want) {
			t.Errorf("on a link that brings %d entries in time: %v", most, err)
		}
	}
}
