// Package history answers what happened to an account or in a market: fills,
// trades, candles, finished orders, funding, transfers, and an account's value over time.
//
// The index follows the archive as any reader would, so nothing in consensus
// waits for it. It outlives the archive's blocks, so it is never thrown away: only what
// the archive still holds is ever built again. An answer is whole, or names the spans of time that it lacks.
//
// Nearly 70,000 entries a second arrive at the peak, too many for a key each.
// They are gathered in memory by account or market, and a segment of several
// seconds is stored with one key for each. journal/decisions/storage/history-index.md has the figures.
//
// All methods are safe for concurrent use.
//
// # Mending the index
//
//   - halyard reindex --home DIR checks a stopped validator's index, and indexes anew the blocks that the archive still holds.
//     Whatever is older stays. Run it as the user who owns data/. If it is cut short, the validator finishes the work when it
//     next runs, and prunes nothing until then. It deletes nothing of blocks that its cold store does not give.
//   - A validator that finds its index damaged copies all that can be read to a new one, and indexes again what the archive has
//     of the rest. Anything else becomes a missed gap, but for candles, which it gets back from its peers. It refuses queries
//     of history while it copies. The old index is kept in data/history-aside-N. If its cold store is down, it indexes those
//     blocks when the store is back, and says Whole past: no until then.
//   - The copy needs free room of 1.25 times the index. Without that, or if the index cannot be opened at all, the new one has
//     only what the archive holds. To try again, stop the validator, make room, put the old index back as data/history, and run
//     reindex.
//   - A missing index is built from the archive. So to get back history that was pruned, raise history.keep, stop the node, and
//     move data/history aside. While a cold store is down, its blocks are a missed gap. A node gets the candles of older blocks
//     from its peers.
package history
