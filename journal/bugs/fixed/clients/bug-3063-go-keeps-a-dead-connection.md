# Bug 3063: the Go client was blind for 25 s after an outage of 1 s

**Status: fixed.** The test of the native clients found it on real processes.

**How it showed.** A router forgot its connections. `halyard watch index` printed nothing for 25 s, though new connections worked at once.

**Cause.** Over HTTP/2, giving a call up ends only its stream. Each retry went on the same dead connection, until a ping after 10 s had waited 15 s more.

**Fix.** When a call or a stream fails or is given up, and its connection has brought no byte for a second, the next call dials anew. The old connection stays for the calls that it has. This is in `Conn`, so it also serves programs that use no `Client`.

**What else was weighed.** Short timeouts on pings, as `internal/base/outside` has, would close a slow link's connection under a large block, since the ping's answer queues behind it.

**Cost.** One more handshake after a call that is given up on a quiet connection.

**Test.** `TestAConnectionThatHasLeftACallUnansweredIsNotUsedAgain`, which failed before the fix. The tester's case passes, with its control.
