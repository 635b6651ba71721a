# Review of the tests that changed with flat state and vaults

This is the project's own review, by a model that wrote none of these changes. It read the diff since 47117258 of every test, checker, model, planted bug, workload and promise that lost a line, and compared the lists of tests' names.
The changes that it made itself have had no second reader. Each adds to a test, or puts back what there was.

## Strictness that was lost

| Test | What was lost | What was done | How it was checked |
|---|---|---|---|
| `TestABlocksWorkIsBoundedHoweverManyPoolsAreBankrupt` | Its replacement allows what it forbade: a block whose work grows with the pools, under every protocol | It is back, with its sizes and its limit. **It fails,** as [bug 2260](../bugs/open/bug-2260-a-block-grows-with-its-bankruptcies.md), which is not fixed. The replacement stays too | 131 MiB against 481, where the limit is half as much again. The replacement measures 3,737 bytes a pool, against its 4,096 |
| The test of a frozen validator | It had refused an order from the freeze. Its replacement was named for the cancels in the sockets, but sent none, and waited only 0.5 s | It now has makers' cancels behind the taker, for 0.5 s, or 1 s if no block comes. It has both sides of the limit of 6.5 s, and requires that a refused order is never carried and a held one is | It fails with no hold, with half the hold, and if the validator does not notice its freeze. **The rule is still looser:** see below |
| `TestNoTakerIsCarried…` | It asked the product's own function what a taker is | It looks at the actions | It fails with no hold |
| The fault test, and six workloads of `cmd/halyard-lab` with faults | Their clients no longer moved and resent in a halt, and now resent old cancels. That changed their workload. Clients of a55afadd still behave the old way | `clients.restless` gives the old clients, and those workloads set it | The tests of the pace and of every fault pass with them on four validators, and the fault test on seven, once each. It was not run on 60 for this review |
| `TestTheSurveyFindsJustTheAccountsThatAreDue` | Funding and margins changed only together with prices, though the new survey skips its scan when nothing changes | A second case changes one of them alone | A survey that compares only prices passed the test, and fails the new case. The product passes |
| `TestAPlanIsTheSameForAValidatorThatRestarts…` | Pinned to protocol 3, it no longer restarted a validator in a large settlement of protocol 4 | It runs under both | Both pass |
| `TestLaggardsAreNotKeptAsRelays` | It was pinned to protocol 3 with the tests of leads, but relays serve protocol 4 too | It runs under both | Both pass |
| `TestOnlyAWastedTurnMakesAProposerWait…` | It tried no more than one empty block | It tries three, and requires the new rule at two | It fails if any run of empty blocks makes a proposer careful |
| `TestAReceiptTakesThreeCrossings` | Its limit followed the interval of claims, which rose, so it grew by 10 ms | The limit is what it was | It passes |
| `TestMemoryIsReused` | It counted the levels in use, where it had counted those allocated | It also bounds the tables' slots | 476, against 600. No fault was planted |
| The checker's `signed` | It excused the clerk's consent to be the backstop in every workload, whoever had signed it | Only the clerk's own, where a decree names a backstop | By reading, and the checker's tests |
| The adversary's siege `slicesOnly` | With unequal powers, its liars could hold less power than before | Others fill the room that the row leaves | Six seeds of it pass on 7 validators, of which one seems to have unequal powers |

## Promises that became weaker

| Promise | Verdict |
|---|---|
| An order from a pause was refused. It now waits, and is carried within a second of the pause's end | No numbered promise is broken: P51 and P52 are about cancels with a receipt. But a cancel that stays in a socket for longer than that can now be passed by an order from the pause, and not only by a fresh one. If the pause becomes a halt, the order gets no outcome. The changelog now has the step to take |
| N80: only a flagged backup may fall behind | A retry with a cancel now may too. The manual said so, but N80 and the changelog's steps did not. Now they do |
| A block dropped at most 131,072 stranded orders | That bound on a block's work is gone in protocol 4. It is in bug 2260 |
| P210, and the sizes of the list of due pools | Larger limits, which the checker's crowd reaches at their true sizes |

## As strict as before

These were judged by reading, unless a check is named.

| Change | Why |
|---|---|
| The tests of alarms, of the trie's parts and `First`, and of warming memory are deleted | So is their code. `TestTheAdvisedObjectTakesNoMemory` only moved. No test went with the queues of expiry: `checkLive` and `FuzzRestore` still go through `Expiring` |
| The survey's test replaces two | Its oracle is now the full arithmetic of pools. It fails if the scan finds no cross pool due |
| `TestExcessIsEquityLessMaintenanceMargin` | An equality replaces a bound, on the same inputs |
| Four tests of bankruptcy keep a share of 32,768, and one of decrees has a share of 2 | They take as many blocks as they did. The checker's crowd settles at the true share |
| The checker has no rules for planning blocks | The lab founds only the newest protocol. `TestProtocol3SpendsBlocksOnALargePlan` has the same two cases |
| The checker's exemptions for the backstop | Each such fill is judged for grounds, size, price, fee and room |
| The checker does not ask whether the book could have taken a due vault's position | Vaults are new, so nothing was lost. It is a gap, which only the ledger's model covers |
| The thief excuses `vault_limit`, and accepts the backstop's clerk | Under the conditions of `insufficient_margin`, and only in games that have a backstop |
| The adversary's judge and its excuses | No line of them changed. Bug 2120 was fixed in the product |
| Three tests of `lane`, and the other tests of leads, are pinned to protocol 3 | Clocked runs and leads exist only there. `runs_test.go` has the like for counted runs |
| The other tests of floors and claims | They follow the new frames, and `wholeBeats` is the 4 that `calmBeats` was |
| `TestASubscriptionThatIsRenewed…` stops the feed elsewhere | It fails with `owesEventsToLaterChange` undone |
| Planted bugs and the simulator's plants follow moved lines | The checker catches `books-drift`, `newest-first`, `never-liquidates` and `rounding-loses-money`. The simulator catches `undo-leaves-sizes`, `shards-depend-on-their-order` and `save-is-not-synced`. The patches that changed only in their context were not run |
| The adversary's spenders and spoilers number their runs above the counted ones | Counted runs had made their attacks void with no line of a test changed, and this mends that. The other tests that seal batches by hand were searched: none of their runs has changed sides of a validator's own |
| The model and the checker follow bugs 2200 to 2205 | They follow changed rules of vaults, which are new, and excuse nothing |
| The new probe of ordering excuses an old taker that met a validator with a wrong clock | Only from its own limit of 15 s, which is no promise. The order's deadline and P51 are still judged |
| `approveBuilderFee` and `setReferrer` left the lists of refusals | They are served, and have tests of their own |

## Two failures in the slow jobs

The review also ran the slow jobs of `internal/node`, `internal/devnet` and `cmd/halyard`, and those of the bridge and three Node packages, on a busy machine. Two failed.

- One was [bug 2261](../bugs/fixed/recovery/bug-2261-a-survey-of-the-old-store.md), which is fixed.
- `TestASecondPowerCutDuringTheReplayLosesNothing` could not be set up, and then passed when run again. **That is not mended.** Its stall of the disk held one validator before that had read its book, and so before any replay.
  The likely cause is that a start reads the batches of its floors from the same log, and the test allows only ten reads. That was not confirmed. The test never got to its check, so nothing was seen to be lost.
