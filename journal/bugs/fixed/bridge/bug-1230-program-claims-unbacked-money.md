# Bug 1230: a program that starts late pays a thief before it locks

**Status: fixed.** Found by reading, in the test of the bridge's fixes.

A thief with the attestation keys credited himself $300 and withdrew it. A program that started once that was due saw the shortfall, and claimed the payment all the same.

**Cause.** The guard asked for both a proof and backing, and `mayClaim` only for a proof. The guard gives a due payment five minutes.

**Fix.** A program claims a payment only if it has found the contract covered since that was queued. To claim unless it is known to be short would lose the race with the first reading.
The guard had a like gap: it needs four short readings, so a thief who silenced the validators after the first was safe. A failed reading after a short one now counts as short.

**What is left.** Anyone may claim a payment that is due, so only a program that runs within the dispute period stops a thief. One that gets a proof but never one reading of the total does not lock.
To lock then would bring back [bug 918](bug-918-locks-without-cause.md), since peers pass on proofs and not totals.

**Cost.** After a start, claims wait for two readings. A program that reaches only its peers claims nothing new.

**Tests.** `TestAProgramThatStartsLateClaimsNothingThatIsUnbacked` in lab/crossing, and `TestSilenceAfterAShortReadingDoesNotClearIt`.
