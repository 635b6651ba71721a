# Bug 3061: A joined fill had one part's builder's fee, and a deposit in a vault was listed twice

**Status: fixed.**

## How it showed

The test of bots on Hyperliquid's API found it. With `aggregateByTime`, a fee of $15 was shown as 1.5. A deposit that had waited for its price was followed by a second one, of 0.

## Cause

The sums of a joined fill left that field out. The issue of shares was described as a `vaultDeposit`.

## Fix

The field is summed. The issue of shares is left out of Hyperliquid's lists, snapshots and events.

## Cost

None was measured.

## Tests

`TestAJoinedFillHasTheBuildersFeesOfAllItsParts` and `TestADepositThatWaitsForItsPriceIsListedOnce` in `internal/serve/hlapi`.
