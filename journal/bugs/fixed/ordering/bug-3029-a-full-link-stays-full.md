# Bug 3029: after a burst had filled the links between validators, they stayed full

**Status: fixed.** Found by the test of the limits.

**How it showed.** A steady load took 13 of 20 Mbit/s. After 5 s of three times as much, blocks came at under one a second until the load was stopped.

**Cause.** Batches that were only queued were pulled, and the copies kept the queues long. The measure of delay lagged by the delay itself, and fell as soon as one connection had drained. And a pull of a gap asked for the whole lane back to the last cut.

**The fix.** A validator that finds its link full leaves a batch to its origin's push while that origin's earlier batches are arriving, asks one claimant and not three, and chases no lane. A pull leaves out what has been pushed. See [the decision](../../../decisions/recovery/fetch-by-progress.md).

**Cost.** For 10 s after answers have taken a second, the defences against liars that slow answers turn off stay off, and a liar that trickles can put off the pull of a batch by 12 s. The first two seconds of a burst still pull much twice, so the links took 15 and 30 s to clear in two runs. The longest gaps between blocks were 9.1 and 4.2 s.

**Tests.** `TestABatchIsPulledOverAFullLinkOnlyIfItsPushIsNotComing` and `TestProbesThatAreStillOpenShowAFullLinkUnlessTheirPeersWereSilent`, both seen to fail without the fix. The script that found it now passes, and so does its control.
