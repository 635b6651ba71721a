# Bug 940: a TWAP's slices wait while other orders trade

**Status: fixed.** [The last section](#closed) says how. The rest is as it stood while the bug was open.

The reading of the project's own record found it, where it stood as a limit.

**How it shows, and why.** After a gap of over 1.5 s, no slice trades until a third of the power has reports from the last second. That was the fix of [bug 633](../ordering/bug-633-slices-passed-cancels.md). While such gaps recur and the reports stay old, slices never trade.

**A fix that was built, and held back** ([the patch](../../open/slices-by-their-reports.patch), against 944255f9). From protocol 3, such a block runs the TWAPs' clock at the time that a third of the power's reports have reached.
With reports 1.5 s old, slices then traded the exact totals in each of ten blocks. The core's tests, both models and 60 seeds of the simulator passed. No storm was run.

But a late slice can then fill a quote whose cancel came after the slice fell due, so the storm had to date such a slice by its due time. Bug 633 turned that down, since the maker loses all the same.
The fix would trade a wait for a stale fill, and the wait is the lesser harm.

| Also set aside | Why |
|---|---|
| Take all due slices in any block in which a taker trades | One old envelope would let a slice pass the cancels of a stall, which is bug 633 |
| Allow older reports | Every fixed age has slower blocks that fail it, and lets a slice pass older cancels |

**The expected failure.** `TestSlicesTradeWheneverOtherOrdersDo`: in 20 s, five takers trade and no slice.

## Closed

From protocol 4 slices have no wait of their own, since [floors](../../../decisions/consensus/voting-by-floors.md) keep them from passing a received cancel.

`TestSlicesTradeWheneverOtherOrdersDo` passes. The adversary's `-extra=oldreports` shows it on whole validators: with `-protocol=3`, 15 blocks have fills and none has a slice.
