# Bug 1233: `order send --decree` takes an order for done after a lock

**Status: fixed.** Found by reading, in the test of the bridge's fixes.

A decree changed an attestation key, and its order kept the signers. A lock ended the order. The command sent the decree and exited with 0, with the contract still locked.

**Cause.** So that it can be run again, it takes a later era with the order's signers for the order's own.

**Fix.** It still sends the decree, which needs only the signers to match. It then compares the lock, the cap and the void with the order, and exits with 4 unless they are in force.
To refuse the decree was rejected: after a real order and then a lock, the two lists would stay out of step.

**Cost.** None.

**Test.** `TestAnOrderThatALockHasEndedIsNotTakenForDone`.
