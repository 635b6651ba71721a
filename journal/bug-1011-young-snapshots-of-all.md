# Bug 1011: a rollback of every validator to young snapshots reverts fills

**Status: open.** It is what the fix of [bug 904](bug-904-rollback-of-all.md) left, and was found by reasoning about that fix.

**Cause.** Validators that have all rebooted go on by themselves if they are back within half a decree's notice, since no seat can have changed by then. But blocks can have been committed after a snapshot of that age.
Only an observer that reaches one of them in their first 3 s stops them. Snapshots that include the machines' memory are not detected at any age.

**The fix to try** is to ask for a go-ahead after every reboot of all, which [the decision](who-sits.md) set aside for what it costs after a plain power cut. Nothing on a machine can detect a snapshot of its memory.

**The expected failure** is `TestARollbackOfAllToAYoungSnapshotWaitsForAGoAhead`.
