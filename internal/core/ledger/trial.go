package ledger

import (
	"sort"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Trial finds out how much of some resting orders could really fill, one after
// another. It keeps its fills to itself, and changes no block.
type Trial struct {
	base    *trialBase
	scratch *Draft                  // shares its markets with the block's other trials, and changes none
	markets map[unit.Market]*market // its own copies of those in which it has been asked
}

// A trialBase is what a block's trials share. The same makers quote many markets, and are valued only once.
type trialBase struct {
	blank  *Draft // the block as it began, which never changes
	valued *Draft // a copy in which accounts are found
	shards [shard.Count]sync.Mutex
}

func newTrialBase(blank *Draft) *trialBase {
	return &trialBase{blank: blank, valued: blank.scratch(shard.Count)}
}

// Trial starts one at the last block's prices and accounts. It may be called before Open.
// A block has one for each side of each market, so none may copy all the markets.
func (d *Draft) Trial() Trial {
	base := d.unopened()
	return Trial{base, base.blank.scratch(1), map[unit.Market]*market{}}
}

// trader returns nil if there is no such account.
func (t Trial) trader(account unit.Address) *Trader {
	lock := &t.base.shards[shard.Of(account)]
	lock.Lock()
	valued := t.base.valued.Trader(account)
	lock.Unlock()
	if valued == nil {
		return nil
	}
	return t.scratch.twinOf(valued)
}

// Fill has a taker ask a resting order for lots, and returns how many it would get. An
// order fills at its own price and pays its fee, and uses up margin that the next cannot.
//
// It takes the book's word that the order is open and has that much left. So it needs no
// excerpt, which can be slow to decode.
func (t Trial) Fill(account, signer unit.Address, o *envelope.Order, lots unit.Lots) unit.Lots {
	d := t.scratch
	if d.BeyondBand(o.Market, o.Side.Opposite(), o.Price) {
		return 0 // such an order may rest, but the taker would be refused
	}
	owner := t.trader(account)
	if owner == nil || !owner.MayTrade(signer) || envelope.Expired(o.Expiry, d.height, d.time) {
		return 0
	}
	if o.ReduceOnly {
		lots = min(lots, -o.Side.Signed(owner.Position(o.Market)))
	}
	s := owner.stake(o.Market)
	if t.markets[o.Market] == nil {
		t.markets[o.Market] = new(*s.market)
	}
	s.market = t.markets[o.Market]
	if lots < 1 || !s.pricesAllow(o.Side.Signed(lots)) {
		return 0
	}
	_, code := s.tryAsOrder(o.Side, lots, o.Price, s.market.spec.MakerFee)
	if code != refusal.None {
		return 0
	}
	takersLongs := max(-o.Side.Signed(lots), 0) // Anybody must be able to take it, and so to open a position.
	if !s.market.hasRoomFor(s.longsAdded() + takersLongs) {
		return 0
	}
	s.store()
	s.market.openInterest += takersLongs
	return lots
}

// LargestOrder is the most that an account could buy or sell now, as a taker at the index.
// It tries the fill, and so follows every rule: margin and its tiers, the fee, what an
// isolated position may draw, stale prices and the cap on open interest. For the cap it
// assumes the worst, which is that the other side opens a position.
func (s *State) LargestOrder(address unit.Address, id unit.Market, side unit.Side) unit.Lots {
	d := s.Begin(0, s.time, nil)
	t, m := d.Trader(address), &d.markets[id]
	if t == nil || !m.opened || m.spec.IsSettled() {
		return 0
	}
	held := max(-side.Signed(t.Position(id)), 0) // the lots that the order would close first
	fills := func(size unit.Lots) bool {
		opened := size - held
		if opened > 0 && (m.stale || !m.hasRoomFor(opened)) {
			return false
		}
		trial := t.stake(id)
		_, code := trial.tryAsOrder(side, size, m.index, trial.takerFee())
		return code == refusal.None
	}
	// Closing and opening have different rules, so the search keeps to one of them.
	known, limit := held, MaxOrderLots
	if held > 0 && !fills(held) {
		known, limit = 0, held
	}
	more := sort.Search(int(limit-known), func(i int) bool { return !fills(known + unit.Lots(i) + 1) })
	return min(known+unit.Lots(more), MaxOrderLots)
}
