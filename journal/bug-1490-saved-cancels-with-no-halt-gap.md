# Bug 1490: with a `halt_gap_us` of 0, a taker can pass a saved cancel after a restart

**Status: open.** It breaks P51.

**How it showed.** The third check of the record found it. Four real validators were stopped in order, and all started again but the one that had taken the cancels. The first block's takers passed 12 of 15 that had been called received. With the default gap none did.

**What narrowed it.** Since [bug 1440](bug-1440-trading-reopens-before-saved-cancels.md), a holder on such a network carries its saved cancels as soon as it starts. The same case then passed six rounds, with 124 cancels received and none passed. But that is a race which the cancels win, and no rule.

**The cause.** With no gap that counts as a halt, the first block after a restart trades. A saved cancel comes back in a new batch of its holder's lane, and is as old to a witness as that batch. So for a second nobody insists on it, not even the holder.
A proposer that lies, or that has yet to get the batch, can leave it out.

**Fixes to try.** Neither has been built, for lack of time.

- The holder could date that batch from before its start, and give no word for a cut that lacks it. That covers only one quota, and it may have saved those of every lane.
- Blocks could be cancel-only after a restart of all, whatever the gap. That is a change to the protocol.

**The test.** `TestARestartedHolderInsistsOnASavedCancel` is the expected failure. It shows the holder's verdict, and not the fill.
