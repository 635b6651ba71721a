# Bug 1221: on a full disk, lowering `history.keep` freed none of the history's volumes

**Status: fixed.** The test of the operator's tools found it, with a cold store that was down for over a day.

**The cause.** Only a running node deleted the volumes below the floor of pruning.

**The fix.** The pruning before a start deletes them too. That costs nothing.

**The test.** `TestPruningForRoomDeletesOldVolumes`.
