// Package margin is the arithmetic of positions: what they are worth, what
// they must be backed by, and what a trade does to them. The comment of package ledger gives
// the same rules to traders.
//
// Overflow is kept away by bounds, not checks. Genesis holds a lot's value below
// 2^44 micros, a position below 2^50 lots and the markets to 2^10, so an
// account's notional is below 2^104. A price move or a funding payment changes
// its equity by less than that, and a fill by far less. So a wide.Int has room
// for millions of moves across the whole range of prices, all one way, with
// every market at its limit.
//
// # Who can lose what by a wrong index
//
// The insurance fund. The most that a doubled index, or any other move, can cost the fund in one market is that market's
// insurance_per_day: $50,000 in BTC and $400 in ZEC. Any number of moves can cost it that, and as much again for each day that
// they span. It never goes below 0, and never pays in a market more than traders have paid there.
//
// An account with no position loses nothing.
//
// The backstop can be made to hold a position. Someone who holds both sides lets one be liquidated where there is no book, and
// then moves the index. The backstop loses its cap times that move, and a short's loss has no upper end, so keep the cap of a
// thin market small. In a test that trebles the index, a backstop of $1,000,000 loses $39,918 under a cap of $20,000, and
// everything with no cap.
//
// The holder of a position can lose what the index says that it lost, as on any exchange. If the move was in its favour, it can
// lose the gain on the lots that are deleveraged, as a haircut.
//
// # Who can gain
//
// A group of accounts with no net position can still gain from a move. It holds a long in one pool and a short in another. One
// pool's loss stops at its equity and the other's gain does not, unless that pool is the one to be haircut. The group gains the
// shares that others pay:
//
//	gain ≤ the deficits of the group's pools that the move made bankrupt
//	     ≤ Σ over markets of open interest × |move|
//
// The money comes from the fund, up to its limit, and from other winners' gains in the same move. A pool that is not due has
// its maintenance margin, so a smaller move than that yields nothing, and the fees are lost. With open interest at the cap, a
// doubled index yields under $2 million in ZEC and under $250 million in BTC. The way back is another move, of the same size
// for each lot, and can yield as much again. A group that is alone in its markets gains nothing: at best it gets its own fees
// back. The cap is tested when open interest grows, so a rising index can take it higher.
//
// A holder whom a wrong index favours could realise the gain by trading with a friend, and leave a bankrupt pool when the index
// comes back. The volatility margin stops that for a move of any size that comes back within 5 minutes. What remains is
// inherent in margining by an index:
//
//   - An index that stays wrong for more than 5 to 10 minutes, or climbs by less than the initial margin in each such stretch,
//     is believed. The trick then yields the move less the initial margin, out of the opposite holders' gains on the way back,
//     and only the cap on open interest bounds it.
//   - Nobody knows a stale market's price, so a pool can reduce a position there at up to the band from the standing index,
//     against a friend who is reducing too. And a stale short can lose more than its whole value, if the true price has more
//     than doubled.
//
// # Abusing the controls
//
// Each control can itself be abused, at a price:
//
// Abuse:
//
//   - Filling the cap with a long and a short. What it takes: Initial margin on both, and fees of 0.045%: for ZEC, $800,000
//     tied up and $900. What it does: Nobody adds to open interest there. Closing and changing hands go on.
//   - Splitting a position to avoid tiers. What it takes: An account for each piece. What it does: The lowest margins apply.
//     Tiers slow honest whales; only the cap binds a thief.
//   - Pausing withdrawals. What it takes: A deficit of pause_deficit in one block, or a leap of an index: either needs a real
//     gap in a price. What it does: One pause for each such gap.
//   - Using up the hourly limit. What it takes: That much money, left on deposit for an hour first. What it does: Others wait
//     while it refills.
//   - Making the exchange settle. What it takes: A real gap, and 262,144 bankrupt positions for each block of delay. At 2 ×
//     min_margin each, that is $524,000. What it does: Prices stand, and the winners wait, in those blocks.
//   - Filling the list of due pools. What it takes: 16,384 pools that a real move leaves worse than the others, which is about
//     $33,000. What it does: The others' liquidation waits for liquidation_grace_blocks + 1 blocks, and one more for each
//     further 16,384. While the list stays full after that, no listed pool has any grace.
//   - Raising initial margins. What it takes: A move of an index by more than the initial margin. What it does: For up to 10
//     minutes, adding to the side that gained needs the whole move as margin.
//   - A fill at a stale index. What it takes: A counterparty whose own order is there, and who is reducing too. What it does:
//     That order may be at a price that is out of date.
package margin
