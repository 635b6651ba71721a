# Bug 1470: a taker can pass a received cancel whose holders were all killed

**Status: open.** It breaks P51. It is what the fix of [bug 1308](bug-1308-restart-of-all-loses-a-cancel.md) left, and was first listed as a limit. The review of the promises judged it a bug. It has not been run on real processes since that fix.

**How it shows.** A cancel is called received. Before a block takes it, every validator that holds it is killed or loses power. All come back but the one that took it. The quote comes back with the saved book, and can fill until that validator returns.

**The cause.** A receipt waits for the sync of its own validator. The other holders count once they have the batch in memory, and save it only at an orderly stop or after 1.5 s of a halt.

**Why it is no limit.** It takes over f faults at once. But they are crashes, P51 bounds only the liars, and a kill may never cost a right answer. Nothing shows that it cannot be fixed.

**Fixes to try.** None has been tried, for lack of time. Each holder could sync a batch's cancels before it counts as holding them; bug 1308 set that aside for its writes, which nobody has measured. Two or three holders would cost less, and would cover as many that stay down.

**The test.** `TestAHolderCarriesACancelWhoseOriginStaysDown` is the expected failure. It shows one holder that loses the cancel, and not the fill. In its control the holder stops in good order.

**A fix is built, and is not yet in** ([the patch](results/holders-save-first.patch)). Holders sync other lanes' cancels every 50 ms, and count only after that. On real processes, takers passed 17 of 17 received cancels without it, and 0 of 87 with it.
It costs each validator up to 20 more syncs a second. It has not been run on 60 validators, in the storm or through an upgrade, and three of the node's tests of cancels gave no result within 60 s.
