# Bug 1492: a holder that has restarted votes for takers past a cancel on its disk

**Status: fixed.** It broke P51. The second test of the fixes to cancels found it, on four real validators.

**How it showed.** For under half a second the orders of two validators did not reach the others. One called cancels received, both were stopped in order, and only the other started again.
The next block filled 1 to 3 quotes for takers sent 1.5 to 2 s after the receipt, in 3 runs of 3. If the holder kept running, none filled.

**The cause.** `carryRecalled` kept other lanes' cancels until a first block, and counted on that being cancel-only. But the two that kept running can witness an ordinary one, and `Service.save` gave the holder's word for it.

**The fix** is the rule of [bug 1491](bug-1491-origins-restart-releases-holders.md), which has its bounds. The holder gives no word for an ordinary block that lacks what it has saved, and carries that as soon as it sees such a block.
It still waits otherwise, since nearly all of those cancels have committed while it was away.

**Cost.** A restart may cost a round, if the holder's word is needed.

**Tests.** On four real validators, takers passed 19 of 36 received cancels before the fix, and none of 36 after it. `TestAHolderObjectsThoughItHasRestarted` was the expected failure.
