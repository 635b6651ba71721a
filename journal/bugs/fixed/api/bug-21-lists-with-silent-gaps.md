# Bug 21: Hyperliquid's lists and snapshots left out fills, orders and payments in silence

**Status: fixed.**

## How it showed

It was found by our reviews of recovery, of the APIs, of the promises from outside and of the project's own records.

After a restart or a jump, lists from `startTime: 0`, lists with no start, and the sockets' snapshots joined the two sides of a gap with HTTP 200. TWAP slices were missing with any start.

## Cause

A gap counted only if the request had a start other than 0, and snapshots never looked. Fills fetched from a peer never entered the series of slices, which had no gap to show for it.

## Fix

Every list and snapshot goes through `checkCovered` (`internal/serve/hlapi/coverage.go`). It refuses if a missed span overlaps the time that the reply covers, or if the index lacks a block that the node had when the question came.
A snapshot is tried before its subscription is acknowledged, so a refusal leaves the socket's other subscriptions alone. A fill that may have been a slice is a gap in that account's slices alone.
The feed sends no candle that spans a gap. A gap is forgotten once all that it could have held would have been pruned.

## Cost

A node with a gap refuses these lists until it has fetched the gap from its peers (bug 7) or the gap is pruned, unless the reply ends before it. Bots must then ask another node, or name a later start. A snapshot is read twice. Not measured.

## Tests

In `internal/serve/hlapi`: `TestAListFromTimeZeroIsWholeOrFails`, `TestAListFromAStartTimeOfZeroIsWholeOrRefused`, `TestTheLatestFillsAndPaymentsDoNotSilentlySpanAGap`,
`TestTheHistoryOfOrdersDoesNotLeaveOutAFilledOrderInSilence`, `TestHistoricalOrdersDoesNotSilentlySkipARestart`, `TestSliceFillsByTimeAreWholeOrRefusedAfterAJump`, `TestACandleThatSpansAGapIsNotSent` and `TestASnapshotThatIsRefusedLeavesTheSocketOpen`.
`TestHyperliquidHistoryHasNoSilentHoleAfterAStateSync` in `internal/node`. On real processes, the case `history-from-zero` of `audit/storm/reproduce.mjs`.

## Attempts to break the fix

Each list, snapshot and candle was traced to `checkCovered`, by reading, with gaps at either end of a page and an index that trails. No silent gap was found, but for the empty `portfolio` under [bug 34](bug-34-smaller-false-answers.md).
