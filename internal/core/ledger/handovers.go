package ledger

// This file makes the fills that settlement.go has planned.
//
// The plan has fixed every amount, so what a fill does to one party depends on no other account.
// The shards therefore close their own accounts' lots side by side, each in the plan's order.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A handover is one planned fill. It closes losing lots of the taker against winning lots of the maker.
type handover struct {
	taker, maker unit.Address
	market       unit.Market
	lots         unit.Lots
	// The taker is paid both of these: the first by the fund, and the second by the maker.
	insured, haircut wide.Int
}

// No fill may leave a pool below zero. So a pool that would be is advanced the
// difference, which it repays from the haircuts that its own fills collect.
type advance struct{ amount wide.Int }

// A handoverSide is the taker's or the maker's part in a handover.
type handoverSide struct {
	*handover
	trader  *Trader
	isMaker bool

	// These are what closing its lots has found.
	closing unit.Side
	isFlat  bool
	fee     unit.Micros
}

// charge is what the plan takes from this side.
func (s *handoverSide) charge() wide.Int {
	if s.isMaker {
		return s.haircut
	}
	return s.insured.Add(s.haircut).Neg()
}

// poolAdvances are those of the pools that a block's handovers name, by shard.
type poolAdvances [shard.Count]map[poolID]wide.Int

// handOver makes some planned fills, and returns what they pay toward deficits.
func (d *Draft) handOver(due []*handover) (deficit wide.Int) {
	for _, h := range due {
		if h.insured != wide.Zero {
			m := &d.markets[h.market]
			m.paidIn = m.paidIn.Sub(h.insured)
			m.insuranceUsed += h.insured.Micros()
			d.insurance = d.insurance.Sub(h.insured)
		}
		deficit = deficit.Add(h.insured).Add(h.haircut)
	}
	advances := d.loadAdvances(due)
	d.closeSideBySide(d.takeOverInsured(due, advances), advances)
	d.storeAdvances(advances)
	if d.protocol >= genesis.Protocol4 && len(due) > block.MaxMatchedBankruptcyFills {
		d.body.Matches = nil // They are the block's first.
	}
	return deficit
}

// closeSideBySide closes the lots of both parties to some handovers, and then records the fills.
func (d *Draft) closeSideBySide(due []*handover, advances *poolAdvances) {
	sides := d.sidesOf(due)
	var ofShard [shard.Count][]*handoverSide
	for i := range sides {
		s := &sides[i]
		s.trader.edit()
		ofShard[shard.Of(s.trader.address)] = grow.Append(ofShard[shard.Of(s.trader.address)], s)
	}
	crewFor(len(due)).Each(shard.Count, func(i int) {
		for j, s := range ofShard[i] {
			prefetchTraders(ofShard[i][j:], func(s *handoverSide) *Trader { return s.trader })
			closed := s.closeAndCharge(advances)
			closed.storeInAccount()
		}
	})
	d.fills, d.closed = slices.Grow(d.fills, len(due)), slices.Grow(d.closed, len(due))
	for i, h := range due {
		taker, maker := &sides[2*i], &sides[2*i+1]
		m := &d.markets[h.market]
		m.openInterest -= h.lots
		if taker.isFlat {
			d.closed = append(d.closed, ClosedPosition{h.taker, h.market, taker.closing})
		}
		if maker.isFlat {
			d.closed = append(d.closed, ClosedPosition{h.maker, h.market, maker.closing})
		}
		d.recordDeleveraging(h.market, taker.closing, h.lots, m.index,
			block.Party{Account: h.taker, Fee: taker.fee}, block.Party{Account: h.maker, Fee: maker.fee})
	}
}

// sidesOf lists the taker and then the maker of each handover.
func (d *Draft) sidesOf(due []*handover) []handoverSide {
	parties := make([]unit.Address, 0, 2*len(due))
	for _, h := range due {
		parties = append(parties, h.taker, h.maker)
	}
	sides := make([]handoverSide, len(parties))
	for i, t := range d.takeUp(parties) {
		sides[i].handover, sides[i].trader, sides[i].isMaker = due[i/2], t, i%2 == 1
	}
	return sides
}

// closeAndCharge closes the lots at the index, and takes the charge from the pool. A negative charge first
// repays the pool's advance. What the pool cannot pay adds to its advance.
// The caller stores the stake.
func (s *handoverSide) closeAndCharge(all *poolAdvances) (k stake) {
	advances := all[shard.Of(s.trader.address)]
	k.take(s.trader, s.market)
	id, charge := poolHolding(s.trader.address, &k.position), s.charge()
	before, hadAdvance := advances[id]
	due := charge.Add(before)
	// A cross pool with an advance can have money: the margin of an isolated position that has just closed.
	// That must not repay the advance, or this fill would take more than its own haircut.
	most := wide.Max(charge, wide.Zero)
	s.closing = k.position.ClosingSide()
	paid := k.close(s.lots, k.market.index, wide.Min(due, most))
	s.fee, s.isFlat = paid.Micros(), k.position.Size == 0
	if paid != due {
		advances[id] = due.Sub(paid)
	} else if hadAdvance {
		delete(advances, id)
	}
	return k
}

// loadAdvances takes out of the table those that earlier blocks have lent to the pools of some handovers.
func (d *Draft) loadAdvances(due []*handover) *poolAdvances {
	advances := new(poolAdvances)
	for i := range advances {
		advances[i] = map[poolID]wide.Int{}
	}
	for i := 0; i < len(due) && d.advances.Len() > 0; i++ {
		for _, party := range [...]unit.Address{due[i].taker, due[i].maker} {
			position := d.Trader(party).account.position(due[i].market)
			id := poolHolding(party, &position)
			if lent, ok := d.advances.Get(id.key()); ok {
				advances[shard.Of(party)][id] = lent.amount
				d.advances.Delete(id.key())
				d.advanced = d.advanced.Sub(lent.amount)
			}
		}
	}
	return advances
}

// storeAdvances puts those that are unpaid in the table.
func (d *Draft) storeAdvances(advances *poolAdvances) {
	for i := range advances {
		for id, amount := range advances[i] { // The order does not matter.
			d.advances.Set(id.key(), advance{amount})
			d.advanced = d.advanced.Add(amount)
		}
	}
}

// AppendTo encodes a.
func (a advance) AppendTo(b []byte) []byte { return a.amount.Append(b) }

// AppendTo encodes h.
func (h *handover) AppendTo(b []byte) []byte {
	b = append(b, h.taker[:]...)
	b = append(b, h.maker[:]...)
	b = wire.AppendUint(b, h.market)
	b = wire.AppendInt(b, h.lots)
	b = h.insured.Append(b)
	return h.haircut.Append(b)
}

func readHandover(r *wire.Reader) *handover {
	h := new(handover)
	r.Fill(h.taker[:])
	r.Fill(h.maker[:])
	h.market = wire.Uint[unit.Market](r)
	h.lots = wire.Int[unit.Lots](r)
	h.insured = wide.Read(r)
	h.haircut = wide.Read(r)
	return h
}
