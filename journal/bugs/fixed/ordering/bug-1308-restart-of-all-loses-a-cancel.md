# Bug 1308: a restart of all validators kept a quote and lost its received cancel

**Status: fixed.** It broke P51 and P52.

The check of the record found it. In a halt a cancel was called received. The validators that still ran were stopped in good order, and all were started. The quote came back with the saved book, and filled.
It also happened with no halt before, when three of four were killed 0.1 s after a receipt.

**Cause.** A cancel was assured once f+1 validators held it in memory. Only the batches of a cut reached a disk.

**Fix.** A validator appends the cancels of each of its own batches to `data/book/cancels`, and they are assured only once that is synced. It saves those of other lanes in a halt and at a stop.
After a start its lane carries again whatever no cut is known to have read. The replacement of a guard is saved and carried whole.

| Option | Why not, by reasoning |
|---|---|
| Save only at a stop or in a halt | The book survives a power cut, which gives no warning |
| Put the saved batches back in their lanes | A proposer that lacks them moves the lane to its next incarnation, and they are lost after all. They would also bring back stale placements |
| Have every holder sync before it advertises | Every validator would write all the network's cancels a second time |

**The bound.** If all the holders are killed before the other lanes' cancels are saved, only the origin has the cancel. Should the rest reopen trading without it, a taker can pass the cancel until it is back.
That takes over f faults at once, and then one more. It is now [bug 1470](bug-1470-cancel-only-on-its-origins-disk.md). A replacement of a guard, or the setting of a switch, does nothing once it is older than the nonce window, after a restart as in any long halt.

**Cost.** One more sync for each batch with a cancel, at most about 40 a second, beside the round trip that a receipt waits for anyway. With a stalled disk, receipts wait for blocks.
After a start, a lane may carry some cancels that have committed. None of this was measured at the peak. The last release ignores the file.

**Tests.** `TestAReceivedCancelOutlivesPowerCutsOfAll`, `TestAnotherLanesCancelIsSavedInAHaltOrAtAStopAndCarriedUnlessItCommits`, and those of `internal/store/cancellog`.
