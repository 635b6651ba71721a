package book

import (
	"bytes"
	"cmp"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A listed order is one in the plain list that a Book is compared with. The list
// is in order of arrival.
type listed struct {
	OpenOrder
	account unit.Address
}

const (
	testMarkets  = 2
	testAccounts = 5
)

var (
	inOneShard    = [testAccounts]unit.Address{{0}, {1}, {2}, {3}, {4}}
	inThreeShards = [testAccounts]unit.Address{{0}, {1}, {16}, {17}, {255}}
)

// A driver makes the same random changes to some books and to a list.
type driver struct {
	*rand.Rand
	clock    unit.ID
	accounts [testAccounts]unit.Address
	list     []listed
}

func (d *driver) change(books ...*Book) {
	d.clock += 10
	if d.IntN(400) >= len(d.list) {
		d.add(books)
		return
	}
	i := d.IntN(len(d.list))
	o := &d.list[i]
	by := 1 + unit.Lots(d.Int64N(int64(2*o.Left)))
	for _, b := range books {
		if h := b.Account(o.account).Find(o.ID); by < o.Left {
			b.Reduce(h, by)
		} else {
			b.Remove(h)
		}
	}
	if o.Left -= by; o.Left <= 0 {
		d.list = slices.Delete(d.list, i, i+1)
	}
}

func (d *driver) draw() listed {
	size := 1 + unit.Lots(d.IntN(9))
	o := listed{account: d.accounts[d.IntN(testAccounts)]}
	o.Order = Order{
		ID: d.clock - unit.ID(d.IntN(300)), Market: unit.Market(d.IntN(testMarkets)), Ladder: Ladder(d.IntN(int(ladderKinds))),
		Price: unit.Ticks(1 + d.IntN(20)), Size: size, Left: size, Expiry: unit.Height(d.IntN(30)),
	}
	o.Evidence = bytes.Repeat([]byte{byte(d.IntN(2))}, 1+d.IntN(40))
	for range d.IntN(600) {
		o.Evidence = append(o.Evidence, byte(d.Uint32()))
	}
	o.ClientID[0] = byte(d.IntN(3))
	return o
}

func (d *driver) add(books []*Book) {
	o := d.draw()
	for _, b := range books {
		a := b.Account(o.account)
		if b.Used(a, o.ID) {
			return
		}
		b.Use(a, o.ID)
		b.Add(a, o.Order, b.Keep(a, o.ClientID, o.Evidence, Ends{Front: int(o.ID % 3), Back: int(o.ID % 5 / 4 * 9)}))
		b.Mark(a, Named(o.ClientID), o.ID)
		b.SetDeadline(a, DeadMan, unit.Time(o.Expiry))
	}
	d.list = append(d.list, o)
}

func inPriority(list []listed, market unit.Market, kind Ladder) []listed {
	list = slices.DeleteFunc(slices.Clone(list), func(o listed) bool { return o.Market != market || o.Ladder != kind })
	slices.SortStableFunc(list, func(x, y listed) int {
		if kind == Bids || kind == Falling {
			x, y = y, x
		}
		return cmp.Compare(x.Price, y.Price)
	})
	return list
}

func depthOf(list []listed, market unit.Market, side unit.Side) (depth []block.Level) {
	for _, o := range inPriority(list, market, LadderOf(side)) {
		if len(depth) == 0 || depth[len(depth)-1].Price != o.Price {
			depth = append(depth, block.Level{Market: market, Side: side, Price: o.Price})
		}
		depth[len(depth)-1].Size += o.Left
		depth[len(depth)-1].Orders++
	}
	return depth
}

func same[T any](t *testing.T, what string, got, want []T) {
	t.Helper()
	if len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) {
		t.Fatalf("%s:\n got %v\nwant %v", what, got, want)
	}
}

// checkLive compares what matching sees.
func checkLive(t *testing.T, b *Book, list []listed) {
	t.Helper()
	for i := range testMarkets * int(ladderKinds) {
		market, kind := unit.Market(i%testMarkets), Ladder(i/testMarkets)
		want := inPriority(list, market, kind)
		if best, found := b.BestPrice(market, kind); found != (len(want) > 0) || found && best != want[0].Price {
			t.Fatalf("the best price is %d (%t), of %v", best, found, want)
		}
		var got []listed
		for h := range b.Orders(market, kind) {
			o, a := b.Order(h)
			got = append(got, listed{OpenOrder{o, b.ClientID(h), b.Bracket(h), b.AppendEvidence(nil, h)}, a.Address()})
		}
		same(t, "ladder", got, want)
	}
	var got, want []Order
	for _, h := range b.Expiring(3, 27) {
		o, _ := b.Order(h)
		got = append(got, o)
	}
	for _, o := range list {
		if 3 <= o.Expiry && o.Expiry < 27 {
			want = append(want, o.Order)
		}
	}
	slices.SortStableFunc(want, func(x, y Order) int { return cmp.Compare(x.Expiry, y.Expiry) })
	same(t, "expiries", got, want)
}

