# Bug 3034: a busy validator took up to 130 s to save its book

**Status: fixed.** Found by the runs on separate machines.

**How it showed.** On hosts that had lost a core or two, one checkpoint took 40 to 130 s. One such validator then replayed 285 blocks for 50 s.

**Cause.** The pacer rested three times as long as it had worked, and took for work both the disk's own waits and rests, and the time that it had waited for a core. A checkpoint also gave way until the one on disk was 2.25 periods old.

**The fix.** Time in a bulk file's writes earns no rest, and no step counts for over 5 ms. That holds for snapshots too. A checkpoint stops giving way once the one on disk is 1.25 periods old.

**Cost.** A slow checkpoint competes with matching a period sooner. Neither that nor the gain was measured on a real host, so [bug 3944](../../open/bug-3944-a-restart-at-the-peak-is-slow.md) stays open. The store's compactions still rest twice.

**Tests.** `TestWaitingForTheDiskOrForACoreEarnsNoRest` and `TestACheckpointStopsGivingWayBeforeTheOneOnDiskIsMuchOverAPeriodOld`, both seen to fail without the fix.
