# Bug 1860: volumes moved to a bare mount point

**Status: fixed.** Found by following a lead: a node refused blocks whose files were back and sound.

**How it showed.** A validator's `store.location` was a mount point, and the mount was missing for 25 s. The node uploaded to the folder beneath, read the files back, and deleted its own.
With the mount back it refused 128 of about 192 blocks, in 3 runs of 3. If the folder beneath is a container's, that copy is gone for good.

**Cause.** An upload checked only that the folder existed. The mark was consulted only before a go-ahead, and was the same in every store.

**The fix.** A node leaves a random ID in the first store that it is given, keeps it in `data/store-id`, and reads it before and after each upload. Only `halyard adopt-store` gives it another store.
A data folder of an earlier release has no ID. It adopts its store once that gives every file that has moved, or the mark if none has.

The ID also replaces a guess. A file counted as lost if the store gave one of two other files, so a store that had lost its only file, or all of them, passed for being down. Now it is lost if the store gives its ID.

| Option | Why not |
|---|---|
| One ID for the store, under a fixed name | Nodes may share a store. Two that find none would both write one, and a bucket may forbid writing a name twice. So each node leaves a file that is named by its own ID |
| The ID within `blocks/mark` | The same, and the mark of an earlier release would have to be written again |
| Keep the ID when another store is adopted | The old store would be accepted too when it came back, and files would be split between the two with no warning |
| Have the operator adopt the first store too | It breaks every script that only sets `location` |

A trial with real processes found that a running node took up to a minute to see that command, and then a day to look for what the new store lacked, saying `Whole past: yes` meanwhile.
It now reads its ID every second, and checks every file once the ID is missing or has changed (`TestWhatAnAdoptedStoreLacksIsFetchedAgainBeforeTheNodeIsReady`).

**What is left.** A new or emptied `data/` adopts whatever is at the location, so the store must be mounted then. If it was not, the node warns as soon as the mount hides its ID, and moves nothing more.

**The cost.** Two small reads for each upload, and one a minute.

**Tests.** `TestVolumesStayOffABareMountPointAndMoveOnceTheStoreIsBack`, `TestAStoreThatIsReplacedIsUsedOnceItIsAdopted`, `TestNothingIsSavedToAnotherStore` and `TestAFileDoesNotCountIfTheMountGoesWhileItIsSaved`.
