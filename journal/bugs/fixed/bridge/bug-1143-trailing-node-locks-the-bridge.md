# Bug 1143: an EVM node that is a minute behind locks the bridge

**Status: fixed.** Found by the test of the bridge's fixes.

A program whose node served a block of 70 s before found the contract short by a deposit made since, and locked. The fix of 1000 brought this; no release had it.

**Cause.** It asked whether the ledger was ahead of the node only if the block was over five minutes old.

**Fix.** It asks at every shortfall. If the ledger may be ahead, the reading waits for a block that is later than itself, and then counts, less the credited deposits that came in between.
Dropping such readings was rejected: a thief with the attestation keys could credit the next number, and blind the guard for good.

**Cost.** Such a thief delays each reading by a block, plus whatever the node trails or the program's clock is fast. That is at most five minutes, past which the program signs no batch, as before.
A short reading makes up to seven more calls of validators.

**Tests.** `TestANodeThatTrailsMakesNoShortfallAndHidesNone` in lab/crossing shows it. `TestAThiefWhoTakesTheNextDepositsNumberHidesNoShortfall` passes before and after.
