# Bug 1490: with a `halt_gap_us` of 0, a taker can pass a saved cancel after a restart

**Status: fixed.** It broke P51.

**How it showed.** The third check of the record found it. Four real validators were stopped in order, and all started again but the one that had taken the cancels. The first block's takers passed 12 of 15 that had been called received. With the default gap none did.

**What narrowed it.** Since [bug 1440](bug-1440-trading-reopens-before-saved-cancels.md), a holder on such a network carries its saved cancels as soon as it starts. The same case then passed six rounds, with 124 cancels received and none passed. But that was a race which the cancels won, and no rule.

**The cause.** With no gap that counts as a halt, the first block after a restart trades. A saved cancel comes back in a new batch of its holder's lane, and is as old to a witness as that batch. So for a second nobody insisted on it, not even the holder.
A proposer that lies, or that has yet to get the batch, could leave it out.

**The fix** is the rule of [bug 1491](bug-1491-origins-restart-releases-holders.md), which has its bounds. The holder neither witnesses nor gives its word for a block that trades without the cancels that it has saved, however new their batch is.
To make blocks cancel-only whatever the gap would have changed the protocol.

**Cost.** Such a network has no cancel-only block after a restart. So if no one block can take all the saved cancels, it commits only empty ones for the 20 s of the objection, and then trades. That is from reading, and was not run. It is part of [bug 1673](bug-1673-holders-give-up.md).

**Tests.** Four real validators were stopped, and three started while the only holder's orders did not reach the others for 7 s. Takers passed 36 of 36 received cancels before the fix, and none of 36 after it.
`TestARestartedHolderInsistsOnASavedCancel` was the expected failure. `TestAHolderDoesNotWitnessALevelCutThatPassesAnAssuredCancel` shows the witness's part.
