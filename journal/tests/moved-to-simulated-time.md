# Tests that moved to simulated time

These 48 slow tests now run on the adversary's clock and network ([why](../decisions/testing/one-pool.md)). Their source did not change. None had the race detector before, so it loses nothing.

**The check.** For each, the commit that added the test was found. That commit's tests were compiled with its parent's product and with the simulated runtime, and the test was run there with `HALYARD_SHOW_BUGS=1`.
Each failed, with the last message below. So this shows the test as it was first written, on the code that had the bug. It does not show today's text of the test on today's code with the fix taken out.

| Test | The fix | Without it, in simulated time |
|---|---|---|
| `TestABookThatCameAsACopyIsEnoughByItself` | fe545c91 | validator 0 has the orders [], and before had [id:1893456000307848  market:"M0"  side:"sell"  price:"1000"  … |
| `TestACancelThatOnlyOneValidatorHasOutlivesItsStateSync` | aaa07218 | the order is still open: |
| `TestACommittedTransferHasAnOutcomeAfterEverySavedBookIsLost` | d4cbd5cb | block 4 moved the money, and no validator has its outcome: not_found: not_kept: this validator does not have … |
| `TestACommittedTransferHasAnOutcomeAfterEveryValidatorCrashes` | 333654cd | block 4 moved the money, and no validator has its outcome: not_found: not_kept: this validator does not have … |
| `TestACutOffValidatorDoesNotCallACancelledOrderOpen` | 1c8691d4 | block 5 has cancelled the order, and GetOrder then says "resting", with height 0 and no error |
| `TestAKillWhileDataIsMovedDoesNotPartTheStores` | cc10422f | block 11 was shown and no byte is wrong, but after three starts the validator is at height 0, with its stores … |
| `TestALiarCannotKeepOthersFromTheLastHonestBook` | f48ab065 | validator 0 has had no book for 90 s: |
| `TestALockThatOnlyALiarHoldsDoesNotHaltTheChain` | 56b8f0e7 | validator 3 ended at height 5, round 32, with {Current:false Proven:4 SitsOutTo:6 AwaitsStatusPoll:false … |
| `TestALockWhoseBlockWentWithTheDiskDoesNotHaltTheChain` | 56b8f0e7 | validator 3 ended at height 5, round 33, with {Current:true Proven:4 SitsOutTo:0 AwaitsStatusPoll:false … |
| `TestANewDiskGetsTheOlderBlocksOfARestoredChain` | fceebc14 | the test could not be set up: gave up waiting for the new disk to get a block that every peer has whole |
| `TestAQuorumDecidesABlockAgainWhoseOnlyCommitWasWiped` | 4fd03bc9 | validator 3 ended at height 5, round 1, with {Current:false Proven:4 SitsOutTo:6 AwaitsStatusPoll:false … |
| `TestARestartedObserverKeepsItsBookAndItsListsOfOrders` | 8cb35008 | the list of orders is {"status":"unavailable","response":"not_kept: this validator's history has a gap from … |
| `TestARestoredArchiveTakesAwayNoBlockThatWasJumpedOver` | 4f8e76de | the transactions of block 37 are no longer served |
| `TestAStoreThatIsReplacedWhileEmptyIsMarkedOnceFilesHaveMovedThere` | 49c62a8d | Should be true |
| `TestATornCopysNewestBlocksAreNotGivenUpUnasked` | add6fb25 | Should be true |
| `TestAValidatorKnowsThatItsLaneWaitsThoughItsDataIsReplaced` | 1e0960dc | after three restarts and a wipe the validator does not know that its cancels may be late |
| `TestAValidatorWhoseStoreLacksFilesMakesNoOtherSpare` | b397c984 | Should be false |
| `TestAValidatorWithAnOlderEngineFetchesTheBlocksBetween` | fceebc14 | gave up waiting for the transactions of the fill's block: not_found: not_kept: this node has the fills of … |
| `TestAWipedQuorumRecoversFromItsOnlySurvivor` | ae0e9c0e | all four validators have been up for 40 s, and the chain is still halted: |
| `TestAWipedValidatorDoesNotSayThatThereWereNoFills` | 39e49ef4 | PastFills(1, 5) gives no fill and no error, but block 5 has one |
| `TestAnEmptyBookFromAnOldLedgerDoesNotHoldUpTheReset` | 5cf82e8b | a quorum has been back for 45 s, and every block is empty: |
| `TestAnEmptyMountPointStopsAGoAhead` | 7e51438e | An error is expected but got nil. |
| `TestAnEmptyMountPointStopsAGoAheadOnAnEmptyDisk` | 7e51438e | An error is expected but got nil. |
| `TestAnObserverDoesNotCallAnOrderRefusedOnALiarsWord` | 45f7a0b6 | the order is in the book, but the observer answered 503 {"status":"unavailable","response":"overloaded: no … |
| `TestAnOutcomeThatAClientWasToldSurvivesAPowerCut` | 333654cd | a client was told "cancelled" at height 5, and now no validator has that outcome: not_found: not_kept: this … |
| `TestAnUpstreamThatPadsItsLedgerCannotKeepAnObserverFromStarting` | 45f7a0b6 | with an honest upstream up, the observer has not served for 40s: it is at block 1 of 490, and to cancels it … |
| `TestAnUpstreamThatSendsBlocksInBurstsCannotHoldAnObserverBack` | 45f7a0b6 | with an honest upstream up, the observer has not served for 15s: it is at block 594 of 680, and to cancels it … |
| `TestCrashesOfOneValidatorAtATimeDoNotEndTrading` | e6d3e3e1 | never more than one validator was down, and validator 3 never stopped, but its book was reset to 0 orders |
| `TestHyperliquidHistoryHasNoSilentHoleAfterAStateSync` | 39e49ef4 | it answers 200 with 0 entries, and a validator that never stopped has 2 |
| `TestNewObserversGetTheFinishedOrdersOfThePast` | 8cb35008 | the list of orders is {"status":"unavailable","response":"not_kept: this validator's history has a gap from … |
| `TestOneLiarAndOneWrongClockDoNotStopTradingForGood` | 8832d33d | no cut has committed for 20s: the ledger's time is 8760h0m0s ahead of every clock, and the next cut must be … |
| `TestOneLyingUpstreamCannotKeepACancelFromTheOthers` | 45f7a0b6 | the order is open 8 s after its cancel, to which the observer answered ["replayed" "replayed" "replayed" … |
| `TestOneUpstreamThatDripsAFalseLedgerDoesNotHoldUpAnObserver` | 45f7a0b6 | after 20 s the observer is at height 1, though its honest upstream is at 212 |
| `TestOrdersCommitThoughMostOrdersPortsAreCutOff` | ecb37ccc | the test could not be set up: gave up waiting for the outcome resting |
| `TestProposerIsNotTimedWhileAQuorumIsStillInTheRoundBefore` | e17f8c0d | the honest proposer lost its turn to validator 3, and was blamed 2 times |
| `TestRestingOrdersSurviveACleanRestart` | 333654cd | block 4 proved that an order rests. Nobody cancelled it and no disk was lost, but the book has 0 orders |
| `TestRestingOrdersSurviveARestoreFromACopyOfARunningValidator` | 00ef63ce | validator 3's book has 0 orders, want 2 |
| `TestTheArchiveOfARunningNodeHasTheLastBlockOfAHaltedChain` | 45ff0760 | a copy of the observer's archive lacks the newest blocks |
| `TestTheBookOfAValidatorThatJumpedIsEnoughByItself` | 77986509 | validator 0 has the orders [], and before had [id:1893456000307848  market:"M0"  side:"sell"  price:"1000"  … |
| `TestTheBookSurvivesOneLiarAndOneLostDisk` | 919f36b7 | one liar and one lost disk have dropped every resting order |
| `TestTheChainResumesFromOneSurvivorThatHasPrunedItsBlocks` | ae0e9c0e | all four have been up for 35 s, and the chain is still halted at 141. Their heights are [141 0 0 0] |
| `TestTheColdStoreStopsAGoAhead` | de466895 | An error is expected but got nil. |
| `TestTheWaitForWitnessesAfterARestartIsNotHeldAgainstProposers` | df6a4ad2 | validator 2 is suspected, though nobody could have witnessed its block |
| `TestTradingResumesAfterACrashOfAllJustAfterAReset` | 5cf82e8b | gave up waiting for twelve blocks after the reset: <nil> |
| `TestTradingResumesAfterARestoreWhileAValidatorIsDown` | b164c96e | trading has not resumed |
| `TestTradingResumesAfterAStopOfAllJustAfterAReset` | 5cf82e8b | gave up waiting for twelve blocks after the reset: <nil> |
| `TestTradingResumesWithCancelOnlyBlocksHoweverQuickTheRestart` | a6e8d733 | trading resumed with block 7, which is not cancel-only |
| `TestValidatorsThatLostTheirDisksDoNotRevertAFill` | abb2dcbf | the chain has forked: block 20 was confirmed with 1 fill, and a quorum has signed another with 0 |

## Tests that stay in real time

These pass in simulated time too, but were not seen to fail there, so they did not move.

- **They passed on the parent as well.** Most came in a later commit than their fix, or are controls: `TestADamagedOrOldSavedBookIsHarmless`, `TestAPruningObserverGetsOldCandles`, `TestASecondPowerCutDuringTheReplayLosesNothing`, `TestOrdersStopsTWAPsAndADeadManSwitchSurviveAPowerCutOfAll`, `TestTheBookOfAValidatorThatJumpedOutlivesARestartOfAll`, `TestTradingResumesAfterABacklogThatCameInConflictingOrders`, `TestTradingResumesAfterABacklogThatCameInOneOrder`, `TestTradingResumesWithOneBookLeftAndNoValidatorDown`, `TestTradingResumesWithOneBookLeftAndOneValidatorDown`, `TestTradingResumesWithOneValidatorDownAfterOthersRestart`, `TestValidatorsOneBlockBehindKeepTheirBooks`.
- **They do not compile without the fix:** `TestACopyOfTheStoreThatHasOnlyItsMarkStopsAGoAhead`, `TestACopyThatIsHalfReadStopsAGoAhead`, `TestACrashDoesNotMakeAValidatorForgetItsLock`, `TestAFailedSearchIsToldToTheOperatorAndThePeers`, `TestAReceiptOutlivesKeepBlocksAndTheReplacementOfEveryDisk`, `TestARestartBesideABareMountPointDoesNotMarkIt`, `TestARestoredLedgerMustBeTheOneThatItsCommitProves`, `TestAStoreThatIsLeftOutOfTheSettingsStopsAGoAhead`, `TestAStoreWithFilesNeedsTheMarkOnlyIfTheDiskRemembersIt`, `TestAValidatorKnowsThatItsLaneWaitsAfterASecondRestartInAHalt`, `TestAValidatorThatHasLostItsBlocksMarksNothing`, `TestAWithdrawalsReceiptOutlivesKeepBlocks`, `TestAYoungNetworksEmptyStoreStopsNoGoAhead`, `TestOneHonestBookIsEnough`, `TestReplacingDisksOneAtATimeLosesNoCommittedBlock`, `TestReplacingOneDiskAtATimeLosesNothingThatWasCommitted`, `TestTheChainResumesFromACopyOfARunningValidator`, `TestTheChainResumesFromAnObserversArchive`, `TestValidatorsGetBackThePastThatOneHasSetAside`, `TestValidatorsGetBackThePastThatOnlyAnObserverHas`, `TestWhatARestoreSetsAsideStopsAGoAheadOnlyIfItMayHoldABlock`.
- **It failed in its set-up,** which proves nothing: `TestACopyWhoseBookIsOlderThanItsBlocksKeepsEveryOrder`.

Tests of memory, of the cost of work, of real sockets' limits and of real processes were not tried, or do not run there.

## Tests that changed as protocol 4 opened

`TestADecreesFile`, `TestADecreeBeginsItsCharterAfterTheNotice`, `TestALedgerOfALaterProtocolNeedsAnUpgrade`, `TestANewProtocolIsRolledOutWhileTradingGoesOn`, one case of the decrees' `money_test.go`
and the storm's `rollout` named protocol 3 as the newest, or 4 as the one that the binary lacks. Each number went up by one, or became `genesis.Newest`.

## A race in a set-up

`TestASignatureThatNeverLeftTheSignerDoesNotHaltTheChain` failed once in its set-up. The victim prevoted at height 6 before the validator that the test looks at had saved block 5.
The test now waits for that block, and still requires that the chain has gone no further. Nobody else has checked this change.
