# Bug 1618: a polled price source that gave only old times kept its connection

**Status: fixed.** A lead from the fixes to the bridge, found by reading and then shown by a test. No old price counted, but another connection might have reached a working server, as for the streams of bug 1239.

**Cause.** A poll that had any quote succeeded, so its connection was used again.

**Fix.** After 10 s with no fresh quote, the next poll closes its connection.

**Cost.** A validator whose clock is over 10 s wrong dials each polled source every 10 s.

**Test.** `TestAPolledSourceThatGivesOnlyOldTimesIsDialledAgain`, over HTTP/1.
