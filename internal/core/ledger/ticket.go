package ledger

// Trades are made one at a time, and to find an order's account and its record takes longer than the trade itself.
// So all that a Draft knows of one order is on a Ticket, which other goroutines can make ahead of the trading.

import (
	"math"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Ticket stands for one ID of one account, within one Draft.
type Ticket struct {
	trader   *Trader
	id       unit.ID
	stored   orderRecord // what the table has for that ID, if isStored
	isStored bool
	index    uint32           // of its order in the body, or notInBlock
	position *margin.Position // see pendingPosition
	twin     *Ticket          // the same order's in the shadow, or nil
}

// notInBlock is the index of an order that has had no fill in this block.
const notInBlock = math.MaxUint32

// An Order is one side of a trade. Its Ticket may be nil, and must otherwise be that of its account and its ID.
// The Draft does not copy the Excerpt at once, so that must not change until the block has been sealed.
type Order struct {
	*envelope.Excerpt
	Ticket *Ticket
}

// ExpectFill does now what an order's first trade would otherwise do on the one goroutine that trades: it makes
// the order's Ticket, and makes room in its account. It changes nothing but speed.
// The account's shard may call it, but only after Fold.
func (t *Trader) ExpectFill(id unit.ID, market unit.Market) *Ticket {
	k := t.ticket(id)
	if int(market) < len(t.draft.markets) {
		k.position = t.readyToChange(market)
	}
	if s := t.draft.shadow; s != nil && s.isWaiting && t.page != nil {
		all := t.draft.rosterOf(&t.address)
		if all.untold = append(all.untold, expectedFill{k, market}); len(all.untold) == toldTogether {
			t.draft.TellShadow(shard.Of(t.address))
		}
	}
	return k
}

// toldTogether is how many orders TellShadow takes while they are still in the cache. If it took one at a time, the
// two Drafts' copies of an account would be allocated side by side, and two cores would contend for their cache lines.
const toldTogether = 128

type expectedFill struct {
	*Ticket
	market unit.Market
}

// TellShadow has the shadow expect the fills that one shard has expected since AwaitShadow. That shard may call it.
func (d *Draft) TellShadow(shard int) {
	all := &d.rosters[shard]
	for _, k := range all.untold {
		t := k.trader
		if t.twin == nil {
			t.twin = d.shadow.draft.twinOf(t)
		}
		k.twin = t.twin.ExpectFill(k.id, k.market)
	}
	all.untold = all.untold[:0]
}

// twinOf is d's Trader for that of another Draft, which has the same parent and the same marks.
func (d *Draft) twinOf(other *Trader) *Trader {
	switch t := d.knownTrader(&other.address); {
	case t != nil:
		return t
	case other.owned:
		return d.traderAt(other.page, other.slot, nil)
	}
	return d.traderAt(other.page, other.slot, &other.standing)
}

// isOf reports whether k, which may be nil, is the Ticket that d has for an order.
func (k *Ticket) isOf(d *Draft, x *envelope.Excerpt) bool {
	return k != nil && k.trader.draft == d && k.trader.address.Is(&x.Account) && k.id == x.ID()
}

// ticket finds or makes one. The table gains no record between Fold and Seal, so it is searched only once.
func (t *Trader) ticket(id unit.ID) *Ticket {
	all, hash := &t.draft.rosterOf(&t.address).tickets, hashOf(&t.address, id)
	for known := range all.withHash(hash) {
		if known.trader == t && known.id == id {
			return known
		}
	}
	k := all.add(hash, max(t.draft.ticketsPerShard, t.draft.tradersPerShard))
	k.trader, k.id, k.index = t, id, notInBlock
	if id < t.fields().unrecorded {
		k.stored, k.isStored = t.draft.filled.next(orderKey{t.address, id})
		k.isStored = k.isStored && k.stored.first <= id
	}
	return k
}

// ownerOf returns nil if the order's account does not exist.
func (d *Draft) ownerOf(o Order) *Trader {
	if o.Ticket != nil {
		return o.Ticket.trader
	}
	return d.Trader(o.Account)
}

// record is the one that covers an order with that expiry, or else a blank one for its first fill.
func (k *Ticket) record(expiry unit.Height) (r orderRecord, closed bool) {
	switch {
	case k.index != notInBlock:
		r = k.trader.draft.records[k.index].orderRecord
	case k.isStored:
		r = k.stored
	default:
		return orderRecord{first: k.id, expiry: expiry}, false
	}
	r.expiry = laterExpiry(r.expiry, expiry) // they differ only if the account signed two orders with one ID
	return r, r.folded()
}
