# Bug 133: After a step of its clock, a validator misjudged whether a quorum was silent

**Status: fixed.**

## How it showed

The adversary's new scenario `halts` has over f validators crash or stall, several times in a row. In 24 seeds, 25 of 67 such halts were followed at once by an ordinary block, which breaks P52.
Validators had gone on taking orders all through them, and had reported that they were settled. The adversary's wall clock is set back by decades once its process has begun.

## Cause

The mesh keeps the time at which it last heard a peer on the monotonic clock, and dates it from the wall clock of the process's start. Gossip compared that date with the present wall clock.
So after a step back, a silence had to last that much longer to be noticed, for as long as the process ran. After a step forward of over 1.5 s, any wait of 1.5 s for a cut passed for a silent quorum, and closed the lane to orders.

At first this spoiled only the protection in short halts. Since the fix of [bug 113](../ordering/bug-113-slow-blocks-never-trade.md), it also let a second halt pass for a slow block.

## Fix

`quorumHeard` in `internal/orders/gossip` uses only the age of the reading, as every other user of it does. None of the 67 halts then passed for a slow block.

## Cost

None.

## Tests

`make test` runs three seeds of `make adversary ARGS=-extra=halts`. Two of them fail without the fix. No real machine's clock was stepped, and the step forward was only reasoned about.

## Attempts to break the fix

A test that was not kept gave `quorumHeard` a reading that was 3 s old and dated an hour early or late, and it gave an age of 3 s both times.
The other users of the mesh's `LastHeard` were read, and all take only its age. The fix was not undone, and nothing was found.
