package book

// An account has two lists by ID. One has the IDs that it has lately used, which refuses a replay and measures its
// message rate. The other has its open orders.

import (
	"iter"
	"math/bits"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// usedIDs has a bit for each ID. An entry has those of 64 neighbours, which is usually all of one envelope's.
type usedIDs struct {
	list
	count    int32 // of the IDs, with some that may have been forgotten
	forgetAt int32 // the length of the list at which it is next cut short
}

func wordOf(id unit.ID) uint64 { return uint64(id) >> wordBits }

// has reports whether an ID is used, and prepares for adding it.
func (u *usedIDs) has(id unit.ID) bool {
	e := u.atFinger(wordOf(id))
	if e == nil && !u.endsBelow(wordOf(id)) {
		u.finger, e = u.locate(wordOf(id), u.finger)
	}
	return e != nil && e.value&maskOf(uint64(id)) != 0
}

// set adds an ID or removes it.
func (u *usedIDs) set(id unit.ID, isUsed bool) {
	word, mask, added := u.edit(wordOf(id)), maskOf(uint64(id)), int16(1)
	if isUsed == (*word&mask != 0) {
		return
	} else if !isUsed {
		added = -1
	}
	*word ^= mask
	u.count += int32(added)
	if i := int(u.finger.run); i < len(u.runs) {
		u.runs[i].ones += added
	}
}

// countFrom counts the IDs at or above one. It goes through the runs on whichever side has fewer.
func (u *usedIDs) countFrom(id unit.ID) int {
	if u.endsBelow(wordOf(id)) {
		return 0
	}
	s, e := u.locate(wordOf(id), spot{})
	below := countOnes(u.entriesOf(int(s.run))[:s.at])
	if e != nil {
		below += bits.OnesCount64(e.value & (maskOf(uint64(id)) - 1))
	}
	if before, after := u.runs[:s.run], u.runs[s.run:]; len(before) > len(after) {
		return onesIn(after) + countOnes(u.tail) - below
	}
	return int(u.count) - onesIn(u.runs[:s.run]) - below
}

func onesIn(runs []run) (ones int) {
	for i := range runs {
		ones += int(runs[i].ones)
	}
	return ones
}

// last is an ID above which none is used.
func (u *usedIDs) last() unit.ID {
	if len(u.tail) == 0 {
		return 0
	}
	e := u.tail[len(u.tail)-1]
	return unit.ID(e.key<<wordBits) + unit.ID(bits.Len64(e.value>>1))
}

// forget lets go of most of the IDs below a horizon. It is due again when the list has grown by an eighth.
func (u *usedIDs) forget(horizon unit.ID) {
	u.count -= int32(u.dropBelow(wordOf(horizon)))
	u.forgetAt = u.len + u.len/8 + runLength/2
}

// idsFrom yields the IDs at or above one, in order, from the list of a usedIDs.
func idsFrom(used *list, first unit.ID) iter.Seq[unit.ID] {
	return func(yield func(unit.ID) bool) {
		for e := range used.from(wordOf(first)) {
			for set := e.value; set != 0; set &= set - 1 {
				if id := unit.ID(e.key<<wordBits) + unit.ID(bits.TrailingZeros64(set)); id >= first && !yield(id) {
					return
				}
			}
		}
	}
}

// Used reports whether the account has used id, or may have.
func (b *Book) Used(a *Account, id unit.ID) bool {
	return a.used.has(id) || id < b.horizon && (b.isForgotten(a.address, id) || a.Find(id) != 0)
}

// UsedAtLeast reports whether the account has used n IDs at or above the horizon.
func (b *Book) UsedAtLeast(a *Account, n int) bool {
	return a.MayHaveUsed(n) && n <= a.used.countFrom(b.horizon)
}

// UsedAtMost is a number of IDs, from its horizon on, that the account has not gone beyond.
// It is exact unless it is below limit.
func (b *Book) UsedAtMost(a *Account, limit int) int {
	if !a.MayHaveUsed(limit) {
		return int(a.used.count)
	}
	return a.used.countFrom(b.HorizonOf(a.address))
}

// MayHaveUsed is false if the book remembers fewer than n IDs of the account. It only spares a count.
func (a *Account) MayHaveUsed(n int) bool { return n <= int(a.used.count) }

// UsedBetween counts the IDs from first to last that the account has used.
// The first must be at or above its horizon.
func (b *Book) UsedBetween(a *Account, first, last unit.ID) int {
	return a.used.countFrom(first) - a.used.countFrom(last+1)
}

// Use records an ID that is not yet Used.
func (b *Book) Use(a *Account, id unit.ID) {
	if a.used.len >= a.used.forgetAt {
		a.used.forget(b.safeHorizon(a.address))
	}
	a.used.set(id, true)
	b.remember(a, mixIn(a.hash, uint64(id)))
	u := grow.Extend(&b.sectionOf(a.index).uses)
	u.id, u.account = id, a.index
}

// ExpectIDs makes room for some IDs that the account is about to use. It changes nothing but speed: a block uses
// its cancels' IDs first, and its orders' would then have to go in between.
func (a *Account) ExpectIDs(first, last unit.ID) {
	for word := wordOf(first); word <= wordOf(last); word++ {
		if a.used.endsBelow(word) {
			a.used.edit(word)
		}
	}
}

// listingOf is the value of an order in its account's list of open ones. It has the market, so that a cancel of one market reads no other's records.
func listingOf(r ref, market unit.Market) uint64 { return uint64(market)<<32 | uint64(r) }

func (e entry) order() ref { return ref(e.value) }

func (e entry) listing() Listing { return Listing{unit.ID(e.key), unit.Market(e.value >> 32)} }

// list puts an order among the account's open ones. It packs the list once most of it is of orders that have ended.
func (a *Account) list(r ref, rec *record) {
	if a.isLoose(runLength) {
		a.listed.pack()
	}
	if e := (entry{uint64(rec.ID), listingOf(r, rec.Market)}); a.listed.endsBelow(e.key) && !a.listed.isLent {
		a.listed.push(e)
	} else {
		*a.listed.edit(e.key) = e.value
	}
}

// isLoose reports whether the list has more empty entries than full ones, and so many more.
func (a *Account) isLoose(slack int32) bool { return a.listed.len > 2*(a.open+a.unlisted)+slack }
