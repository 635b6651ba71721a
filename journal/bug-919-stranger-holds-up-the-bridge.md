# Bug 919: a stranger can hold up the bridge

**Status: open.** Known from [an attempt to break the bridge](attempt-on-the-bridge.md). Two of its three parts are fixed.

| Part | Fix | Test |
|---|---|---|
| A batch of one each minute made programs wait for 160 withdrawals | A batch is also due once its first payment has waited `batch_every`. No custodian signs one that leaves out a withdrawal of three turns' age, or that starts ahead of the contract | `TestAStrangersBatchDoesNotPutOffTheCustodians`, `TestNoBatchIsSignedThatLeavesOutWhatHasLongWaited` |
| A flood of a refused deposit kept custodians from meeting the refusal, and held up later refunds | Its refund is attested once validators have been too busy for it for 25 turns, while a later one is credited. No real flood was run | `TestADepositThatIsLongCrowdedOutIsRefunded` |

**What is open.** Until a fee is decreed, a flood of withdrawals costs its sender nothing and the custodians gas. [Bug 504](bug-504-free-withdrawals.md) has the rules that fail.
A default fee would change what every withdrawal debits, on networks with no bridge too. To have `bridge deploy` or the program insist on a fee would stop networks that follow today's guide, in which the fee comes after the contract.
Neither was built. `TestAFloodOfWithdrawalsCostsItsSender` shows it.
