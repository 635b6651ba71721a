# Bug 272: a full disk deadlocked a validator, or left it unable to prune

**Status: fixed.**

## How it showed

If history met a full disk first, the validator went on saying that it was ready, and refused or hung on queries: 8 of 8 runs.
Otherwise it died with a stack trace. No start then got past opening the archive, and `status` had given no warning.

## Cause

Pebble panics at the next write after its log has failed, sometimes with a lock held. The index took that for a bug of its own, and closed the store, which waited for the lock.
And a database must write before it can delete.

## Options

| Option | Verdict |
|---|---|
| Recover from the panic, and never close the store | Other writers still wait for the lock, and a panic in Pebble's own goroutines cannot be recovered |
| Hide the failure from Pebble, and drop its writes | It would read half-written tables back as damage |
| **Never return from the failed call, and give the error to whoever waits** | Chosen, in `store/kv`. The files are as after a kill, which is already tested. It costs a goroutine for each commit |
| Only stop early | Does not help if another program fills the disk at once |
| Always keep a reserve | 15 GB for a test of 60 validators |
| **Keep a reserve once under 4 GiB is free** | Chosen, in `node/room` |

systemd restarts a node that has stopped, and it would then fill the reserve's room too. So a start needs room for a new reserve, and prunes first if there is none.
One compaction of a whole store needs as much room as the store, so pruning compacts a few tables at a time.

## Tests

`TestAFullDiskAtAnyMomentIsAnErrorAndLosesNothing` refuses each of a database's calls in turn. `TestAFullDiskStopsTheIndex` is the first case above, and
`TestAFullDiskIsWarnedOfStopsTheNodeAndIsPruned` the second.

## Attempts to break the fix

A reviewer who did not write it ran four validators under about 2,000 orders a second, with all of one's `data/` on a tmpfs of 192 MiB. Another program filled that at a random moment, eight times.
The write-ahead log met it first six times, the reserve once, and the watcher once. Each time the validator stopped with `disk_full`, no stack trace and no damage, and was ready again once there was room.

The tests fail if Pebble is shown the error, and if a start does not prune. Not run: an observer, a full disk under the record of signatures, and pruning on a real disk.
