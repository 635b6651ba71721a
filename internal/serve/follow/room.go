package follow

import "github.com/halyard-exchange/halyard/protocol/unit"

const (
	// An order that has been called received is never given up to make room, so the room is shared out beforehand.
	// One upstream can fill half of it, which is maxTracked orders.
	maxKeptOrders     = 2 * maxTracked
	maxKeptOrderBytes = 2 * maxTrackedBytes
	// An account may hold one part in accountShare of what is left for its upstream.
	accountShare = 4
)

// A claim says whose shares of the room an order takes.
type claim struct {
	upstream *upstream // the first that received it
	account  unit.Address
}

// replays stands for the account of every order that its upstream already had. Anyone can send those, and a block
// may have taken them already, in which case they stay for all of heldFor. So they have one account's share in all.
var replays unit.Address

// An orderRoom counts the envelopes that are tracked for the sake of something other than a cancel.
//
// An upstream may hold no more than is still free, and an account less than that. So an upstream that drops
// its orders, or an account whose orders no block takes, runs out of room while the others still have some.
type orderRoom struct {
	used       load
	byUpstream map[*upstream]load
	byAccount  map[unit.Address]load
}

func newOrderRoom() orderRoom {
	return orderRoom{byUpstream: map[*upstream]load{}, byAccount: map[unit.Address]load{}}
}

// admits reports whether there is room for another order with that claim.
func (r *orderRoom) admits(c claim) bool {
	upstream, account := r.byUpstream[c.upstream], r.byAccount[c.account]
	envelopesLeft := maxKeptOrders - r.used.envelopes - upstream.envelopes
	bytesLeft := maxKeptOrderBytes - r.used.bytes - upstream.bytes
	return accountShare*account.envelopes < envelopesLeft && accountShare*account.bytes < bytesLeft
}

func (r *orderRoom) take(c claim, bytes int) { r.change(c, load{1, bytes}) }

func (r *orderRoom) free(c claim, bytes int) { r.change(c, load{-1, -bytes}) }

func (r *orderRoom) change(c claim, by load) {
	r.used = r.used.plus(by)
	changeShare(r.byUpstream, c.upstream, by)
	changeShare(r.byAccount, c.account, by)
}

func changeShare[Holder comparable](shares map[Holder]load, holder Holder, by load) {
	share := shares[holder].plus(by)
	if share.envelopes == 0 {
		delete(shares, holder)
		return
	}
	shares[holder] = share
}
