# Bug 840: funding and ledger lists with no start give the oldest 2,000

**Status: fixed.** The test of a desk's work found it.

**How it showed.** ccxt's `fetchWithdrawals()` was empty just after a withdrawal, for an account with 2,200 earlier transfers.

**Cause.** An absent `startTime` was read as 0.

**Fix.** Every list with a span tells the two apart. With no start it reads back from the newest, and gives those oldest first.

**Cost.** None.

**Test.** `TestAListWithNoStartHasTheLatest` fails without the fix.
