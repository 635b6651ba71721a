# A review of the changed tests of admission and the SDKs

The second test of admission asked whether they are as strict as before. What was mended afterwards is at the end.

It read every altered test of admission, the gate, both SDKs and the lab's clients, from 76b2f28f to 98da5a4e. No test file of these was deleted. Files that only gained tests or helpers are not listed.

## Weaker

| Test | Verdict |
|---|---|
| `TestAnOrderThatWasHeldUpIsNotTakenToBeNew` | **Deleted, with the guard that it held.** Its successor, `TestACountersRequestIsTakenToBeNewWhateverItsStep`, asserts the opposite for steps of 3 ms. In protocol 4 an IOC of a wallet that signs by the clock now fills 22 s late, 10 s after a halt, which 76b2f28f refused. Bug 3052 names the cost, but no expected failure holds it |
| `TestEveryRenewalPassesInALastingOverload` | Slightly. Its order moved from market 0 to the market that the cancel names. That follows from exact claims, and the test still holds what it is named for |
| `TestTicketsEndByWhatHeadersProve` (Go) | Slightly. The cancel of all now comes before the orders, so that it cannot be signed again. The assertions are the same, and the new tests of bug 3024 have a cancel of many after orders |
| The gate's rig for wallets | It is pinned to protocol 4, so the tests of counters do not run with a wallet that asks for slow nonces in protocol 5 |

## As strict, or stricter

| Test | Verdict |
|---|---|
| `TestOneOpenOrderMakesFewWideCancelsUrgent` | Stricter: at most 1, from 10 |
| `TestAHaltedLaneCarriesAnyCancelOfAnOpenOrderWhileItHasCreditToSpare` | Stricter: the cancel of a heard order must be carried even with no room |
| `TestACancelIsUrgentAfterOthersThatMayLeaveItsOrderOpen`, `TestReplaysDoNotUseUpThePriorityOfAnAccountsWideCancels` | The same: 24 and 16 are the old counts |
| `TestAPaymentThatWasTakenIsCarriedHoweverLongItWaits`, `TestACancelThatComesBeforeItsOrderIsCarriedWhenTheOrderAppears` | The same: a constant was renamed |
| `TestOnlyTheNewestRenewalLeavesTheShelf` | As exact, for a documented change: the older renewal is no longer carried |
| `testForgeriesShutOutOnlyTheirOwnConnection`, `TestForgeriesFromAnotherAddressStopNoCancel` | As exact. Honest envelopes now pass, and forgeries are still bounded. The first no longer shows a newcomer's credit growing to four |
| `TestOneAnswerOfALiarCannotTakeGigabytes` | The same limit. It switches the look for a rollback off, so a query's second answer is outside the measure |
| The tests of payees, in Go and TypeScript | Stricter: the old cases moved to the shared table, and the burn address and the names are added |
| `TestACancelOfManyAfterTheClockIsPutBackRemovesEarlierOrders`, the fake validators, `false-start` and `timeline` | The same assertions |
| The lab's `TestACancelThatAStalledValidatorNeverAnsweredIsNotForgotten` | Stricter: the move itself must carry the cancel |
| The lab's fixture `doubt` | The same assertions. It begins the doubt itself, as sending now does |
| The adapted script of bug 3052 | As strict. Only the wallets' names changed, to ask for slow nonces |

## The lab's clients

They send cancels for longer, and no longer know who lies. That is more load on validators, and fewer stale fills for the same validators, so a limit on stale fills is easier to meet than before. The journal says that the figures do not compare. No limit of an existing workload changed.
Like the SDKs, they slow the cancel of an unseen order whether or not a validator has had it. `TestACancelOfAShedOrderDoesNotKeepAnOverloadUp` has no counterpart in which the offers failed, and so missed an order that filled after its cancel.


## What was mended

- `TestEveryRenewalPassesInALastingOverload` now has an order and a cancel in each of two markets, and requires that each cancel is carried, not only received. It also has its old case again, the cancel of a market in which the account has no order. **That answer has changed:** it was a receipt, and is now `unknown_outcome`, with the cancel kept on the shelf. The test says so.
- `TestTicketsEndByWhatHeadersProve` again has a cancel of all after the orders, beside the one before them. Its ticket must stay open when its nonce is too old, since the client now signs it again while an order is open.

The other two rows under "Weaker", and the lab's clients, were not part of this mending.
