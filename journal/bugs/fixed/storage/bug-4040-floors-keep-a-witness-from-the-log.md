# Bug 4040: the saving of floors could keep a witness from the log of batches

**Status: fixed.** The adversary's new scenario with slow disks found it.

**How it showed.** With syncs of 320 ms, a match and its saving took 12 to 15 s, which is about forty syncs.

**Cause.** While syncs are slow, floors are saved without a pause. Their writer let go of the log's mutex and took it again before the witness that waited for it could run.

Most of that is the simulation's doing, since its runtime never hands a mutex to a starving waiter. Go's own runtime does so after one lost try. By reading, a real witness therefore lost one sync at most.

**Fix.** The log's writers are served in the order in which they came.

**Cost.** None was measured. It is a channel in place of a mutex, once for each sync.

**Test.** The adversary's `onset`, whose two seeds with slow disks in the first six had no block for 30 s.
