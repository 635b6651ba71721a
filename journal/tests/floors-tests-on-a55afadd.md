# The tests of floors, run on a55afadd itself

Nine bugs were each to be closed by a test of whole validators that fails on a55afadd. Those tests had only been run on today's code with a network founded on protocol 3. That is not the same code, and for two of the nine it gave another result.

## Method

[The patch](floors-tests-on-a55afadd.patch) applies to a55afadd, and changes no product code. It copies the tests and the adversary's `siege` and `oldreports`, and leaves out what names floors: the liars' taps on them, and the claims' kind of message.
The judge holds a receipt to a55afadd's own promise of 1.25 s. Everything runs in simulated time, so each result is of one run.

## What was seen

| Bug | Test | On a55afadd |
|---|---|---|
| 131 | `-extra=siege -validators 7`, seed 5, which the bug's file named | **Passes** |
| | The same ruse, in seeds 10 to 50 by fives | Six of nine fail: 15, 20, 25, 30, 40 and 50. In seed 20, an order that was signed 1.45 s after the receipt takes the quote |
| 1673 | `TestAReceivedCancelWinsHoweverOftenItsOriginRestarts` | Fails: the quote is filled at the fourth restart |
| | `siege` on 7, where the holders lose power: seeds 2 and 7 | Both fail, with takers 1.52 and 1.30 s after the receipt. Which of the bug's cases that is was not traced |
| 1710 | `-extra=siege -validators 19 -seeds 1` | Fails: a slice takes the quote 1.45 s after the receipt |
| 940 | `-extra=oldreports -validators 4 -seeds 1` | Fails: 14 blocks have fills, and none has a slice |
| 937 | `TestTradingResumesInTimeHoweverOftenValidatorsRestartedInTheHalt` | **Passes** |
| | `TestTradingResumesInTimeThoughEveryProposerHoldsTheOldRuns`, which is new | Fails: the first fill takes 16.2 s, against a limit of 12 |
| 933 | `TestALiarsLaneCannotHaveLaggardsRefuseHonestCuts` | Fails: no cut for 13.2 s, against 3 |
| 1251 | `TestLaggardsThatCatchUpLaneByLaneRefuseNoCut` | Fails: three refusals of an honest cut |
| 1672 | `TestMarketsStayOpenThoughOneValidatorsOrdersReachNobody` | Fails: the taker never fills, and no cut has read that lane for 110 s |
| 1711 | `TestBlocksKeepComingWhileOnlyOneValidatorHasABook` | Fails: no block follows block 9 for 2 s |

The other six of the siege's first ten seeds on 7 pass there. Seed 20 and the new test pass on today's code, and `make test` now runs both. No test was changed or removed.

## Why the test of 937 passed

A validator that has restarted lacks its lane's old runs, and no witness of a55afadd insists on those. So its first turn passes over them all. That is by reading the code, and it fits these times from the first cut to the first fill, after 60 restarts of each:

| Network | a55afadd | Today, protocol 3 | Today, protocol 4 |
|---|---|---|---|
| The old test, with a trade before the halt: two of four restart, and a third is down | 1.4 s | | 10.4 s |
| The same, with the parts of the third and the fourth exchanged | 1.1 s | 16.0 s | |
| Three of seven restart, and a fourth is down | 1.6 s | | |
| Two of four restart while the other two hold every run, and blocks are empty | 2.5 s | | |
| The same, and the restarted two offer no cut afterwards. This is the new test | 16.2 s | | 10.5 s |

So the bug was real, but narrower than its file says. **In the usual case this release is the slower:** protocol 4 pauses for 10 s after any halt of 40 s or more, where a55afadd traded as soon as a quorum had reported.
Why today's code takes 16 s under protocol 3, where a55afadd takes 1.1, was not traced. It needs dozens of restarts in one halt, and ends with the decree.

## The six bugs that stay open

Each was to get a new bound and its measurement. This is what their files had at the freeze.

| Bug | Bound | Measurement |
|---|---|---|
| 67 | Only a block that a quorum had prevoted, for about 0.7 s a liar | **None with floors.** The 0.7 s is from before |
| 934 | 0.62 s for each silent liar, and as before for the others | Nine in a row, in one simulated seed: 5.57 s, where it was 6.44 |
| 928 | 3.9 s for the worst order | **None.** It is arithmetic |
| 742 | A gap of 8 s stops fills for 10 s. One of over 12 s still breaks the promise | 16 seeds on 10 validators: the longest stalls average 4.3 s, where it was 5.7 |
| 127 | **None that is new** | One run, with no fill for 51 s |
| 923 | Unchanged, at 22 s | Only the budget's own test |

[The rules are counted](../decisions/ordering/claims-and-floors.md#the-rules-before-and-after) as 27 before and 20 after. That text then adds a rule for the last block of a notice and still says 20, so the count may be 21.
