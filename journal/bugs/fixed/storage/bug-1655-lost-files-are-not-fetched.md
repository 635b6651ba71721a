# Bug 1655: a node does not fetch again what its cold store has lost

**Status: fixed.** Found by the fourth test of the operator's tools.

**How it shows.** A validator whose store has lost files warns of it and says `Whole past: no`. But `--wait ready` exits with 0 though a peer has those blocks, and it never asks for them. Its operator must move `data/` away.

**Cause.** The backfill fetches what has no key in the archive, and a lost value keeps its reference.

**A first fix was built, and taken back** ([the patch](../../open/refetch-lost-files.patch)). It asked every peer for the heights whose references point into a lost file, and replaced each reference by a checked value in one durable write.
Three real validators that had lost six files each then fetched their blocks again. The file still counted as lost, and lost files of the history were not rebuilt.

The test of the last fixes broke it, in 2 runs of 2. A store whose `location` is the mount point was unmounted while the node ran. New files moved to the bare folder, so the old ones counted as lost, and their fresh copies went there too.
The mount then hid those, and nothing referred to the sound files any more. With its peers down, the node refused blocks 1 to 60. That is worse than a loss of which the node warns, and there was no time to test a cure.

**The fix.** Nothing moves to a store that lacks [its ID](bug-1860-volumes-move-to-a-bare-mount-point.md), and nothing counts as lost there. What the true store has lost is fetched through the rescue's own steps (`backfill/refetch.go`).
The new value takes the reference's place, and the old reference is kept beside it and tried whenever the store does not give the new one (`archive/refill.go`). Once nothing refers to a lost file it no longer counts.
`--wait ready` waits until every peer has been asked. The node's vote does not, since it has all that is recent.

To make a gap of the file's span was set aside: a gap is durable, and would outlast the return of the last copy.

**What is left.** Lost files of the history are not rebuilt by a running node. It warns, and `halyard reindex` rebuilds them. A trial showed that they still counted as lost after that, so a rebuild now marks the volumes to which no stub refers.

**Tests.** `TestANodeFetchesAgainWhatItsStoreHasLost`, `TestTheOldFileServesIfTheStoreLosesTheNewOne` and the others in `backfill/refetch_test.go`.
