# Bug 3904: a rollback paid a withdrawal twice, and a later one never

**Status: fixed.** The project's own record had it as a limit, after bug 2723.

**How it showed.** A withdrawal that the contract had paid was back in its account after a rollback. The next withdrawal with that number was debited and never paid. A queued one could be claimed by anyone who unlocked without a void. Only the custodians' memory guarded all three.

**Cause.** The programs only asked whether the contract's last withdrawal was kept, and then stopped until somebody set `timeline`.

**Fix.** Programs and commands [compare the contract's payments with the ledger's receipts](../../../decisions/bridge/after-a-rollback.md).

- A withdrawal whose number is closed goes back to its account, as a deposit with a number drawn from the withdrawal.
- What was paid and given up is listed to the micro by `halyard bridge owed`, in the log and in a metric. While the contract lacks it, the programs lock, and `bridge order send` refuses to unlock.
- `bridge order draft` fills in the void, and `order send` refuses an unlock that leaves a given-up withdrawal queued.
- A program drops its receipts as soon as most validators answer and none has their blocks. So it locks before a queued one falls due, with no restart yet.

It does not lock when validators merely wait for go-aheads. Most such restarts give up nothing, and a lock takes the cold keys to undo.

**Cost.** An unlock now needs a running ledger. `bridge owed` and each start prove the withdrawals from each restart's last kept block until an hour after it.

**What stays.** Tokens that have left cannot be brought back. While no validator answers, nothing can show the loss, so the runbook still has custodians lock first. Under protocol 3 no header shows a restart, and the steps are by hand.

**Tests.** `TestAfterARollbackWhatWasPaidIsListedAndEveryNumberEndsOnce`, `TestTheProgramLocksWhileTheValidatorsWaitWithoutAQueuedWithdrawalsBlock`, and the test with rollbacks at random points.
