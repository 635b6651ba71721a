# Bug 3949: hangs that nobody had traced, and no watchdog for an observer

**Status: open.** It was among the known issues of 76b2f28f, and had four parts. Two are fixed.

**Fixed: one stored file whose reads hang.** It was repeated on four real validators, with a pipe in the place of one file in each peer's store. A wiped validator voted only after 114 s.
Each read of that file hung and kept one of the store's 16 places. Retries soon had them all, so the peers' stores gave nothing, not even their IDs, and no more blocks moved there.
A read that is overdue now gives its place up, and that file is refused at once until the read returns. Up to 256 such reads may be outstanding. The validator then voted after 33 s, and the stores stayed in use.
In both runs the chain went on within a second when a peer was stopped. `TestOneFileWhoseReadsHangLeavesTheOthersReadable` was seen to fail without the fix.

**Fixed: a validator's book that hangs.** The watchdog is starved if a book stands still for five minutes, while the ledger goes on and a quorum of other books is current. Without that quorum the book may be waiting for batches, which no restart would bring.
`TestABookIsStuckOnlyIfItStandsStillBesideCurrentOnes` was seen to fail without it.

**Open: an observer that hangs.** Its report gives its own height as the highest that is proved, so it never seems to be behind. An alert tells of it, but nothing restarts it.
The upstreams' heights could stand in. But the report does not show an observer's fetch of a ledger, so a long one would be killed again and again. Both must be added together. That was not built.

**Not traced:** a validator that once stayed unready for 90 s after a halt of 6 s. Its logs were lost, and no new attempt was made to repeat it.

**Test.** `TestTheWatchdogStarvesAnObserverThatHasHung` is expected to fail.
