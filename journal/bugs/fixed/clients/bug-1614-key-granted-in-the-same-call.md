# Bug 1614: the SDKs withdrew to a key that the same call granted

**Status: fixed.** A lead from the third test of the fixes to signing, found by reading and then shown by tests. It is what [bug 1238](bug-1238-sdks-withdraw-to-a-trading-key.md) left.

**Cause.** The check asked a validator for the account's keys, before the grant had committed. A key that the call revokes can be gone by then too.

**Fix.** Both SDKs refuse the whole call, before anything is sent, if it withdraws to a key that it grants or revokes. A grant of an earlier call counts only once it has committed.

**Cost.** None.

**Tests.** `TestNoWithdrawalGoesToAKeyThatItsOwnCallGrantsOrRevokes`, and its namesake in `ownpayee.test.ts`.
