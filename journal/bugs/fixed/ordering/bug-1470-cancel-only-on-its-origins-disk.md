# Bug 1470: a taker can pass a received cancel whose holders were all killed

**Status: fixed.** It broke P51 and P52. It is what the fix of [bug 1308](bug-1308-restart-of-all-loses-a-cancel.md) left, and was first listed as a limit. The review of the promises judged it a bug.

**How it showed.** Two of four real validators were killed, a third took cancels for half a second, and then it and the fourth were killed. All came back but the one that took the cancels. Takers that were sent 6 s later passed all 17 that had been called received.

**The cause.** A receipt waited for the sync of its own validator. The other holders counted once they had the batch in memory, and saved it only at an orderly stop or after 1.5 s of a halt.

**The fix.** A validator saves the other lanes' cancels every 50 ms, so stops and halts need no rules of their own. An advert ends with the first batch of its recipient's lane that the sender has not saved, and the origin counts the sender only up to there.
To lower the advert's head would have needed no new field. But the origin also picks relays by that head, and a slow disk would have cost it those.

**Cost.**

- Up to 20 more syncs a second. To save 3,000 cancels, each in its own envelope, took 7 ms at the median and 20 ms at most in 40 tries on a busy host. It took 6 ms of a core, and wrote 353 kB. At 60,000 cancels a second that comes to an eighth of a core and 7 MB a second. A network at that load was measured only [with the other fixes](../../../runs/measurements/cost-of-the-fixes.md).
- A cancel that reaches a holder just before an advert waits for the next. By arithmetic a receipt comes about 30 ms later on average.
- A holder saves at most twice a lane's quota. The cancels of a burst beyond that, and those behind them, are called received only once they commit or the burst has.
- The advert grows at its end, which the last release ignores. A peer of that release still counts for what it has in memory.

**Tests.** The real case passed six rounds, with 87 cancels received and none passed. In a second one, with links cut and all four killed, takers passed 36 of 36 before the fix and none of 36 after it. `TestAPeerCountsAsAHolderOnlyOnceItHasSavedTheCancel` fails if the origin goes by the head alone. `TestAHolderCarriesACancelWhoseOriginStaysDown` was the expected failure.
