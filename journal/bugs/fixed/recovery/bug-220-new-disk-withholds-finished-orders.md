# Bug 220: on a chain over three hours old, a new disk did not list old finished orders

**Status: fixed.**

## How it showed

A tester of the operator's tools let eight hours pass under load, by stepping every clock, and replaced a validator's disk. `--wait ready` ended, and 75 s later the validator listed 396 of 676 finished orders that had a fill.
It named the gap as `missed`, and a restart mended it. That breaks P96. By reading, it would have lasted about as long as the chain was old, and no history was pruned meanwhile.

## Cause

A new disk applies the chain's first blocks before it jumps. The clock by which history is pruned began at their time, and it [follows a leap only slowly](../consensus/bug-40-postdated-cut.md).
The index takes a block's finished orders without its unfilled ones only once that clock says that the unfilled ones are too old to keep. So it waited for outcomes that were never to be fetched.

## Fix

While the index is passing over blocks that it lacks, it prunes nothing and forgets that clock. The next block that it reads sets the clock, as after a restart (`history/stream.go`).

## Cost

The first block after a jump is trusted as far as the machine's own clock, as the first after a restart already was. If a quorum's clocks and this machine's are all far ahead just then, history is pruned early.
The wait that remains in other cases is [bug 221](bug-221-finished-orders-wait-for-pruning.md).

## Tests

`TestOrdersThatFilledComeBackAfterAJumpOverHours` in `internal/store/history` failed before. With the tester's script, the validator now lists all 731 such orders after 75 s, with no restart. After 10 s it listed 301, which by reading is bug 221's minute.

## Attempts to break the fix

A tester of fixes ran the first script again on real validators, and the new disk listed every finished order that had a fill after 75 s. The test fails with the fix undone.
Reading found nothing beyond the cost above. No other fault was tried.
