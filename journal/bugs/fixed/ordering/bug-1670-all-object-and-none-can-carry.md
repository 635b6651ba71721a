# Bug 1670: after a restart of all, every validator objected to the only cut that there was

**Status: fixed.** It broke P40, and came with the fix of [bug 1491](bug-1491-origins-restart-releases-holders.md). The third test of the fixes to cancels found it.

**How it showed.** `halt_gap_us` was 0, the connections for orders were split for 0.4 s, and all four validators were killed and started. Nothing traded for 21 s in 3 of 7 tries, and for 43 s if two were then restarted in turn.

**The cause.** Every lane had batches left from its earlier incarnation, which a proposer reads first, and a cut reads one incarnation of a lane. The saved cancels were only in the new ones. So all objected, and no lane was free to carry them.

**The fix.** A proposer that has objected for 2 s, and whose own lane waits, reads each lane's latest incarnation. Any cut was always allowed to, so no holder gives up an objection.

**Set aside.** To excuse a cut whose batches are all stamped before the cancel. A liar can date its own as it likes, which would bring back [bug 1490](bug-1490-saved-cancels-with-no-halt-gap.md).
The times of arrival of [bug 1671](bug-1671-restart-objects-to-an-early-cut.md) are not enough here, since half of the validators never had the other half's last batches.

**Cost.** The orders in the batches that are passed over are dropped. Their cancels are carried again.

**Tests.** In 28 such restarts of real validators on a busy host, trading was back within 5.1 s in 26, and after 8.9 and 12.7 s in the others, which were not examined. Before the fix of bug 1491 it took 1.6 s. No taker passed a received cancel.
`TestACutPassesOverEarlierRunsIfNoLaneCanCarryACancel` fails without the fix.
