package hlapi

import (
	"fmt"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
)

const ordersOfM0 = `{"type":"l4Book","coin":"M0"}`

func TestL4BookGivesASnapshotAndThenEveryBlock(t *testing.T) {
	v := newChain(t).serve()
	first := v.rest(ana, sell(3, 1001, named))
	second := v.rest(ben, sell(2, 1001))
	c := v.dial().subscribe(ordersOfM0)
	c.next().has("channel", "l4Book", "data.Snapshot.coin", "M0", "data.Snapshot.height", 3, "data.Snapshot.levels.0", "[]",
		"data.Snapshot.levels.1.0.oid", first.ID(0), "data.Snapshot.levels.1.0.cloid", name, "data.Snapshot.levels.1.0.limitPx", 1001,
		"data.Snapshot.levels.1.1.user", ben.Address(), "data.Snapshot.levels.1.1.sz", 2)

	v.rest(ben, buy(1, 1001))
	c.next().has("data.Updates.height", 4, "data.Updates.order_statuses", "[]", "data.Updates.book_diffs.#", 1,
		"data.Updates.book_diffs.0.oid", first.ID(0), "data.Updates.book_diffs.0.raw_book_diff.update", `{"newSz":"2","origSz":"3"}`)
	bid := v.rest(ben, buy(1, 999, postOnly))
	c.next().has("data.Updates.book_diffs.0.raw_book_diff.new.sz", 1, "data.Updates.order_statuses.0.status", "open",
		"data.Updates.order_statuses.0.order.oid", bid.ID(0), "data.Updates.order_statuses.0.order.side", "B", "data.Updates.order_statuses.0.order.tif", "Alo")
	v.commit()
	c.next().has("data.Updates.height", 6, "data.Updates.book_diffs", "[]")
	v.rest(ben, cancel(second.ID(0)))
	c.next().has("data.Updates.book_diffs.0.oid", second.ID(0), "data.Updates.book_diffs.0.raw_book_diff", "remove")

	c.say(`{"method":"unsubscribe","subscription":`+ordersOfM0+`}`).next().has("data.method", "unsubscribe")
	v.commit()
	v.holdsNothing()
	c.say(ping).next().has("channel", "pong")
}

func TestASnapshotOfManyFramesIsOneMessage(t *testing.T) {
	v := newChain(t).serve()
	v.dial().subscribe(ordersOfM0).next().has("data.Snapshot.levels", "[[],[]]")
	const perRequest = 20
	for i := range int64(ordersPerFrame / perRequest) {
		var bids, asks []envelope.Action
		for range perRequest {
			bids, asks = append(bids, buy(1, 999-i)), append(asks, sell(1, 1001+i))
		}
		v.rest(ana, bids...)
		v.rest(ben, asks...)
	}
	last := fmt.Sprint("data.Snapshot.levels.0.", ordersPerFrame-1, ".limitPx")
	v.dial().subscribe(ordersOfM0).next().has("data.Snapshot.levels.0.#", ordersPerFrame, "data.Snapshot.levels.1.#", ordersPerFrame, last, 990)
}
