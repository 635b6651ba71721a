# Bug 937: many restarts in one halt stop fills for 15 to 20 s

**Status: open.** The reading of the project's own record found it, where it stood as a limit.

**How it shows, and why.** A block reads one incarnation of a lane, and after a halt trading waits for the lanes to drain. It is what [bug 700](../fixed/ordering/bug-700-many-restarts-drain-slowly.md) left. The time is an estimate: no seed of the storm shows it.

**An attempt that failed.** A cut may already pass over incarnations, so we had a lane go straight to its newest. That drops the cancels that the others carry, and `TestRestartedLaneIsDrainedAndThenLeft` fails.
To pass over only those with no envelopes would satisfy the expected failure, whose batches are empty. But traders send their cancels again after each restart, so under load it would gain little. It was not built.

**A fix left to try.** Let a block read several incarnations of a lane. A cut names one tip of each, and an incarnation has no hash of the one before, so that changes the encoding of cuts, which clients read.

**The expected failure.** `TestALaneDrainsAtOnceHoweverOftenItRestarted`: 20 restarts take 20 blocks.
