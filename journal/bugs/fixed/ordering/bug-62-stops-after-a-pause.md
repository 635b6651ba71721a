# Bug 62: after a pause, stops were sold to a stranger's far bid, or were ended

**Status: fixed.**

## How it showed

It was found by our reviews of the rules of money and of the project's own records.

After a halt of 10 s, a stop for $1 million filled at a standing bid 9% under the index, a block before the maker was back. Its owner lost $87,469.
A far bid for one lot ended another stop, and a TWAP whose last slice fell due in the halt was dropped.

## Cause

While the book reopened, a trigger took anything within its own limit. Slices did not know of reopening at all.

## Fix

For those 5 s a trigger or a slice trades only within half the maintenance margin of the index, and may not come to rest beyond that. The rest stays armed.
Half was chosen because, with the fee, it is within what the margin rule lets any pool that is not due pay to reduce. So a bid for one lot cannot end the stop.
A last slice asks again in each block. An entry with a trigger now waits too, until it has traded.

A stranger who is there first can still buy a stop at 1.25% from the index, with the default margins. To let nothing trade for 5 s would cost more in a falling market.

## Cost

After a halt, a stop may fill up to 5 s later than it could have at a far price. A stop-limit with a far limit rests up to 5 s later.
An entry that fills in part in that time loses its rest, even if it could have rested.

## Tests

`TestAPauseOfTheChainDoesNotHandAStopToAFarBid` and `TestAnEmptyBookAfterCancelOnlyBlocksDoesNotEndATWAP`. The model, `lab/judge/checker`, the audit and the thief have the rule.
With the limit taken out, the thief finds the bug within its 16 games with ambushes.

## Attempts to break the fix

With the limit undone, and again with the wait of a last slice undone, the test of each fails.
The rest was only read: stops, stop-limits, entries and slices while the book reopens, against a far bid and a bid for one lot. Nothing was found beyond what is said above.
