# Bug 1144: a contract deployed with too high a --paid never pays some withdrawals

**Status: fixed.** Found by the test of the bridge's fixes.

After `bridge deploy --paid 1` on a ledger with no withdrawal, `halyard withdraw 400` debited the account. Nothing was paid or returned, and `bridge owed` listed nothing. The tokens stayed in the contract.
It is what is left of bug 811, and the last release has it too.

**Cause.** Only `bridge withdraw` and the screen compared the contract's last number with the ledger's. `bridge deploy` read no ledger, and the other clients read no contract.

**Fix.** `bridge deploy` proves the withdrawal that `--paid` names, and sends nothing otherwise. For a contract that is deployed already, the program fails its `numbers` loop while the ledger is behind, which raises an alert.
An order with `keep_withdrawals` mends it, and the withdrawals that were skipped are then paid. To have the program pay them by itself is not possible: only the cold keys can move that number back.

**Cost.** `--paid` needs a validator. A first contract on a new ledger needs none.

**Tests.** `TestNoContractIsDeployedThatCountsAFutureWithdrawalAsPaid`, and `TestNoAcceptedTermLetsWithdrawalsGoUnpaid` for the mending. The tester's script can no longer deploy its contract.
