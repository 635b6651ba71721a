# Bug 3016: an observer that lost its disk never caught up, if a decree had seated its upstream

**Status: fixed.** Found by the test of upgrades.

**How it showed.** The observer stayed at block 0 until its config was edited.

**Cause.** The handshake accepted only the keys of known seats, so the observer could not ask for the proof of the new one.

**The fix.** A node with an unknown key is asked for the seats on a connection that is used for nothing else. The answer proves itself from the genesis, and the usual handshake then passes.

**Cost.** One handshake a second while an upstream shows an unknown key.

**Tests.** `TestAnObserverWithAnEmptyDiskLearnsThatItsUpstreamWasSeated`, seen to fail without the fix. The script that found it now passes, and so does its control.
