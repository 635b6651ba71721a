# Bug 4263: with a very long `staleAfterMs`, the TypeScript client failed its first order

**Status: fixed.** The second test of admission found it on real processes. No release had it.

**Cause.** The fix of bug 3050 gave that time to a timer, which takes anything from 2^31 ms for 1 ms.

**Fix.** A call waits no longer than the nonce window.

**Test.** "an order that never goes stale can wait for the newest block", which failed before the fix. The tester's case passes, with its control.
