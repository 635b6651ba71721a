package history

import (
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A TWAP and its fills are listed with the account's other orders and fills. They are
// also kept in series of their own, so that finding them costs nothing for all the others.

// TWAPs lists an account's TWAP orders that ran and have ended, by when they ended.
func (x *Index) TWAPs(ctx context.Context, account unit.Address, p Page) (List[Order], error) {
	decode := func(at Place, r *wire.Reader) Order { return x.readOrder(account, at, r) }
	return list(ctx, x.orders, p, decode, series{twapOrders, account})
}

// SliceFills lists the fills of an account's TWAP orders. A fill of which this validator
// cannot tell whether it was one makes a gap, for that account alone.
func (x *Index) SliceFills(ctx context.Context, account unit.Address, p Page) (List[Fill], error) {
	l, err := x.listFills(ctx, series{sliceFills, account}, p)
	for i := range l.Items {
		if f := &l.Items[i]; !f.Slice {
			l.Gaps = append(l.Gaps, Gap{f.Time, f.Time, Missed})
		}
	}
	l.Items = slices.DeleteFunc(l.Items, func(f Fill) bool { return !f.Slice })
	l.Gaps = slices.Compact(l.Gaps)
	return l, err
}
