# Bug 1110: a reset under protocol 2 splits the root when protocol 3 begins

**Status: fixed.** Found by the test of protocol 3 and of Hyperliquid's feeds. The fix of bug 831 caused it, and no release had it.

**How it showed.** The book was reset under protocol 2, and two of four validators later restarted. From the first block of protocol 3 nothing traded. If only one had restarted, it exited.

**The cause.** `State.Reset` noted its time under every protocol, but the records have that field only from protocol 3 on. A restart lost it, and protocol 3 then put it in the root.

**The fix.** The time is noted only under protocol 3. The head's other fields that some records lack, `farTarget` and `roll`, were already set only under a protocol that records them. It costs nothing.

**The test.** `TestATwinThatRestartsAtEveryHeightHasTheSameRoots` loads a twin from its saved ledger and book before every block. It tries all 64 placings of resets in the six blocks around the change of protocol.
