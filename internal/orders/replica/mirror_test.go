package replica

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

func TestASubscriberHearsOfALapseAndOfTheLossOfTheBook(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := beforeAnExpiry(t)
		_, updates, err := v.Mirrors.Subscribe(t.Context(), 0, 0)
		if err != nil {
			t.Fatal(err)
		}
		v.addEmpty()
		v.catchUp()
		u, err := updates.Next()
		if err != nil || len(u.Changes) != 1 || u.Changes[0].Left != 0 {
			t.Fatalf("the empty block gave %v, %v", u, err)
		}
		v.lose(u.Height+1, "the test says so")
		if u, err := updates.Next(); refusal.CodeOf(err) != refusal.CatchingUp {
			t.Errorf("with no book came %v, %v", u, err)
		}
	})
}
