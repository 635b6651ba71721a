# Bug 4360: in an overload the book freed no order's memory

**Status: fixed.** It was found in the heap profiles of `five-times-the-peak.toml` on 16 machines, during the work on speed.

## How it showed

Validators held 9 to 12 GiB, of which Go's heap was about 6. The rest grew for as long as the overload lasted, and was never given back.
The list of orders that were waiting to be freed took 132 MB by itself, which is about 7 million of them. The match spent a tenth of its time in the page faults of that growth.

## Cause

A checkpoint reads the book's own storage. So while any was being written, every order that ended was held, and none that was held was freed.
In an overload a checkpoint takes 10 to 27 s and the next begins at once. One validator had a checkpoint open for 55 s of the 60.

## Fix

An order is held only if it had arrived when a checkpoint was taken, and only until the checkpoints from before its end are released (`book/held.go`).
So the memory that is held is bounded by the orders in the open checkpoints, whatever the load.

## Test

`TestMemoryStaysLevelWhileCheckpointsFollowEachOtherWithoutABreak` fails without the fix: 255 open orders take 49,333 records.
