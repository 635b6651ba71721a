# Bug 940: a TWAP's slices wait while other orders trade

**Status: open.** The reading of the project's own record found it, where it stood as a limit.

**How it shows, and why.** After a gap of over 1.5 s, no slice trades until a third of the power has reports from the last second. That was the fix of [bug 633](bug-633-slices-passed-cancels.md). While such gaps recur and the reports stay old, slices never trade.

**A fix to try.** None has been built. Let a slice trade once the reports are newer than the time at which it fell due, and only for the size that was due by then.
That lets it pass the cancels that came between that time and its block, as a taker may. But bug 633's storms date a slice by its block, and call just that a breach of P51. So the promise must first say when a slice arrives.

**The expected failure.** `TestSlicesTradeWheneverOtherOrdersDo`: in 20 s, five takers trade and no slice.
