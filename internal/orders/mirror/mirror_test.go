package mirror_test

import (
	"context"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/orders/mirror"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var traders = []string{"ana", "ben", "cy"}

// A reader keeps a copy as a client would.
type reader struct {
	*mirror.Subscription
	height unit.Height
	orders map[uint64]book.Queued
}

func subscribe(ctx context.Context, t *testing.T, c *solo.Chain) *reader {
	_, height := c.Ledger()
	snapshot, updates, err := c.Mirrors().Subscribe(ctx, 0, height)
	if err != nil {
		t.Fatal(err)
	}
	r := &reader{updates, snapshot.Height, map[uint64]book.Queued{}}
	for page := range snapshot.Pages(7) {
		for _, q := range page {
			r.orders[q.Arrival] = q
		}
	}
	return r
}

func (r *reader) advance(t *testing.T) (changes int) {
	u, err := r.Next()
	if err != nil || u.Height != r.height+1 {
		t.Fatalf("after block %d came %v, %v", r.height, u, err)
	}
	r.height++
	for _, c := range u.Changes {
		if had := r.orders[c.Arrival].Left; c.Before != had || c.Left == had {
			t.Fatalf("%+v changes an order that had %d left", c, had)
		}
		r.orders[c.Arrival] = c.Queued
	}
	maps.DeleteFunc(r.orders, func(_ uint64, q book.Queued) bool { return q.Left == 0 })
	return len(u.Changes)
}

// check holds the copy against the accounts' open orders, which the book lists in another way.
func (r *reader) check(t *testing.T, c *solo.Chain) {
	got, want := map[book.Queued]bool{}, map[book.Queued]bool{}
	for _, q := range r.orders {
		got[book.Queued{Account: q.Account, ID: q.ID, Side: q.Side, Price: q.Price, Left: q.Left}] = true
	}
	for _, name := range traders {
		open, _, _ := c.OpenOrders(testkit.Address(name))
		for _, o := range open {
			if hasLapsed := c.OwesOutcome(testkit.Address(name)) && o.Order.Expiry <= r.height; o.Order.Market == 0 && !hasLapsed {
				want[book.Queued{Account: testkit.Address(name), ID: o.ID, Side: o.Order.Side, Price: o.Order.Price, Left: o.Order.Size - o.Filled}] = true
			}
		}
	}
	if !maps.Equal(got, want) {
		t.Fatalf("after block %d the copy has\n%v\nand the book\n%v", r.height, got, want)
	}
}

func TestEveryCopyEqualsTheBookAfterEveryBlock(t *testing.T) {
	c := solo.New(t, testkit.Genesis(1, 2, traders...))
	random, nonce := rand.New(rand.NewPCG(1, 2)), unit.ID(0)
	var readers []*reader
	var lapses, fills int
	for height := unit.Height(1); height <= 150; height++ {
		var envelopes []*envelope.Envelope
		for range 30 {
			action := testkit.Place(envelope.Order{
				Market: unit.Market(random.IntN(2)), Side: unit.Side(random.IntN(2)), Price: unit.Ticks(99_995 + random.IntN(10)),
				Size: unit.Lots(10 + random.IntN(90)), Expiry: height + unit.Height(random.IntN(20)),
			})
			if random.IntN(100) == 0 {
				action = envelope.Action{Kind: envelope.CancelAll}
			}
			nonce = max(nonce+1, unit.ID(time.Now().UnixMicro()))
			envelopes = append(envelopes, testkit.Sign(testkit.Key(traders[random.IntN(len(traders))]), nonce, action))
		}
		isEmpty := random.IntN(5) == 0
		if isEmpty {
			c.CommitEmpty()
		} else {
			fills += len(c.Commit(envelopes...).Fills)
		}
		for _, r := range readers {
			if changes := r.advance(t); isEmpty {
				lapses += changes
			}
		}
		if height%10 == 0 {
			readers = append(readers, subscribe(t.Context(), t, c))
		}
		for _, r := range readers {
			r.check(t, c)
		}
	}
	if lapses == 0 || fills == 0 {
		t.Errorf("the blocks had %d lapses and %d fills", lapses, fills)
	}
}

func TestASubscriberThatDoesNotReadIsEndedAndHoldsUpNobody(t *testing.T) {
	c := solo.New(t, testkit.Genesis(1, 1))
	idle, keen := subscribe(t.Context(), t, c), subscribe(t.Context(), t, c)
	for range 200 {
		c.CommitEmpty()
		keen.advance(t)
	}
	if u, err := idle.Next(); refusal.CodeOf(err) != refusal.Overloaded {
		t.Errorf("the idle one got %v, %v", u, err)
	}
}

func TestNothingFollowsAGap(t *testing.T) {
	for name, breakOff := range map[string]func(*solo.Chain){
		"a new book": func(c *solo.Chain) { c.Mirrors().Interrupt() },
		"a block that the book skips": func(c *solo.Chain) {
			c.Apply(nil)
			c.CommitEmpty()
		},
	} {
		c := solo.New(t, testkit.Genesis(1, 1))
		r := subscribe(t.Context(), t, c)
		breakOff(c)
		if u, err := r.Next(); refusal.CodeOf(err) != refusal.CatchingUp {
			t.Errorf("after %s came %v, %v", name, u, err)
		}
		r = subscribe(t.Context(), t, c)
		c.Commit()
		r.advance(t)
	}
}
