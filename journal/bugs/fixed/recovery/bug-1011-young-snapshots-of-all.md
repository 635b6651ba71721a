# Bug 1011: a rollback of every validator to young snapshots reverts fills

**Status: fixed.** It is what the fix of [bug 904](bug-904-rollback-of-all.md) left, and was found by reasoning about that fix.

**Cause.** Validators that had all rebooted went on by themselves if they were back within half a decree's notice, since no seat can have changed by then. But blocks can have been committed after a snapshot of that age.
Only an observer that reached one of them in their first 3 s stopped them.

**Fix.** That exception is gone, and no clock is read ([the decision](../../../decisions/consensus/who-sits.md)). Snapshots that include the machines' memory are another matter, which that file also covers.

**What it costs.** Every reboot of a quorum takes go-aheads, however brief it was.

**Tests.** `TestARollbackOfAllToAYoungSnapshotWaitsForAGoAhead` and `TestARebootOfAllNeedsAGoAheadHoweverBriefItIs`.
