# Bug 919: a stranger can hold up the bridge

**Status: fixed.** Known from [an attempt to break the bridge](../../../runs/reviews/attempt-on-the-bridge.md).

| Part | Fix | Test |
|---|---|---|
| A batch of one each minute made programs wait for 160 withdrawals | A batch is also due once its first payment has waited `batch_every`. No custodian signs one that leaves out a withdrawal of three turns' age, or that starts ahead of the contract | `TestAStrangersBatchDoesNotPutOffTheCustodians`, `TestNoBatchIsSignedThatLeavesOutWhatHasLongWaited` |
| A flood of a refused deposit kept custodians from meeting the refusal, and held up later refunds | Its refund is attested once validators have been too busy for it for 25 turns, while a later one is credited. No real flood was run | `TestADepositThatIsLongCrowdedOutIsRefunded` |

**What stayed open.** Until a fee is decreed, a flood of withdrawals costs its sender nothing and the custodians gas. [Bug 504](../ledger/bug-504-free-withdrawals.md) has the rules that fail.
A default fee would change what every withdrawal debits, on networks with no bridge too. To have `bridge deploy` or the program insist on a fee would stop networks that follow today's guide, in which the fee comes after the contract.

**An attempt.** The ledger can guess that it has a bridge, since a contract numbers its deposits above 10^12. A trial build charged $1 on such a ledger while no fee was decreed.
A trader who had deposited $500 was then refused a withdrawal of $500, and `TestASecondContractHasNumbersOfItsOwn` failed there. The guide says that a new network has no fee, so that breaks programs which follow it. It was not kept.

| Another rule | Why not |
|---|---|
| A fee on dust alone | It would pass the test below and cure nothing: $10,000 makes a thousand withdrawals of $10, and comes back in an hour |
| A few free withdrawals for each account | An account costs $10, which comes back too |
| Programs spend only so much gas an hour | Numbers have no gaps, so the flood would hold up every honest withdrawal behind it |

A flood is made of withdrawals that are each like an honest one. So whatever makes it cost something charges honest traders too, and the only cure is a fee by default. That is a choice of price, which is left to the operators' decree.
No trader's money is at stake, and [the reserve for a lock](bug-917-guard-fails-to-lock.md) is out of a flood's reach.

**The fix.** No bridge is deployed for free withdrawals unless its deployer says so, a running one alerts, and a founding can set the fee. The price is still the operators' choice, and a fee below the gas only makes a flood dearer.

| Where a founding's fee could go | Verdict |
|---|---|
| `genesis.json` | Released clients refuse a new field |
| A term of charter 1 | Released clients take no terms from it, and would show no fee |
| A decree that the founding drafts | No better than today: it needs a round of offline signatures |
| `upgrade.json`, from which nodes make a charter 2 that begins at height 1 | Chosen. Clients read it as they would a decree's. The command of a55afadd withdrew from such a network, listed its charters, and its statement added up |

**Tests.** `TestNoContractIsDeployedForFreeWithdrawalsUnlessAsked`, `TestAFoundingCanSetTheFeeOnWithdrawals`, `TestAFloodOfWithdrawalsCostsItsSender`.
