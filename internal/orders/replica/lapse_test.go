package replica

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
)

// beforeAnExpiry returns a validator with one order, whose expiry is the next height.
func beforeAnExpiry(t *testing.T) *validator {
	v := newValidator(t, newHistory(), 0)
	v.addOrder(101_000)
	for range orderLife - 1 {
		v.addEmpty()
	}
	v.catchUp()
	return v
}

// requireOneOrder fails the test unless every answer has one live order.
func (v *validator) requireOneOrder() {
	v.t.Helper()
	if v.OwesOutcome(testkit.Address("ana")) {
		v.t.Error("an outcome is owed")
	}
	if _, asks, _, err := v.Depth(0, 2); err != nil || len(asks) != 1 {
		v.t.Errorf("the depth is %v, %v", asks, err)
	}
	if orders, _, err := v.OpenOrders(testkit.Address("ana")); err != nil || len(orders) != 1 {
		v.t.Errorf("the open orders are %v, %v", orders, err)
	}
}

// requireLapsed fails the test unless just those answers are withheld that would show the order as live.
func (v *validator) requireLapsed() {
	v.t.Helper()
	if _, asks, _, err := v.Depth(0, 1); !errors.Is(err, errLapsed) {
		v.t.Errorf("the depth is %v, %v", asks, err)
	}
	if orders, _, err := v.OpenOrders(testkit.Address("ana")); !errors.Is(err, errLapsed) {
		v.t.Errorf("the open orders are %v, %v", orders, err)
	}
	if orders, _, err := v.UnfinishedOrders(testkit.Address("ana")); err != nil || len(orders) != 1 || !orders[0].Dead {
		v.t.Errorf("the unfinished orders are %v, %v", orders, err)
	}
	if !v.OwesOutcome(testkit.Address("ana")) || v.OwesOutcome(testkit.Address("ben")) {
		v.t.Error("an outcome must be owed to the order's account, and to no other")
	}
	if _, _, _, err := v.Depth(1, 1); err != nil {
		v.t.Errorf("another market's depth is refused: %v", err)
	}
	if _, _, err := v.OpenOrders(testkit.Address("ben")); err != nil {
		v.t.Errorf("another account's orders are refused: %v", err)
	}
}

// An empty block changes only the height, and that alone can take an order to its expiry.
func TestAnOrderThatExpiresInAnEmptyBlockIsNotShown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := beforeAnExpiry(t)
		v.requireOneOrder()
		for range 2 {
			v.addEmpty()
			v.catchUp()
			v.requireLapsed()
		}
		v.restart(v.height())
		v.requireLapsed()

		v.addOrder(102_000)
		v.catchUp()
		v.requireOneOrder()
		v.requireBook()
	})
}

func TestABookThatIsFetchedAtAnEmptyBlockDoesNotShowAnExpiredOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		donor := beforeAnExpiry(t)
		donor.addEmpty()
		donor.catchUp()
		var checkpoint bytes.Buffer
		if err := donor.WriteCheckpoint(t.Context(), donor.height(), &checkpoint); err != nil {
			t.Fatal(err)
		}
		v := newValidator(t, donor.history, 0)
		v.disk = vfs.NewCrashableMem() // so it has no book of its own
		v.restart(v.height())
		if err := v.Adopt(t.Context(), Snapshot{Height: v.height(), State: v.states[v.height()], Book: &checkpoint}); err != nil {
			t.Fatal(err)
		}
		v.requireLapsed()
		v.restart(v.height())
		v.requireLapsed()
	})
}

func TestAnOrderThatExpiresInAnEmptyBlockLeavesTheStreamOfDepth(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := beforeAnExpiry(t)
		v.addEmpty()
		v.catchUp()
		if v.lastChange.Size > 0 {
			t.Errorf("at height %d a copy of the book still has %+v", v.published, v.lastChange)
		}
	})
}
