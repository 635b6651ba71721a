package client

import (
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// marginsTime is the time whose margins the markets have now, under charter n.
// Margins that a pending charter overrides hold only if they began before its decree.
func (c *Client) marginsTime(ctx context.Context, charters charter.History, n charter.Number, now unit.Time) (unit.Time, error) {
	if charters.MarginsTime(n, 0, now) == now {
		return now, nil
	}
	decreed, err := c.Block(ctx, charters[charters.Last()].Height-charter.NoticeOf(&charters.Terms(n).Rules))
	switch {
	case refusal.CodeOf(err) == refusal.NotKept:
		return c.servedMarginsTime(ctx, charters, n, now)
	case err != nil:
		return 0, err
	}
	return charters.MarginsTime(n, decreed.Time, now), nil
}

// servedMarginsTime is marginsTime without the decree's block. Of the answers that any time
// of the decree would give, it is the latest whose margins a validator serves.
func (c *Client) servedMarginsTime(ctx context.Context, charters charter.History, n charter.Number, now unit.Time) (unit.Time, error) {
	served, err := c.Markets(ctx)
	if err != nil {
		return 0, err
	}
	var possible []unit.Time
	for had := unit.Time(0); had <= now; had = possible[len(possible)-1] + 1 {
		possible = append(possible, charters.MarginsTime(n, had, now))
	}
	for _, at := range slices.Backward(possible) {
		if slices.EqualFunc(charters.Terms(n).AsOf(at).Markets, served.Markets, hasMargins) {
			return at, nil
		}
	}
	return 0, refusal.Errorf(refusal.CatchingUp, "the validator's margins at block %d are not those of charter %d: ask again", served.Height, n)
}

func hasMargins(m genesis.Market, served *halyardv1.Market) bool {
	isSameTier := func(t genesis.Tier, served *halyardv1.MarginTier) bool {
		return t.Above.String() == served.Above &&
			t.InitialMargin.String() == served.InitialMargin && t.MaintenanceMargin.String() == served.MaintenanceMargin
	}
	return m.InitialMargin.String() == served.InitialMargin && m.MaintenanceMargin.String() == served.MaintenanceMargin &&
		m.MinMargin.String() == served.MinMargin && slices.EqualFunc(m.Tiers, served.Tiers, isSameTier)
}
