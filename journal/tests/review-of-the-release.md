# The project's own review of what changed for 0.3.0

It covers the tests from 93e5affd, and the product's code from 16bb9f75, both up to 5742661c. Its author wrote none of the changes, but for the fixes of bugs 2780 and 2781, **which nobody else has read.**
It was done by reading, except where it says that something was run. What [the last review](review-of-recovery-and-speed.md) mended is not listed again.

## Weaker without good cause, and now mended

| Test or promise | Finding | Now |
|---|---|---|
| `requoter` in the Go client's tests, and `requote` in TypeScript's | They stopped counting a cancel that follows its client once it is a second old. That is the very copy that they are there to count | They count as before, and pass with the same numbers |
| `relapses` in the check's plan | Its load was halved after it had failed, and no list said so | Its author put the load back |
| P145 and N8 | One's bound was doubled, and the other lets strangers ask, with no mark. Both are choices, and have no proof | Marked as weaker |
| The guarantee on given-up blocks | Its new bound had no proof | [It has one](../impossible.md) |
| The bound on a reset that is put off | It blamed only liars | It names an old disk too ([bug 2781](../bugs/fixed/recovery/bug-2781-an-old-snapshot-puts-off-a-reset.md)) |
| The workloads' format | It said that a move sends every recent request again | It names the exception |

## Weaker, with cause

| Test or promise | Verdict |
|---|---|
| `TestAHeldRetryIsCarriedOnceTheOtherLaneIsSeenToFail` | It allows one block more while the book trails. A held retry is never called received, so P51 does not rest on it |
| The lab's shared clients | They pace their moves and flag their retries, as the shipped clients do. They are gentler than those in one way: they know who lies, and never send again a cancel that an honest validator has received. **Figures from before are not comparable.** The fault tests' `restless` clients still move and resend as they did |
| `bad_chunk` in `relapses.toml` and `observers.toml` | It could no longer be told there. `bad-chunks.toml` has it, but has no observer, so only package booksync's tests give an observer a false book |
| The thief, on a lower leverage | Sound. It allows only what the isolated position lacks, and only from protocol 4 |
| The thief, on an impact price | Sound, and a little wider than its cause: it skips every market's trial in the one block in which a settlement freezes any |
| The thief, on the cost limit | Sound. The promise is of a holding, and losses of that compound |
| The bound on a cancel that was answered `unknown_outcome` now names a ledger that is catching up | Bug 134's proof covers it: a liar can feign that for ever, and others cannot tell it from a validator that is down. How long to wait is a choice. The adversary's judge is unchanged, so **its seed 631037 still fails.** That seed was not run for this review |
| The manual, on a vault's floor | It now says when the floor rises. P297 is unchanged |
| N59 | With `--via` the command now needs that node. In return it refuses a given-up receipt |
| P26, P41, P51, P97, P110, N25, N33, N80, N108 | They are newly marked as weaker than at a55afadd. Their words did not change, but for the last review's. They have no proofs, and the list says so |

## As strict

| Tests | Verdict |
|---|---|
| `TestABackupReplacesNoFile`, the runbook's test, N23 | Stricter: no file is replaced |
| `TestAStoreWithLowerBlocksOfALaterTimelineStopsAGoAhead` | Its set-up changed after a failure, and rightly: two validators restored a backup that names a store, and had none. The refusal that it requires is the same |
| The model, the checker, the storm and the script `vaults`, on bug 2700 | Each follows the new rules, and drops no check. The leader's two payments in the script move $114 from the first to the second |
| `TestLedgerAgreesWithModelWithABackstop` | Only a world that the genesis refused is changed |
| The matcher's comparison with its model; `TestRates`; the recorded chains | More is compared; the same rate over 32 blocks; three more chains |
| The tests of earlier releases' homes | Moved, word for word, and a55afadd's are added |
| The storm | New rules for pay, a vault's limits, P92 and P93. `--rounds` changes no limit of a promise. P91 counts as P61 |
| The probe `vaults` | It waits out a reset's void IDs, and counts only the treasury's transfers as pay. It has two more faults |
| Patches | None was dropped. `maker-not-told`, `given-up-commits` and `next-protocol` follow their code. `liquidation-overdraws` had stopped changing any fill, and its author ran it again. None was run for this review |
| `docs/limitations.md` | It admits more misses |
| Skips | None is new |

## Clocks

These new tests use the real clock or the real collector. None measures a time, and all passed every run on two busy cores. The new tests of the command and the bridge were only read.

| Test | Runs |
|---|---|
| `TestProgressShowsGarbageAndCollections` | 200 |
| The two new tests of the lab's clients | 40 |
| `TestMissedHeightsAreLeftToABookThatAdvancesUntilItStops` | 20 |
| `TestAnObjectorWithNoBookDoesNotDrawARoundOut` | 10 |
| `TestEveryNodeHearsOfARollbackToBeforeAChangeOfSeats` | 2 |

An old test has lost most of its margin. `TestAnEmptyBookFromAnOldLedgerDoesNotHoldUpTheReset` allows 45 s by the real clock, and one case took 37 s with its set-up. About 28 s of that are fixed waits, which load does not stretch.

## The product's code

| Change | Verdict |
|---|---|
| Flagged retries of cancels are held | Sound. One that is held is pending, and is assured only by a block. A liar's batch can have it held, but only until blocks have read 0.75 s past it. A stranger's flag does not hold its owner's copy |
| The gate holds the lane's lock | Nothing that it calls meanwhile takes that lock |
| Polls for refusals | [Bug 2780](../bugs/fixed/api/bug-2780-refusals-in-a-large-network.md) |
| The control port's answer to strangers | It is one public header. A header stops a validator only if over a third of its newest validators have signed it |
| The book takes the voter's ledger | Sound. The body must hash the same, and the outcomes and the book's digest are still its own. No witness is given such a match, and readers keep no memory that the matcher writes again |
| Vaults (bugs 2700 and 2701) | Sound. A vault has no isolated position, so its spare money is rightly worked out from the cross pool. The leader keeps its stake in a distribution that no longer waits for it |
| Bug 2640 | Sound. Each of its three conditions is as it was under protocol 4 |
| Payments are carried again | Sound. They are the same signed bytes, which the ledger takes once |
| Backups | Every file that a node writes lies in a store, or is named as its own. The engine's label is written at each start |

Three leads are in [the list](../bugs/open-leads.md).
