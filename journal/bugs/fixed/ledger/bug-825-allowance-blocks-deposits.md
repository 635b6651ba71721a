# Bug 825: with USDT, an interrupted deposit blocks every larger one

**Status: fixed.** Found by the test of the bridge. After a deposit of 100 was stopped, each of 500 failed with "execution reverted".

**Cause.** USDT changes an allowance only from zero, and the command approved over the old one.

**Fix.** If an approval over another would revert, the command approves zero first. Other tokens still take one transaction.

**Test.** `TestAnAllowanceThatWasLeftOverBlocksNoDeposit`.
