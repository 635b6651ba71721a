# Review of the tests that changed: consensus, clocks, the pause, fetches and observers

The test of consensus and fetches read every change to an existing test, checker or workload of that part since 76b2f28f. No test was deleted, no workload was changed, and no script of that part was adapted.
**None was loosened to hide a failure.** Two follow a rule that is now weaker on purpose, and one new scenario claims more than it shows.

| Test | Change | Verdict |
|---|---|---|
| `TestTheTimeoutDoublesOnlyOnceLiarsCannotExplainTheFailures` | The doubling is expected after 19 turns whatever the number of unready validators. It was after 9 or 4 with many unready | As exact, but of the new rule. It no longer holds that a network with many unready validators gets a longer timeout early. The new tests of measured timeouts take that over |
| `TestAPauseDependsOnTheGapAlone`, now `...OfProtocol4...` | Renamed only | As strict for protocol 4. Its guard for bugs 742 and 937, that stale reports and a slow lane cannot prolong a pause, does not hold in protocol 5. The new test bounds a reported backlog at 10 s, but has no case of stale reports or of a lane that is read with no report |
| `TestAProposerMayBeLateByTheTimeOfAMatch`, now `...InAnyRound` | 2 s late and not 1 s, in round 2 as well as round 0 | Stricter. It reads the round from one validator's block and not from all, which is the same block |
| `TestOnlyPeersThatHaveLongNotVotedAreSilent` | Real signed votes, and two more cases | Stricter. Every old case is kept |
| `TestAValidatorThatCannotWitnessLeavesItsTurnUnlessManyHaveFailed` | A constant became its value, 4 | The same |
| `TestEveryLaggardMayDeclineButAnEmptyBlockComesAtLast` | One more size | Stricter |
| `TestAValidatorsOwnWorkDoesNotCountAgainstTheProposer`, `TestACertificateKeepsAPeersLock` | Renamed fields | The same |
| `TestAPaymentOutlivesTheRunThatLostAFork` | A revocation beside a cancel must be carried too | Stricter. The order must still be left out |
| The fixtures of `direct_test.go`, `lostvotes_relearnt_test.go`, `budget_test.go`, `order_test.go`, `siege_test.go` and `detour_test.go` | New arguments and options, off or equal by default | The same |
| `TestLiarsThatStopVotingAmongLaggardsDoNotStopFills` | Helpers moved out | The same seeds and size |
| The adversary's `starve` | Its limit of one empty honest block is skipped for the new `dawdle` liars | The same for `starved` and `deserted`. The new `uncaught` lacks that check |
| The adversary's rows | Liars are counted by `MostFaulty`, and turns follow protocol 5's laps | The same with equal powers, and stricter otherwise |
| The adversary's `reportOften` | Reports are dated by each machine's own clock | Stricter |
| `silent-restart.patch`, `lost-disks.patch` | Follow the code | They undo the same rules, by reading |
| The lab's check of a liquidation's limit | Half the maintenance margin while the book reopens, from protocol 5 | Follows the rule: a tighter limit on price, and so no demand to take bids beyond it. Earlier protocols are judged as before |

**The new `fastclock` scenario** draws a clock up to 15 s ahead, but hands prices straight to gossip. A real validator's feed drops every quote once its clock is 10 s off, so the scenario passes where the real system stops trading.
It has one wrong clock, and the older scenario of wrong clocks judges only the recovery. So nothing checks that trading goes on while f+1 clocks are wrong, and it does not always.
