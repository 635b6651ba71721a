# Bug 907: a receipt of protocol 1 can become impossible to prove

**Status: open.** It was stated as a limit when retired keys were first distrusted. It takes a network of the first release, pruning by every node, and then a change of seats.

**The cause.** Headers of protocol 1 name only their parents. So a receipt whose signers have retired needs every header up to the upgrade, and one that all have pruned is gone.

**What was done.** Nothing yet. The sitting validators could certify those receipts afresh, by a decree that names one root of them all. That needs a change of protocol, and a new kind of proof in both clients and the bridge.

**The tests.** The expected failure `TestAReceiptOfProtocol1CanBeProvedThoughAHeaderIsGone`.
