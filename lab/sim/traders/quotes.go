package traders

import (
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// quoteLife is in blocks, and so long that no quote expires within a seed.
const quoteLife = 1000

// Quote is an offer by the maker of more than the sniper can take.
func (t *Traders) Quote() *envelope.Envelope {
	return t.sign(maker, t.atQuotedPrice(unit.Sell, envelope.Limit, 200))
}

// CancelQuote is the maker's cancel of what Quote gave.
func (t *Traders) CancelQuote(quote *envelope.Envelope) *envelope.Envelope {
	return t.sign(maker, envelope.Action{Kind: envelope.Cancel, Target: quote.Nonce})
}

// Snipe is the sniper's attempt to take one lot of any quote.
func (t *Traders) Snipe() *envelope.Envelope {
	return t.sign(sniper, t.atQuotedPrice(unit.Buy, envelope.IOC, 1))
}

func (t *Traders) atQuotedPrice(side unit.Side, timeInForce envelope.TimeInForce, size unit.Lots) envelope.Action {
	return testkit.Place(envelope.Order{
		Market: quoteMarket, Side: side, TimeInForce: timeInForce, Size: size,
		Price: t.index[quoteMarket], Expiry: t.checker.Height() + quoteLife,
	})
}

// SnipeSlowly is a TWAP of the sniper's, which takes one lot of any quote every second for longer than a seed lasts.
func (t *Traders) SnipeSlowly() *envelope.Envelope {
	const slices = 600
	action := t.atQuotedPrice(unit.Buy, envelope.IOC, slices)
	action.Order.SetSchedule(envelope.Schedule{Slices: slices, Seconds: 1, Slippage: 10_000})
	return t.sign(sniper, action)
}
