# Bug 1441: the replacement of a guard was called received, and a halt left the old order to fill

**Status: fixed.** It broke P51 and P52.

The test of the core found it. Two of four validators were paused. A maker replaced a reduce-only order and a bracket's entry, and was told `received`. After 33 s, or after the new order's deadline, the chain went on, and both old orders filled.
It also showed with no fault, if a bracket and the replacement of its entry went in one request. The book then drops the replacement as unseen.

**Cause.** The book spares a guard whose replacement can no longer be placed, as it must. The receipt assumed that the block would come in time.

**Fix, cost and tests.** Those of [bug 1310](bug-1310-revocation-overtakes-a-cancel.md). A replacement in which either order is a guard, or whose old order is unknown, waits for its block. So does a request with `expiresAfter`.
`TestAReplacementOfAGuardIsAssuredOnlyByABlockThatHeedsIt` replaces the test of [bug 1305](bug-1305-replacement-of-a-guard-not-assured.md) that asked for the false receipt.
