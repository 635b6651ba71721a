# Bug 45: memory grows without bound while no cut commits

**Status: fixed.**

## How it showed

It was found by our review of the protocol.

One liar sent batches that the store refused. While only empty blocks committed, 80 MiB of them left 192 MiB in the heap.

## Cause

Admission noted every order of every sound batch, before the store had refused it, and forgets only as the time of cuts advances.

## Fix

Admission hears only of batches that the store has kept or parked. Since a liar can also have batches kept, dropped and kept again, it takes at most
524,288 keys from each lane between two cuts. Past that it takes cancels of recent orders for useful, as it does whenever it may have missed an order.

## Cost

In a long stall one liar can reach that bound, and so have cancels of orders that do not exist go first. Admission hears of a batch just after the
store and not just before, which was not timed.

## Tests

`TestALiarsOrdersDoNotFillMemoryWhileNoCutCommits` passes with its control: the heap grew by 0 MiB. `TestWhatIsHeardOfALaneIsBoundedWhileNoCutCommits` shows the bound.

## Attempts to break the fix

A validator whose clock was an hour ahead remembered an hour of every lane's orders, since it dated them by its clock and forgot them by the cuts'. They are now dated at most 35 s after their batch's stamp,
and `TestWhatIsHeardIsForgottenThoughTheClockIsAhead` failed before. The other tables of admission were read for growth, and each has a bound.
