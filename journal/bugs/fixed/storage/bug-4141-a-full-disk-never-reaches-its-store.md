# Bug 4141: a disk that filled while its store was down stayed full when that was back

**Status: fixed.** Found by the test of the operator's tools.

**How it showed.** Every start was refused, and the error named a setting that is refused beside a store.

**Cause.** A start on a full disk only pruned. Volumes moved only in a running node.

**The fix.** Such a start also moves the volumes that are due, until there is room. With a store, the error names that and `store.local_blocks`.

**Cost.** A store that hangs delays the refusal by its deadline.

**Tests.** `TestADiskThatFilledWhileItsStoreWasDownIsEmptiedIntoItAtAStart`, seen to fail without the fix. The script that found it now passes, and so does its control.
