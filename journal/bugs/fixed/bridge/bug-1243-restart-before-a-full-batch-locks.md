# Bug 1243: a restart shortly before a large batch is due locks the bridge

**Status: fixed.** Found by the test of the bridge's fixes.

A program whose validator was 150 ms away restarted 20 s before 100 honest withdrawals were due. It proved 90 of them, and locked.

**Cause.** `proveUnpaid` proved one receipt for each round trip, and the guard gives all of them half of the time that is left.

**Fix.** Queued withdrawals are proved as unbatched ones are, up to 16 at once, by the shared `proveInOrder`. A hundred take ten round trips.

The guard's rule is unchanged: a program that cannot get its proofs in half of the time that is left locks. For this batch and distance that is, by calculation, a start in the last three seconds,
where it was thirty. More time while proofs keep coming was rejected, as a least time was in bug 1141: a forged payment behind honest ones would fall due.

**Cost.** Up to 16 requests at once to a validator or a peer.

**Test.** `TestAHundredQueuedWithdrawalsAreProvedInTenRoundTrips` in internal/bridge.
