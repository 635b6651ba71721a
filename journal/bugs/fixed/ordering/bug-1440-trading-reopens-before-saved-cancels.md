# Bug 1440: trading reopened before the saved cancels of an absent validator had been carried

**Status: fixed.** It broke P52.

The test of the core found it. In a halt, makers cancelled 10,000 quotes at one validator. All four were stopped in order, and the other three started again. Takers filled quotes whose cancels had been called received, and were on a running validator's disk.

**Cause.** Another lane's saved cancels wait for the first new block, and then enter the queue a batch at a time. Reports looked only at the queue, so they told of no backlog, and the cancel-only blocks ended.

**Fix.** In a halt and while blocks are cancel-only, saved cancels that have yet to enter the lane count as a backlog. P52's bound of 10 s for a lone backlog applies.

It also showed with 20 cancels under a `halt_gap_us` of 0, where the first block trades. There they no longer wait for it. Such a network has turned P52 off, so a block can still come before their holder is back. That is [bug 1490](bug-1490-saved-cancels-with-no-halt-gap.md).

**Cost.** After a restart of all, blocks stay cancel-only until those cancels are through.

**Tests.** `TestReportsKeepTradingClosedUntilSavedCancelsAreInTheLane` and `TestSavedCancelsDoNotWaitForABlockThatWouldTrade`.
