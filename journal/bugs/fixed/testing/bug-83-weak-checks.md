# Bug 83: checks that are weaker than their promises

**Status: fixed.** The last check now asks for three quarters of the pace, which P47 has taken as its figure.

## How it showed

It was found by our review of the project's own records.

A review read the checkers beside the documents. Fourteen checks passed things that their promises forbid, and two tests could skip themselves.

## Cause

The checks had been fitted to the system. Some excused a bug that was known, and some measured a thing that was easy to see in place of the thing promised.

## Fix

| Check | Now |
|---|---|
| `trading`, in the lab, the simulator and the adversary | Never 30 s without a block in which an order can fill, beside the 15 s for a cut. Cuts that each follow a halt no longer pass, nor does a spell of 50 s. The audit already wanted a fill in every 15 s |
| `recovers`, in the lab and the adversary | Cancel-only blocks do not count towards the pace |
| `recovers`, in the lab | It also judges every 10 s from 60 s after the last fault of any kind. A fault that ends with a lie no longer keeps that lie from being judged |
| The audit's `cancels_pass` | `rate_limited` is forbidden too, and so is `catching_up` for a cancel that the account itself signed. `unknown_outcome` means that the cancel was taken |
| The audit's `current` | An answer must take in every block that the audit held when it asked. It had allowed four blocks and 5 s, and the book eight blocks more. An observer keeps 5 s once a validator has lied |
| Resets and lost outcomes, in the lab and the audit | Only a lost disk excuses them, since [bug 9](../recovery/bug-09-restart-drops-orders.md). Now that disk must also have been lost in the 60 s before the last cut, or later |
| `same_chain` | Every validator must serve every block's transactions, since [bug 7](../recovery/bug-07-replaced-disks.md) |
| The simulator's liveness, and the adversary's disasters | Their excuses went with [bug 38](../recovery/bug-38-too-few-books.md), [bug 48](../recovery/bug-48-only-survivor.md) and [bug 1](../consensus/bug-01-lost-disks-fork.md) |
| The two tests that skipped themselves | See [bug 84](bug-84-false-alarms.md) |

The audit's test record was made again, because the stricter `cancels_pass` rightly failed the old one: it held a refusal of [bug 71](../ordering/bug-71-cancel-after-halt.md).

Six more were tightened later.

| Check | Now | What catches a planted bug |
|---|---|---|
| `recovers` accepted half of the usual pace | In simulated time, where no machine varies, the adversary wants three quarters. In the lab, each minute from 60 s after the last fault must have 10 s at four fifths | A block interval that grows by half fails the adversary's first seed. `TestALastingLossOfAThirdOfThePaceIsCaught` |
| Any stall under 15 s passed | The lab and the audit allow a block the 10 s of P39, unless too many were faulty in the last 15 s. The lab allows a cut no more, if the stall begins and ends with a fault | `TestNoGapBetweenBlocksIsOverTenSeconds`, `TestAStallForTheWholeOfAShortFaultIsCaught`, `TestAGapOfOverTenSecondsNeedsTooManyFaults` |
| `TestBlockSpaceIsSharedFairlyAndStaysLevel` | It tries every cut of the busy lane, and each batch that fits its quota must be owed. That is all of P51, which assumes a lane within its quota | A quota that is one batch short fails it |
| `triggers` let any stop fire two blocks late | It must fire in its first block, unless the record shows a cause | `TestAStopThatFiresOneBlockLateIsCaught`, `TestOnlyAReopeningBookThatCannotFillAStopLeavesItArmed` |
| `fair_drops` | A waiting stop or a slice excuses no drop behind a better quote. In the audit, isolation excuses a want of margin only if the pool may be poor | `TestOnlyAWaitingStopThatMeetsAnOrderExcusesASelfTrade`, `TestARichGuestLacksMarginOnlyIfItsIsolatedPoolIsPoor` |
| No run reached the voters' own checks of fills | With f liars none can. `lies/too-many-false-fills.toml` has f+1, and on ten validators each of its five false fills was refused for its own fault. It is not in CI, but `TestEachFalseFillFailsOnlyTheCheckThatIsMeantForIt` is | With the voters' check of signatures removed, an invented fill committed and the run failed |

A lost book no longer excuses lost outcomes, since [bug 91](../recovery/bug-91-outcomes-lost-with-every-book.md). The storm's P58 and P64 were tightened too ([changed tests](../../../tests/changed-tests.md#a-third-look)).
The thief's 20 s of cancel-only blocks after a halt are what P53 allows, and stay.

The last two were these.

| Check | Now | What catches a planted bug |
|---|---|---|
| A TWAP's slice excused a self-trade of its owner for two blocks after it was taken, and a last slice could be two blocks late | A slice excuses a self-trade only in its first block with room, and the last must end the TWAP in that block. The exceptions are a side that the band has closed, and a last slice that waits for the book to reopen. An earlier slice that is merely late is not seen, and no promise forbids it | `TestASliceOfTheBlockBeforeExcusesNoSelfTrade`, `TestAFarAskExcusesNoLastSliceThatIsLate` |
| `priority` did not see the order of two accounts within a block | Lots decide that order, so no one block is wrong. While liars backdate, the lab counts how often their newest taker goes before the honest validators' oldest. A count that a fair coin gives once in a million runs fails. In 61 blocks that takes 49 wins, so a smaller edge passes | `TestALiarThatIsFirstInBlockAfterBlockIsCaught`. On real validators `make planted BUG=stamps-decide` is caught, and without the bug the liar was first in 33 blocks of 61 |

That check showed that the lab's backdating liar had been weak. It took its own false stamps for a backlog, and shed its clients' orders until they left. Its lane now goes by the true time.

### What is still checked with a tolerance

P47 promised the "usual pace" 10 s after the last lie, and gave no figure. No check can ask for all of it, since two calm periods differ too. It now says three quarters.

- The lab wants that much. It had accepted half, since the turns of caught liars used to be skipped at a cost. The rota gives them none.
- From 60 s after the last fault, the lab also wants the best 10 s of each minute to reach four fifths. That takes two minutes without a fault, which `make faults` does not have.
- The adversary, in simulated time, wants three quarters too. Once liars have left, each block waits for the most distant honest vote.

Ten seconds after the lies of `make faults`, 60 validators made 86 to 106% of their usual pace, and seven on a busy machine 72%.

## Cost

None to the validator. No run of 60 validators was part of this change.

## Tests

Each of these violations passed the checker as it was before.

- `TestTradingTakesBlocksInWhichAnOrderCanFill` and `TestTheUsualPaceMustReturnAndLast`, in `lab/judge/checker`.
- The corruptions "a disk that was lost long ago" in `TestEveryCorruptionIsCaught`.
- In the audit's `TestACorruptRecordBreaksItsPromise`: two refusals of a cancel, two answers that are a second old, and a reset for disks that were lost long ago.

The simulator catches the planted bug `cancel-only-for-35-s` by its new rule. The adversary's new rule has no planted bug of its own.

`TestTwoThirdsOfThePaceSoonAfterALieIsCaught` holds the lab to the new figure.
