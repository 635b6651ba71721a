# Bug 824: after a void, paid withdrawals count as owed

**Status: fixed.** Found by the test of custody. `bridge owed` listed 300 that was paid, and the program locked again after each unlock.

**Cause.** Two counts, in `Owed` and in the check of backing, each took all above the contract's marks for unpaid. Refunds had the same mistake.

**Fix.** `debtsOf` is now the one count, and leaves out what the contract has closed. It costs a call for each 1,000 payments that wait for a batch.

**Test.** `TestWhatWasPaidBeforeAVoidIsNotOwed`.
