# Eleven bugs that became stated limits

Status: replaced by [the proofs of impossibility](../../impossible.md).

A plan for the open bugs argued that nine could not be cured, and that two take more than f faults. This is a check of those arguments by a model that had written neither them nor the code.
It read each entry and its test, and looked for a rule that escapes the argument. It is the project's own review.

All eleven stand. Each expected failure gave way to a passing test of the bound, the promise states its assumption, and [the limitations](../../../docs/limitations.md) tell users.
None is a promise of the brief: those speak of committed cancels, of f faults, and of 20 validators that have not seen an order.

| Bug | What was tried against the argument | Test of the bound |
|---|---|---|
| [67](../../bugs/open/bug-67-kept-cut.md) | The proof gives only a least time, of f-1 steps. Ours is a turn for each liar in a row, so a better order of proposers can shorten it. Nothing can close it | `TestLiarsCanKeepABlockOnlyIfAnHonestValidatorPrevotedForIt`, beside `TestLiarsWithTurnsInARowDoNotStopTradingForLong` |
| [116](../../bugs/open/bug-116-crumbs-are-dropped.md) | A taker that goes on in later blocks keeps priority, but the maker behind the tiny orders can cancel first. Bounded fills leave no third way | `TestTinyOrdersInAFullBlock`, which now also shows that well backed orders are never dropped or passed |
| [117](../../bugs/open/bug-117-liars-and-two-lost-disks.md) | Coded shares would raise the number of disks, and make laggards wait for order data, which the brief forbids. A list of the accounts that a cut touches would spare the others' orders; but at the peak nearly every maker is touched in each block | `TestBooksAreGivenUpOnlyAfterLiarsAndTwoLostDisks` |
| [118](../../bugs/fixed/ordering/bug-118-laggards-are-waited-for.md) | The brief's own case, 19 down and 20 lagging, leaves 21 and does not wait. The old test had only four validators, so the new one adds both sides of the bound among 60 | `TestALaggardVotesWithoutTheOrders` |
| [119](../../bugs/fixed/matching/bug-119-stop-waits-in-a-stale-pool.md) | The three who could bear the loss are all the parties that there are. Settling a dead market would bound the wait, and does not change the rule | `TestAStopFiresThoughAnotherMarketIsStale` |
| [130](../../bugs/open/bug-130-liars-put-off-a-reset.md) | The argument covers one download. The other two and the 22 minutes are choices, and could be smaller. But it takes every honest book to be lost, which is far over f, and costs only time | `TestALiarWithATrueCopyPutsOffAResetOnlyForItsDownloads`, beside `TestLiarsGainNothingByKeepingTheirOffersBack` |
| [131](../../bugs/fixed/ordering/bug-131-late-witness.md) | The plan's argument is about a block's bytes, and does not fit: this is a witness's local judgement. The one that holds is that a paused witness cannot tell its pause from a slow link. A witness with a backlog could refuse to sign, but in an overload all would, and trading would stop. So its lateness counts as the link's | `TestAWitnessThatVerifiesLateHidesACancelForNoLongerThanThat` |
| [134](../../bugs/fixed/ordering/bug-134-one-lanes-backlog.md) | Any wait for one lane is a wait that one liar can impose. Only the number is open | `TestTradingWaitsTenSecondsForALoneBacklog` |
| [135](../../bugs/fixed/ordering/bug-135-late-cancels.md) | P50 always spoke of a current validator, and one that is 30 s behind is not. The refusal is true | `TestATrailingValidatorTakesARefusedLateCancelOnceItIsSignedAgain` |
| [136](../../bugs/fixed/consensus/bug-136-second-height-in-doubt.md) | It takes over f only if a validator counts as faulty until its doubt ends, and not just until it votes again. The promise now says so. The wait is not proved to be needed, but to drop it would risk a double vote to save time | `TestAValidatorThatCameBackToALockWaitsOnlyForTheSilentPeer` |
| [166](../../bugs/fixed/consensus/bug-166-recorded-precommit-kept-back.md) | The wiped validator is not back until it has its blocks, so no quorum is. Not impossible to cure, but only by signing out of order | `TestABlockWhoseOnlyCommitWasWipedIsDecidedAgainWhenItsSignerReturns` |
