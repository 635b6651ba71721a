# Bug 1655: a node whose cold store has lost files does not become whole by itself

**Status: open.** The part that could lose data is fixed. Found by the fourth test of the operator's tools.

**How it showed.** A validator whose store had lost files warned of it and said `Whole past: no`. But `--wait ready` exited with 0 though a peer had those blocks, and it never asked for them.

**Cause.** The backfill fetched what had no key in the archive, and a lost value keeps its reference.

**Fixed.** The archive lists the heights whose references point into a lost file. The backfill asks every peer for those (`refetch.go`), and again 30 s after a round that has left some. A block is checked as one of a gap is, and endings against the hash that the node's own disk keeps. The new value replaces the reference in one durable write, and nothing is deleted. A store that is down or not mounted has no lost files, so nothing happens for it. `--wait ready` lasts until the first round has ended.

**Cost.** While something is lost that a silent peer may have, `--wait ready` waits for that peer, as it does for a gap, and no new round begins. Votes do not wait. One bad value has all of its file fetched again.

**Still open.**

- The file still counts as lost. So the node warns, says `Whole past: no`, and counts for no other's `--wait spare`, until the file is back or `data/` is moved away.
- Lost files of the history are not rebuilt.
- Endings whose hash the disk does not have are not taken. Observers and copies are not asked.

**Not chosen.** These were judged by reading, and not built.

- To make a gap of the file's span. A gap is durable, and would outlast the return of a file that is the last copy.
- To forget a file once nothing refers to it. It also held the store's only copies of small values, which `halyard reclaim` needs, so those must be gathered again first. And a read that had just taken the old reference would find no volume, and stop the node as for damage.

**Tests.** Those of `refetch_test.go` in internal/catchup/backfill. `TestALostFileCountsNoMoreOnceAllOfItIsFetchedAgain` is expected to fail.