// checkCommitted compares what queries see.
func checkCommitted(t *testing.T, b *Book, list []listed) {
	t.Helper()
	for i := range 2 * testMarkets {
		market, side := unit.Market(i/2), unit.Side(i%2)
		want := depthOf(list, market, side)
		same(t, "depth", b.Depth(market, side, 100), want)
		same(t, "top of depth", b.Depth(market, side, 3), want[:min(3, len(want))])
	}
	for _, account := range inThreeShards {
		var want []OpenOrder
		for _, o := range list {
			if o.account == account {
				want = append(want, o.OpenOrder)
			}
		}
		slices.SortFunc(want, func(x, y OpenOrder) int { return cmp.Compare(x.ID, y.ID) })
		var got []OpenOrder
		for _, o := range b.OpenOrders(account) {
			got = append(got, OpenOrder{o.Order, b.ClientID(o.Handle), b.Bracket(o.Handle), b.AppendEvidence(nil, o.Handle)})
		}
		same(t, "open orders", got, want)
	}
}

func acceptAll(unit.Address, OpenOrder) (Ends, error) { return Ends{Front: 2}, nil }

func encode(t testing.TB, c *Checkpoint) []byte {
	defer c.Release()
	var buf bytes.Buffer
	if n, err := c.WriteTo(&buf); err != nil || n != int64(buf.Len()) {
		t.Errorf("wrote %d of %d bytes: %v", n, buf.Len(), err)
	}
	return buf.Bytes()
}

