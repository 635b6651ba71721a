# Bug 4160: a deposit that was credited already got `unknown_outcome`

**Status: fixed.** Found by the new tests of rollbacks, in which no program could learn what had been credited. No release had it.

**Cause.** The fix of bug 3908 made a payment's receipt wait for its block, also when the verdict is `replayed`. But the ledger gives that verdict for a deposit whose number is credited, and no block is to come for that.

**Fix.** The gate gives that refusal at once.

**Test.** `TestACreditedDepositIsCalledReplayedThoughNoBlockWillTakeItAgain`, which failed before the fix.
