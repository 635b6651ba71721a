package ledger

// A leader can move a vault's money to a friend only through fills. Nobody can tell a friend from a stranger, so two limits hold for all of them.
//
//   - The cost limit bounds what fills lose against the index, fees and liquidations included, less what they gain. It is a
//     bucket: a share of the vault at once, which fills again in a day. Half of it is kept for reducing positions.
//   - The loss limit is for what the index cannot show, such as fills at an index that the leader knows to be late, or funding
//     paid to a friend. It is a floor under a share's price, which follows that price up and sinks by the limit in a day.
//     Below it, the vault can only reduce its positions.
//
// Both are per share, so deposits and withdrawals neither use them nor renew them.

import (
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// wholeVault is the scale of limits.spent. It is fine enough for what one block regains.
const wholeVault = unit.Million * unit.Million

// priceScale makes a share's first price 10^18.
var priceScale = wide.Product(int64(firstSharesPerMicro), int64(1e18))

// limits say how much of its two limits a vault had used at some time.
type limits struct {
	asOf  unit.Time
	spent int64    // of the cost limit
	floor wide.Int // under a share's price

	// lost is what this block's fills have lost against the index so far. It is no part of the record. See stake.store.
	lost wide.Int
}

func (l *limits) append(b []byte) []byte {
	return l.floor.Append(wire.AppendInt(wire.AppendInt(b, l.asOf), l.spent))
}

func (l *limits) read(r *wire.Reader) {
	l.asOf, l.spent, l.floor = wire.Int[unit.Time](r), wire.Int[int64](r), wide.Read(r)
}

// at is l at a later time.
func (l limits) at(now unit.Time, terms *envelope.VaultTerms) limits {
	if now == l.asOf {
		return l
	}
	elapsed := min(now-l.asOf, day)
	l.spent -= wide.Floor(wide.Product(terms.CostLimit, int64(unit.Million)), wide.Of(elapsed), wide.Of(day)).Int64()
	l.floor = l.floor.Sub(wide.Floor(l.floor, wide.Product(terms.LossLimit, elapsed), wide.Product(day, int64(unit.Million))))
	l.asOf, l.spent = now, max(l.spent, 0)
	return l
}

// price is a share's, if the vault has that equity.
func (v *vault) price(equity wide.Int) wide.Int {
	if !v.shares.Positive() || !equity.Positive() {
		return wide.Zero
	}
	return wide.Floor(equity, priceScale, v.shares)
}

// costRoom is how much more the vault's fills may lose, if it has that equity now.
func (v *vault) costRoom(now unit.Time, equity wide.Int, reduces bool) wide.Int {
	allowed := int64(v.terms.CostLimit) * unit.Million
	if !reduces {
		allowed /= 2
	}
	left := allowed - v.at(now, &v.terms).spent
	return wide.Floor(wide.Max(equity.Add(v.lost), wide.Zero), wide.Of(left), wide.Of[int64](wholeVault)).Sub(v.lost)
}

// floorAt is the floor under a share's price, if the vault has that equity now. A rise that no fill has followed counts too.
func (v *vault) floorAt(now unit.Time, equity wide.Int) wide.Int {
	followed := wide.Floor(v.price(equity.Add(v.lost)), wide.Of(unit.Million-v.terms.LossLimit), margin.Million)
	return wide.Max(v.at(now, &v.terms).floor, followed)
}

// fallsBelowFloor reports whether a change of the vault's equity would leave a share's price below its floor.
// Each of a vault's orders asks, and a price is slow to work out, so the usual case needs none.
func (v *vault) fallsBelowFloor(now unit.Time, before, after wide.Int) bool {
	followed := wide.Ceil(before.Add(v.lost), wide.Of(unit.Million-v.terms.LossLimit), margin.Million)
	if after.Positive() && !after.Less(followed) {
		return wide.ProductLess(after, priceScale, v.at(now, &v.terms).floor, v.shares)
	}
	return v.price(after).Less(v.floorAt(now, before))
}

// checkVault says whether a vault's limits allow the fill that has just been tried on s.
func (s *stake) checkVault(reduces bool) refusal.Code {
	if s.trader.vault == nil {
		return refusal.None
	}
	return s.trader.checkVault(s.trader.equity().Sub(s.equity()), reduces)
}

// checkVault says whether the limits of the vault t allow fills that lose so much against the index.
func (t *Trader) checkVault(cost wide.Int, reduces bool) refusal.Code {
	switch v, now, before := t.vault, t.draft.time, t.equity(); {
	case v.closed && !reduces:
		return refusal.VaultClosed
	case cost.Positive() && v.costRoom(now, before, reduces).Less(cost):
		return refusal.VaultLimit
	case !reduces && v.fallsBelowFloor(now, before, before.Sub(cost)):
		return refusal.VaultLimit
	}
	return refusal.None
}

// forgiveOpening leaves out of the limits what the block's opening has cost a vault: no leader chooses a haircut.
func (d *Draft) forgiveOpening() {
	for _, t := range d.edited {
		if t.vault != nil {
			t.vault.lost = wide.Zero
		}
	}
}

// vaultsValued is how many vaults a block values for their floors. If there are more, its time chooses among them.
const vaultsValued = 16

// raiseFloors has floors follow the peaks that come between a vault's fills. In protocol 4 those were forgotten.
func (d *Draft) raiseFloors() {
	if d.protocol < genesis.Protocol5 || d.settling() {
		return
	}
	start := unit.Sum(numberKey(uint64(d.time)))
	var chosen []unit.Address
	for _, from := range [][]byte{start[:len(unit.Address{})], nil} {
		for key := range vaultSection.entries(d.registry, nil, from) {
			if len(chosen) == vaultsValued || len(chosen) > 0 && chosen[0] == unit.Address(key) {
				break
			}
			chosen = append(chosen, unit.Address(key))
		}
	}
	for _, address := range chosen {
		t := d.Trader(address)
		if v := t.vault; v.at(d.time, &v.terms).floor.Less(v.floorAt(d.time, t.equity())) && !t.account().flat() {
			t.editVault()
		}
	}
}

// renewLimits brings those of the vault t up to date.
func (t *Trader) renewLimits() {
	v, now := t.vault, t.draft.time
	next := v.at(now, &v.terms)
	if start := t.equity().Add(v.lost); start.Positive() {
		// The equity is only what earlier fills have left. If shares of it were added up, losing 5% and regaining 5% would seem to cost nothing.
		spent := wide.Ceil(v.lost, wide.Of(wholeVault-next.spent), start).Add(wide.Of(next.spent))
		next.spent = wide.Min(wide.Max(spent, wide.Zero), wide.Product(v.terms.CostLimit, int64(unit.Million))).Int64()
	}
	next.floor, next.lost = v.floorAt(now, t.equity()), wide.Zero
	v.limits = next
	v.floor = v.floorAt(now, t.equity()) // It follows what the fills have gained too.
}
