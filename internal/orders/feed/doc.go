// Package feed reads index prices from the outside world for one validator.
//
// A source's price is the middle of its best bid and ask, dated by the source's own
// clock, and converted to dollars if it is in USDT. A new date is not enough: a book that has stopped moving is frozen.
// The validator reports a market's
// price only if enough sources are fresh and agree, and otherwise reports 0. A missing
// price makes a market stale at worst, while a wrong one liquidates people.
//
// The block's price is in turn the median of the validators' reports. That guards against
// lying validators but not against a bad source, which they may all share.
//
// # Which quotes count
//
//  1. A source's price is the middle of its best bid and ask. It has none while the spread is over max_spread (1%), or a side
//     is empty.
//  2. A quote counts for 10 s from the time that the venue put on it. Keep your clock right: one that is 10 s slow loses every
//     price. An older quote never replaces a newer one. Some venues put new times on a frozen book. So a book that stands still
//     counts for a minute at most. After 10 s it is dropped as soon as two others have moved a quarter of tolerance away.
//  3. A price in USDT is multiplied by the dollar price of USDT, which the sources in dollars must agree on in the same way.
//     Its quotes count for a minute, and may stand still for an hour. While it has no price, the sources in USDT do not count.
//  4. A source agrees if it is within tolerance (2%) of the sources' median. If at least min_sources (3) agree, and they are
//     most of those with a price, the validator reports their median. Otherwise it reports no price, and if many do the market
//     goes stale.
//
// # When a quote's time is renewed
//
//   - binance: with each update of the ticker, at most once a second.
//   - okx: with each update of the ticker.
//   - bitstamp and cryptocom: perhaps with each answer.
//   - kraken: when any coin's best bid or ask changes, since it sends every change.
//   - coinbase: at each trade, and at the heartbeat that it sends for each coin every second. Its book may move with no trade,
//     so such a quote stands still, and is dropped as any other that does.
//
// # Reports and changes
//
// A validator reports twice a second by default. A move of 0.05% in a streaming source is reported within a quarter of a block,
// once a block. A stream that has had no fresh quote for 10 s is dialled again. Sources that a change of the settings leaves
// alone stay connected.
//
// A validator asks its sources for a decreed market even if more_markets does not name it. If symbols gives that market's usual
// symbol to another market, that source leaves the decreed one out.
package feed
