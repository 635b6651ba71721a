# Bug 4236: in a halt, a validator that returned after a rollback was given wrong advice

**Status: fixed.** Found by the second test of restores, on real validators.

**How it showed.** One validator was off during a rollback, and started when the chain was waiting for it. `halyard recover` told its operator to restore the given-up blocks, or to have every operator forget.

**Cause.** Only a quorum that voted without the validator showed that its signatures were of given-up blocks.

**The fix.** The report also says whether its votes are all dated before its timeline began. Either sign gives the advice to forget on this validator alone.
To drop the record by itself it still needs both, since the dates are those of its own clock. So that halt still takes an operator, and the script that found this, which waits for the chain, still fails.

**Test.** `TestInAHaltAValidatorThatSignedGivenUpBlocksIsToldToForgetThemAlone`, which was seen to fail without the fix.
