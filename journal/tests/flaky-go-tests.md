# Flaky Go tests

## The problem

CI refused two days' work, each time for one test that passes on an idle machine. So the real-time Go tests were run again and again for an hour,
built as CI builds them, on ten cores that were kept full. That is harsher than CI, which gives each target about eight cores.

| What | Whole runs |
|---|---|
| `internal/consensus/engine`, `internal/node/seats` | 7 each |
| `cmd/halyard`, `internal/orders/gossip` | 5 each |
| `lab/judge/planted` | 4 |
| `internal/node` | 3 |
| `cmd/halyard-lab` | 2 |
| `client`, and 35 or so cheap packages | 4 to 11 each |
| Most new tests of 13 cheap packages | 25 more each |
| 94 slow tests, four or five at a time on four cores | 3 each |
| The lab's and the devnet's slow tests | 1 each; `TestEveryFounderIsReplacedThroughFaults` 3 |

## What failed

| Test | Cause | How it was shown | Fix |
|---|---|---|---|
| `TestAHeaderInAStoreThatIsDownIsNotSaidToBeGone` | **The product:** a `Put` outlived a `Save` that was given up, and read a file as it was closed. A real file refuses that; one in memory panics | A data race and a panic within 25 runs | `Save` lends the file only until it returns. 75 of 75 pass |
| `TestATWAPThatRemovedTheTradersOwnQuoteDoesNotExitWithOne` | A slice removed the bid in the bid's own block, so the bid's command rightly failed | Its message | That end is expected too |
| `TestTheGuideToChangingValidators` | The 10 s between blocks included the test's own commands, while it held the quorum away | A gap of 7.5 s; commands of up to 34 s | They count for 2 s at most, and the restart among them has 10 s of its own |
| `TestAClientsCancelsGetThrough` | An offer took over 2 s, so the client rightly reported doubt and not `rate_limited` | Its message | That client waits for every answer |
| `TestTheExampleDeskOutlastsAJumpAndItsValidator` | The desk and the validator agreed on no open orders. The desk quotes nothing while 12 rounds are unaccounted for | **Inferred.** Five more runs, two with a halt of 3 s, did not repeat it | None is allowed only if the desk's last round had no levels |
| `TestValidatorsThatLostTheChainDoNotBeginAnother` | The survivor held two precommits for a block that only the wiped disks had, which [rightly halts the chain](../../docs/operating/runbook.md#giving-up-blocks) | 0 of 100 by chance; 4 of 4, with the same symptoms, when the block was withheld | The survivor hears no precommit before the block |
| `TestDoubleVotesInManyRoundsAreReportedOnce` | A lost round gave the turn to the silent liar, with an hour's timeout | Where it stood | The liar is absent after its height |
| `TestDoubleVotesLeaveNoLastingCost` | It compared the pace of blocks with that of some seconds before | With no lie at all, 3 of 12 runs were 3.4 to 3.8 times as slow | A control network runs meanwhile, and the proofs in a block are counted |
| `TestProposerThatDoesNotVoteIsNotWaitedFor` | The first proposer declines if its peers take over 3 s to start | A delay put in | It waits for them |

## Delays find more than repetition

The last of these failed once in over twenty runs. One run of the engine's tests with 3.5 s put in after the first validator's start, and one with 1.4 s before the last's, found four more:

- `TestAWitnessHandsTheBlockToANeighbourThatLags` and `TestAValidatorThatGetsTheBlockLastDoesNotFailTheRound` had the same cause. The second also let its proposer begin before the others could vote.
- `TestABlockThatIsDatedAheadNeedsAQuorumOfClocks` and `TestValidatorsThatForgotTheirPrecommitsKeepAPeersLock` counted on the turn of a late starter. To wait until it voted was not enough, since its peers believe for a second that it sits out.
- The latter's filter also took the laggard for the keeper whenever the keeper was validator 0.

## Risks that remain

- The guides' load has four minutes in all. They take 50 to 105 s, and ran out three times when starved to about a third of their speed or less. A newcomer then catches up hardly faster than the chain grows. The limit was left.
- `TestALiarsBatchesDoNotCostAnHonestProposerItsTurn` allows two lost turns of six, and lost just two in 18 runs of 18, since a lane is held back for long only the second time. It is steady, and has no slack.
- `none-variety` needs its scripts to run on time. It passed 4 of 4, and fails if blocks take several seconds.
- The node's slow tests that wipe three disks of four could meet the same rightful halt as the engine's. None did.

## A host that gives less than its cores

CI refused 0e38b63b for `TestAnObserverAsksUntilItsUpstreamSaysThatACancelIsAssured`. Every package in that run took about three times its usual time, as they do here when the host takes 40% of the processors' time away.
Thirty-two packages ran at once, several of which keep every core busy. A run here on such a host also failed twelve of the engine's tests, which ran 32 networks at once.

| What | Cause | Fix |
|---|---|---|
| That test | An observer asks for 1.25 s, and the test needed three round trips over TLS in that time. Paused at random, the old test failed 2 runs of 4, though at an earlier deadline | It runs on the fake clock. It passed 4 of 4 so paused, and 300 of 300 otherwise |
| `TestAProposerWithTwoHeightsInARowKeepsTheBlockThatItHasReady` | A data race in the rig, which read the early block while a late desk prepared one | The rig takes the proposer's lock |
| `TestAQuorumDecidesABlockAgainWhoseOnlyCommitWasWiped` | Two races in its set-up failed 10 runs of 40 on two busy cores. The wiped validator had really prevoted at the next height, or its peer was stopped before its precommit left | The rig keeps a vote that was signed, and waits for that precommit. 64 of 64 pass. It is [as strict](changed-tests-since-4c3007b0.md#the-review-since-d50411d3) |
| All tests with deadlines | They were given one core each, or much less | The packages that only compute run first. Then a package, or a network, has four cores |

The race was found by pausing the tests of about 50 packages at random, for four fifths of the time. That also ran eight tests of `backfill` out of their two minutes, and `history` out of its half hour. Those were left as they are.

## K57, K58 and K59

The 110 slow tests outside `internal/core` and the simulator ran once, nine at a time on eight cores, each paused at random for a third of the time. That is over four times as dense as CI. Two failed.
The 60 other tests of `cmd/halyard-lab`, `internal/node` and `internal/node/seats` ran once under the race detector, five at a time and paused for a quarter. One failed.

| What | Cause | Fix |
|---|---|---|
| K57: a lie never told | [Bug 1400](../bugs/fixed/testing/bug-1400-lies-left-to-chance.md) | The same. `make faults` on 60 and `audit/desks` were not run again for it |
| K57: `audit/lying-and-lagging`, which CI does not run | Not chance. Its `vote_none` takes every vote that `withhold_precommit` could withhold, and no fault makes anyone fetch a checkpoint for `bad_chunk` | **None.** The file asks for two lies that it gives no occasion |
| K57: `recovers` follows the machine's load | It compares the pace of two periods that are two minutes apart | **None tried** |
| K58: the guides run out of time | Repeated on one core. The load runs flat out, and a newcomer on the same core does a founder's work for each block with a founder's share. It applied about 3.1 blocks a second while the chain made 2.7. A validator with no more processor time than the chain takes cannot catch up by blocks | `make test-guides` gives the two tests the machine. They take 51 s on eight cores. Their limits and load are unchanged |
| K59: `TestALiarsBatchesDoNotCostAnHonestProposerItsTurn` | A paused proposer loses its turn with no liar's help: the control lost three of six | It runs on the simulated clock. It loses 0 and 2 turns, and 5 with lanes never held back |
| K59: `none-variety` | One run of four had no account stripped as dust. Its only trade was signed by a key whose grant, 2.5 s before, had not committed | It tries five more times with its own key. Three runs of three passed. Blocks of many seconds could still lose an effect |
| K59: the screen's test of a halt | By reading, it fails if the browser stands still for 0.8 s at one moment | **None tried** |
| K59: the tests that wipe three disks of four | They passed in the dense run | None |
| `TestLiarsThatDripABlocksBatchesDoNotResetTheBook` | It took 12 and 15 s of its 15, for lack of processor time | The simulated clock: 4 and 6 s, and one network where it allowed eight. With its fix undone it takes 29 s there, and 22 and 26 s in real time |
| `TestLiarsThatSpendTheirCreditDoNotStopTradingForGood` | It gave up waiting for three lanes to be out of credit at once. Inferred: that lasts 3 s, and starved validators take the lanes' batches further apart | The simulated clock. **With `9-spent-credit.patch` it passes there, and passed twice in real time too,** so it no longer guards that fix. The adversary has the scenario `spenders` for it, and [a small test guards each rule](changed-tests-since-4c3007b0.md#spent-credit) |
| `TestAnObserverLeavesAnUpstreamThatLies`, orders dropped | The observer could not assure the cancels within its wait, and rightly answered `unknown_outcome` | After that answer it sends new cancels. `TestAnUpstreamThatDropsCancelsCausesNoDoubt` keeps the old demand, on the simulated clock |
| The replaced founders, the pace that returns, the rollout, and turns in a row | They passed in the dense run, the last with 9 s of its 15 | None. On the simulated clock the last passed with its fix undone, and failed in real time, so it stays in real time |

The first two tests to be simulated each gave the same log, byte for byte, on four cores and on eight. A change to the validator can still change what they do.

`make regressions` does not starve its tests. No real-time test of over 20 s averaged more than 1.3 cores in the dense run, and the 19 slow tests of the ledger, the matcher and the checker need
about 130 core-seconds in all. So they were not moved apart.

## Pebble's pooled channels in `internal/store/kv`

One of four runs of CI ended that package with "send on synctest channel from outside bubble". Pebble keeps a table writer's channels in a `sync.Pool`, so one that a case of `TestAVoteNeverQueuesBehindBulkWrites` had made
could reach the next case's bubble. The test now empties the pools on both sides of each bubble, as do the other tests that have Pebble write in one (`bubble.EmptyPools`). Its limits are unchanged.
