# Bug 1492: a holder that has restarted votes for takers past a cancel on its disk

**Status: open.** It breaks P51. The second test of the fixes to cancels found it, on four real validators.

**How it showed.** For under half a second the orders of two validators did not reach the others. One called cancels received, both were stopped in order, and only the other started again.
The next block filled 1 to 3 quotes for takers sent 1.5 to 2 s after the receipt, in 3 runs of 3. If the holder kept running, none filled.

**The cause,** from reading. `carryRecalled` keeps other lanes' cancels until a first block, and counts on that being cancel-only. But the two that kept running can witness an ordinary one, and `Service.save` gives the holder's word for it.

**A fix to try.** It has not been built, for lack of time. The holder could carry them at once, and withhold its word from an ordinary block until they are read. That may close [bug 1490](bug-1490-saved-cancels-with-no-halt-gap.md) too.

**The test.** `TestAHolderObjectsThoughItHasRestarted` is the expected failure. It shows the holder's verdict, and not the fill.
