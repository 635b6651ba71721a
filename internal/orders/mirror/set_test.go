package mirror

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestACommitCostsNothingOnceTheLastSubscriberHasLeft(t *testing.T) {
	matcher := match.New(testkit.Genesis(1, 1))
	synctest.Test(t, func(t *testing.T) {
		s := NewSet(func(read func(*match.Matcher, unit.Height)) error {
			read(matcher, 0)
			return nil
		})
		ctx, leave := context.WithCancel(t.Context())
		_, _, err := s.Subscribe(ctx, 0, 0)
		leave()
		if err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		var unusable *match.Matcher
		if allocations := testing.AllocsPerRun(10, func() { s.Committing(unusable, 1) }); allocations > 0 {
			t.Errorf("a commit allocates %v times", allocations)
		}
	})
}

func TestAnOrderThatIsShownAgainNamesItsPlace(t *testing.T) {
	bid := func(arrival uint64, price unit.Ticks) book.Queued {
		return book.Queued{ID: unit.ID(100 + arrival), Arrival: arrival, Price: price, Left: 1}
	}
	m := newMirror(0)
	m.apply([]book.Queued{bid(2, 50), bid(3, 49)})
	changes := m.apply([]book.Queued{bid(5, 50), bid(4, 50), bid(1, 50)})
	if len(changes) != 3 || changes[0].InFrontOf != 102 || changes[1].InFrontOf != 0 || changes[2].InFrontOf != 0 {
		t.Errorf("the changes are %+v", changes)
	}
}
