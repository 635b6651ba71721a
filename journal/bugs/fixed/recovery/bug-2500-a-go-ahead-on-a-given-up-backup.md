# Bug 2500: a go-ahead on a given-up backup reverted a later timeline, and said that nothing later existed

**Status: fixed.** Found by reading, and then shown on four real validators.

**How it showed.** A chain was rolled back from block 110 to 15, and confirmed a fill at 58. After a power cut its operators restored the backup with the highest block, 110, as the runbook's "compare heights" suggests.
`halyard restore` gave no warning. `halyard recover` said that no copy in `data/` showed a later block, though `data/earlier-*` held the fill. It took the go-aheads without `--give-up`. The fill was gone, and a given-up one was back. Clients were told `rolled_back`.

**Cause.** Both commands took the higher block for the later. The search knew that a higher block may be given up, but not that a lower one may be the chain.

**The fix.** A copy that is on a later timeline is a finding at any height, and a go-ahead must name it with `--give-up`. A restore prints the backup's last restart, and says when the disk shows that the backup's blocks were given up.

**What was left** of observers and cold stores is [bug 2660](bug-2660-lower-blocks-of-a-later-timeline.md).

**Test.** `TestAGoAheadOnAGivenUpBackupMustGiveTheLaterTimelineUp`, which was seen to fail without the fix.