// One book is undone and restored, the other never is. They must stay alike,
// and like the list.
func TestUndoAndRestoreLeaveNoTrace(t *testing.T) {
	d := &driver{Rand: rand.New(rand.NewPCG(1, 1)), clock: 1000, accounts: inThreeShards}
	b, plain := New(), New()
	for round := range 60 {
		before := slices.Clone(d.list)
		b.Forget(d.clock - 100)
		for range d.IntN(300) {
			d.change(b)
		}
		checkLive(t, b, d.list)
		checkCommitted(t, b, before)
		b.Undo()
		d.list = slices.Clone(before)
		checkLive(t, b, d.list)

		b.Forget(d.clock - 200)
		plain.Forget(d.clock - 200)
		for range d.IntN(100) {
			d.change(b, plain)
		}
		same(t, "changes", b.Changes(), plain.Changes())
		lower := slices.Clone(d.list)
		for range 2 { // each Stack undoes the one before
			b.Stack()
			d.list = slices.Clone(lower)
			checkLive(t, b, d.list)
			b.Forget(d.clock - 100)
			for range d.IntN(300) {
				d.change(b)
			}
			checkCommitted(t, b, before)
		}
		changes := b.Changes()
		b.Commit()
		plain.Commit()
		checkLive(t, b, d.list)
		same(t, "stacked changes", b.Changes(), changes)
		d.list = lower
		checkCommitted(t, b, d.list)

		saved := encode(t, b.Checkpoint())
		if b.Committed() != plain.Committed() || !bytes.Equal(saved, encode(t, plain.Checkpoint())) {
			t.Fatalf("round %d: the books differ", round)
		}
		if round%7 == 0 {
			var err error
			if b, err = Restore(bytes.NewReader(saved), acceptAll); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func filledBook(seed uint64, changes int) (*Book, *driver) {
	b, d := New(), &driver{Rand: rand.New(rand.NewPCG(seed, 1)), clock: 1000, accounts: inOneShard}
	for range changes {
		d.change(b)
	}
	b.Commit()
	return b, d
}

func TestCheckpointsAreWrittenWhileTheBookMovesOn(t *testing.T) {
	b, d := filledBook(2, 2000)
	churn := func() {
		for range 20 {
			b.Forget(d.clock - 500)
			for range 100 {
				d.change(b)
			}
			b.Commit()
		}
	}
	var done []chan struct{}
	for range 3 { // they overlap
		want, c, written := encode(t, b.Checkpoint()), b.Checkpoint(), make(chan struct{})
		churn()
		go func() {
			defer close(written)
			if !bytes.Equal(encode(t, c), want) {
				t.Error("a checkpoint changed after it was taken")
			}
		}()
		done = append(done, written)
	}
	churn()
	for _, written := range done {
		<-written
	}
	checkLive(t, b, d.list)
}

func TestMemoryIsReused(t *testing.T) {
	b, d := filledBook(3, 50)
	for i := range 1000 {
		b.Forget(d.clock - 500)
		b.Use(b.Account(unit.Address{1, 1, byte(i), byte(i >> 8)}), d.clock) // is never heard from again
		for range 50 {
			d.change(b)
		}
		b.Stack()
		for range 20 {
			(&driver{Rand: d.Rand, clock: d.clock, accounts: d.accounts}).add([]*Book{b})
			b.Stack()
		}
		b.Commit()
		if i%100 == 0 {
			b.Checkpoint().Release()
		}
	}
	ids, accounts, grains := 0, 0, int(b.evidence.next)
	for i := range b.sections {
		for class, rooms := range b.sections[i].rooms {
			grains -= class * len(rooms.refs) // taken ahead, and a fine class is its count of grains
		}
		accounts += b.sections[i].slots
		for slot := range b.sections[i].slots {
			ids += int(b.sections[i].at(slot).used.count + b.sections[i].at(slot).listed.len)
		}
	}
	levels, slots := 0, 0
	for _, d := range b.ladders {
		levels, slots = levels+d.levels.len, slots+len(d.levels.slots)
	}
	if slots > 600 { // Tables are at most two thirds full.
		t.Errorf("%d levels take %d slots", levels, slots)
	}
	if b.orders.last > 500 || grains > grainsPerPage || len(b.evidence.pages) > 2 || levels > 300 || accounts > 20 || ids > 1000 {
		t.Errorf("for %d orders: %d records, %d grains in %d pages of evidence, %d levels, %d accounts and %d IDs",
			b.count, b.orders.last, grains, len(b.evidence.pages), levels, accounts, ids)
	}
}

func TestAQuietAccountOutlivesAStackedRemoval(t *testing.T) {
	b, address := New(), unit.Address{1}
	b.Use(b.Account(address), 1)
	b.Add(b.Account(address), Order{ID: 1, Price: 5, Size: 1, Left: 1}, b.Keep(b.Account(address), unit.ClientID{}, nil, Ends{}))
	b.Forget(10)
	b.Stack()
	b.Remove(b.Account(address).Find(1))
	b.Commit()
	if b.Undo(); len(b.OpenOrders(address)) != 1 {
		t.Error("the order is lost")
	}
}

func TestDigestCoversQueuePosition(t *testing.T) {
	summary := func(ids ...unit.ID) block.BookSummary {
		b := New()
		for _, id := range ids {
			a := b.Account(unit.Address{1})
			b.Use(a, id)
			b.Add(a, Order{ID: id, Price: 5, Size: 1, Left: 1}, b.Keep(a, unit.ClientID{}, nil, Ends{}))
		}
		return b.Summary()
	}
	if summary(1, 2) == summary(2, 1) {
		t.Error("the digest does not follow the order of arrival")
	}
}

func TestRestoreRefusesATruncatedCheckpoint(t *testing.T) {
	b, _ := filledBook(4, 5)
	saved := encode(t, b.Checkpoint())
	for n := range saved {
		if _, err := Restore(bytes.NewReader(saved[:n]), acceptAll); err == nil {
			t.Fatalf("restored from %d of %d bytes", n, len(saved))
		}
	}
}

func FuzzRestore(f *testing.F) {
	b, _ := filledBook(5, 4)
	f.Add(encode(f, b.Checkpoint()))
	f.Fuzz(func(t *testing.T, data []byte) {
		b, err := Restore(bytes.NewReader(data), acceptAll)
		if err != nil {
			return
		}
		var all []Handle
		for _, h := range b.Expiring(0, 1<<62) {
			all = append(all, h)
		}
		for _, h := range all {
			b.Remove(h)
		}
		b.Forget(unit.MaxID)
		if _, err := b.Checkpoint().WriteTo(io.Discard); err != nil {
			t.Fatal(err)
		}
	})
}
