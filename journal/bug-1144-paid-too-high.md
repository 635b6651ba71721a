# Bug 1144: a contract deployed with too high a --paid never pays some withdrawals

**Status: open.** Found by the test of the bridge's fixes.

After `bridge deploy --paid 1` on a ledger with no withdrawal, `halyard withdraw 400` debits the account. Nothing is paid or returned, and `bridge owed` lists nothing. The tokens stay in the contract.
It is what is left of bug 811, and the last release has it too.

**Cause.** Only `bridge withdraw` and the screen compare the contract's last number with the ledger's. `bridge deploy` reads no ledger, and the other clients read no contract.

**Fix to try.** Have `bridge deploy` prove withdrawal `--paid`, and the program report a contract that is ahead of the ledger. It has not been tried.

**Test.** `TestAWithdrawalWhoseNumberTheContractCountsAsPaidIsStillOwed` in lab/crossing is expected to fail.
