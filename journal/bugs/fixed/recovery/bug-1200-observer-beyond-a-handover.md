# Bug 1200: an observer beyond a handover did not stop founders that had gone back

**Status: fixed.**

The test of the fixes to signing saw it by reading. A founder lost its disk after a decree had added a validator. Its observer had the later blocks, and the founder still asked for a go-ahead from block 0.

**Cause.** The observer's commit was signed by validators that the founder did not know, so it could not be checked. A shown commit was also forgotten whenever a change of seats replaced the engine.

**Fix.** If a commit is not taken, the observer sends it again with its proof of the seats. The validator uses the proof only to check that commit, and each engine hands what it was shown to the next.
To learn the proof would have been simpler, but its blocks could then never be given up ([bug 1131](bug-1131-given-up-seats-come-back.md)). The proof must extend the validator's own, so retired keys gain nothing.

**What it costs.** A validator that is not current reads up to four strangers' proofs at once, and checks one at a time.

**Test.** `TestAnObserverBeyondAHandoverStopsAFounderThatHasForgottenIt`.
