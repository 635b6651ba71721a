# Bug 1050: an envelope whose placements were shed is called replayed when it comes again

**Status: fixed.**

**How it showed.** We found it while fixing [bug 837](../ordering/bug-837-received-while-cut-off.md). In `TestAClientsCancelsGetThrough` the client's session ended in a halt before a replacement's receipt, which now takes longer.
The client sent it again, and was told `replayed`, which means that all of it was received. Only its cancel had been.

**The cause.** The gate leaves out the placements while the validator is not current, or the account is past its rate. Admission had that much already, and called it a replay.

**The fix.** It says `placements_shed` again, unless the whole envelope is carried or committed. That costs nothing.

**Tests.** `TestAnEnvelopeIsNoReplayWhileOnlyItsCancelsAreCarried`, and the test above, unchanged.
