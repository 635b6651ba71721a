# The project's own review of the tests that changed with recovery and speed

It goes by the diff from 9b07fb7b to 93e5affd, and its author wrote none of the changes. It was done by reading, except where it says that something was run.
The names of 100 tests are gone. They were traced to their mechanisms in groups, and to the bugs and promises that cite them. The new manifest, the engine's timelines and the floats were read only through their tests.

## Weaker without good cause, and now mended

| Test | Finding | Now |
|---|---|---|
| `TestLiarsGetFewLedgers` | Deleted with the book's ration, though ledgers are still written for askers | Restored with its limits. **It failed:** [bug 2540](../bugs/fixed/recovery/bug-2540-liars-have-every-ledger-written.md), which is fixed |
| The two on what an observer believes (bug 733) | No test of the package had an observer refuse a book. With its check of signatures removed, all passed | `TestAnObserverTakesABookOnlyOnAValidatorsTerms`, which fails so |
| `TestARestoredArchiveServesNoFalseItem` (bug 281) | A restored copy is believed about some things, and nothing gave it false outcomes, terms or finished orders | `TestARestoredCopyIsBelievedAboutNothingThatBlocksProve`. It fails if the copy is believed about terms |
| `TestLiarsThatStall…` | The test itself told the ranking how long a peer took, which is the backfill's job | It goes through the backfill's own call, and fails without it |
| `signed_hashes_test.go` | Its forgeries by a second true signer were lost | Package vouch has them again, with a control |
| `TestArithmeticAgreesWithBigIntegers`, `FuzzArithmetic` | With no IFMA they passed and checked nothing | They say that they skip |
| P110, P255, P280 | They named deleted tests | Mended. `TestEveryTestThatAPromiseNamesExists` guards that |
| P110, P288, N33 | They promised a move while the node runs, and that any folder in `data/` is found. Both are gone | They say what holds. **Those are weaker promises,** and the changelog has both steps |

## Weaker, with cause

| Test or promise | Verdict |
|---|---|
| `TestNoRecordIsTakenAloneWhileAPeerMayHaveItsBlock` | It guarded an order of fetching. What bug 192 promised is kept: the block is still fetched, and is not called gone |
| A reset is put off by 2 s more for each block | That takes the true book, and the fixed part fell from two minutes to 25 s. Each term has a test. But a snapshot may be 1,024 blocks old, so the worst case grew to over half an hour |
| Go-aheads until 41 of 60, where it was 39 | It trades progress for safety, and P41, P97 and N28 say so |
| Three new rows among the bounds | They moved from the limitations |
| The wider bound for an API wallet | Bug 924 is open again for it, with an expected failure |
| `TestThePurePackagesOnlyCompute` | Two named files may use floats. Their test holds them to big integers |
| The rig's *carried* | Messages and not outcomes, at 97% and not 95%, with the default capacity. Figures from before are not comparable |
| The adversary's `-extra=busy` | The workload changed after a failure, but the test was wrong: a shed quote has no order to cancel. Its limits stand, and a refused quote now fails it |
| The simulator's two plants of false snapshots | Each now removes a second check too, and shows only as a book that never comes. `TestOnlyARecordedSnapshotIsTaken…` covers the safety |
| The trial `rolling` | It no longer runs 0.2.0 beside this release, as the changelog says. One home of 0.2.0 is still opened directly |
| `TestHostileBatches…` | Its hints come from unseeded dice, so a failure may not repeat |

## As strict, or gone with their mechanism

| Tests | Verdict |
|---|---|
| Copies, anchors, lone checkpoints and the book's ration (bugs 38, 58, 130, 246, 808, 1012) | A donor writes no book for an asker. The siege has each lie and each slow honest donor again |
| Retired signers (bug 734) | Kept, in both releases' forms |
| `TestACheckpointStaysOnOffer…` (bug 871) | A snapshot is on offer for about 256 blocks, and was for 24. No test is for that alone |
| The search of `signguard`, and the fresh search (bugs 1207, 1500, 1501, 1630, 1631) | Nobody follows a peer's go-ahead, and each command searches. `restart/search_test.go` and the scenario `refusers` have the cases |
| A go-ahead's files (bug 144); formats, moves and labels (bugs 57, 88, 163) | Moved to `mailbox` and `datadir`, by their names and the authors' lists |
| Three of `lostvotes_relearnt_test.go` | The added peers have no lock, so the assertions mean the same |
| The move from LevelDB; borrowed candles under 0.2.0 | The power cut after each share stays. The rest tested what cannot happen now |
| IDs, the survey, the shadow, the margin's excess, `TestRecentIsBounded`, the timing of cuts | As strict, or stricter |
| The checker, the model and the thief on a withdrawal's fills | Such a fill is taken only in a withdrawal's turn |
| The adversary's judge | It excuses one logged error, and only where it planted the damage |
| Workloads | Only comments changed. One is new |
| Skips | Two are new and say why: ACME outside Linux, and the checker's plants while the storm judges |
| Patches | None was dropped, and all apply. **Run:** the checker caught `never-liquidates`, `order-in-block-twice`, `books-drift` and `mass-quote-keeps-the-old`, the adversary `too-few-books` and `lost-disks`, and the simulator both plants of a reset. `5-evidence-flood` changed too, and was not run |
| Switches | `second_mark` and `api.acme` are new, and both have their comments |

## What nobody had reviewed

| Change | Verdict |
|---|---|
| `TestASubscriptionThatIsRenewed…` | It forces the same race at the new place |
| The lab's clients stay in a halt, and resend cancels in doubt | Sound. The checker's rule for stale fills is unchanged. A player that is over 500 ms late now makes no move for a silence, so read a run's lateness with its failovers |
| `compat/test/twap.js`, `TestPortfolio…`, `TestAFetchedBookThatIsKept…` | The assertions are the same |
| `TestNoLossOfPowerTakesWhatWasSaved` | In effect its seeds changed after a failure. **Run with 400 seeds, none lost data.** Two kept half of their segments, which is only its rough sign of reuse, and the median is 32% |
| Bug 2200 | Sound. While a settlement is pending the market is stale, so the backstop takes nothing then either |
| Bug 2201 | Sound. The room within a block is still added, which errs towards the holders |
| Bugs 2202 and 2203 | Sound. A valuation of an earlier release reads as no vault's |
| Bug 2204 | Sound. Every end of a withdrawal passes the line that clears `oldestExit` |
| Bug 2205 | Sound, with bug 2441. A distribution can still wait for calm for ever, but holds up no withdrawal |
| Bug 2480 | Sound, and the changed case is right: an origin cannot tell a long stall with right clocks from one with slow ones. The manual states the lost receipt |

## A lead

`halyard recover` searches only if the validator's report says that it is in doubt. One that falls into doubt between that report and the request takes a go-ahead with no search. That was not reproduced.
