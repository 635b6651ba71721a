# Fixes of lost data, money and wrong answers, each undone

Each fix between a55afadd and 47117258 must have a test that was seen to fail without it. For those below, no entry said so.
This is the project's own review, by a model that wrote none of them. It leaves out the floors, and the fixes whose entries already record a failure. Those were not run again.

**Method.** Each fault was put back by a small edit, one at a time, and the failure was read. Most edits were behind a switch, so that one build served for all.
With the switches off, that build passed its Go tests. Of the browser's tests, only that of a halt was run so. The browser's ran against real validators, and waited 15 s where they wait 30, but for those of the bridge.
An edit restores the fault, and not the code of a55afadd.

**Two traps.** `simtest.Run` builds its test again from the tree, so an edit in `go test -overlay` never reaches it. And the tests of `cmd/halyard` give their commands a bare environment, so a switch there does not.
Both made a sound test seem weak, until the edit was made so that it reached them.

## What was too weak

| Fix | What was wrong | Now |
|---|---|---|
| Bug 1902: a new connection vouches for no older quote | `TestAStreamVouchesOnlyForWhatItsPresentConnectionHasSent` resets the reader by hand, so it passed when a dial no longer did | `TestANewConnectionDoesNotVouchForWhatTheLastOneSent` dials twice. Without the reset: "Should be zero, but was 20.000035s" |
| Bug 1924: a page cannot tell a halt from being cut off | No test read those words | `halt.spec.ts` does. With the old words it got "Nothing trades, and no money moves" |

Two checks can go with their tests still passing, since another does the same work. They are the limit of `expiresAfter` in `LatestExpiry`, and the gate's own refusal of an edit before protocol 4. The tables undo each with its twin.

## Nonces that count

| The edit | Test | It printed |
|---|---|---|
| `MayBeLate` is false | `TestACountersRequestsAreTakenOnceThroughTwoOfItsCycles` | the gate refuses an envelope: nonce_too_old |
| No `reachBack` | `TestAWalletsFirstRequestMayBeLate` | the order is "none", want "resting" |
| No `NoteActive` | `TestWhatEndsAnOrderOnItsWayOutlastsItsWindow` | Should not be: "resting" |
| An IOC is extended below its wallet's hold | `TestAWalletThatGoesOnLeavesItsHeldOrdersTheirShortLives` | an IOC of 11 s ago is "filled", want "expired" |
| `expiresAfter` is ignored by `LatestExpiry`, the trade and the matcher | `TestExpiresAfterBoundsALateIOC` | expected "expired", actual "filled" |
| Any request may be late | `TestPaymentsAndNativeEnvelopesKeepTheirWindow` | no refusal, for `nonce_too_old` |
| `FirstLateID` is 0 | `TestWhatProtocol3TookIsNotTakenAgainUnderProtocol4` | its replay: "filled" |
| A fill's record ends with the signed expiry | `TestAVoterRemembersAnIOCForItsWholeWindow` | no refusal of the second fill |
| A new account takes unnamed requests from before its opening | `TestWhatAKeySignedAsAWalletDoesNotCountForAnAccountThatItOpensLater` | the order as its own: "dropped nonce_too_old", for "none" |
| The gate dates no counter | `TestACountersRequestsPassAndAreTakenToBeNew` | a date that is 998 ms off |
| It dates every request as new | `TestAnOrderThatWasHeldUpIsNotTakenToBeNew` | a date that is 40 s late |
| An old nonce counts as a counter's next | `TestReplaysOfOldOrdersSpendNoAllowanceOfTheirWallet` | Should not be: 0x0 |

## Answers, feeds and receipts

| Bug | The edit | Test | It printed |
|---|---|---|---|
| 1881 | `isHeld` is false | `TestTheAnswerToAnOrderOrAPaymentOutlastsAStall`, `TestAnObserverThatLosesItsUpstreamHoldsTheAnswer`, `TestALostOrderIsSaidToHaveFailedOnceNoBlockCanTakeIt` | "Outcome unknown", or an answer before any is due |
| 1881 | The limit on writes stays | `TestAHeldAnswerOutlastsTheServersLimitOnWrites` | EOF |
| 1881 | No `recoverResults` | `TestAnOrderInAMissedBlockIsAnsweredFromTheBook` | "this validator lost its book" |
| 1881 | IDs that cancels have used end no wait | `TestAnOrderWhoseCancelCameFirstFailsAtOnce` | Nothing: the request was unanswered at the limit of 200 s |
| 1881 | An order is sent into a stall | `TestAnOrderIsNotSentIntoAStall` | The same |
| 1882 | States beyond the budget are dropped | `TestAccountStatesBeyondABlocksBudgetHoldUpNoEventsAndStillCome` | The socket closed for silence before a state came |
| 1883 | Snapshots take no turns | `TestSnapshotsOfABookTakeTurns` | A snapshot from before its turn, without the order |
| 135 | `rate_limited` for `nonce_too_old` | `TestATrailingValidatorTakesARefusedLateCancelOnceItIsSignedAgain`, `TestReplaysFromAnotherAddressCannotKeepOutALateCancel`, `TestReplayedOldCancelsDoNotSpendTheirAccountsAllowance` | got rate_limited, want nonce_too_old |
| 1940 | A tagged request keeps its place | `TestATaggedRequestIsAnsweredAheadOfThoseThatWait` | the responses 1, 2, 3, for 3, 2, 1 |
| 1940 | Go ignores tags; or puts orders and cancels in one request | `TestNeitherACallNorAnOrdersReceiptWaitsForACancels` | the order's receipt: context deadline exceeded |
| 1940 | Go writes the newest request first | `TestSuccessiveCallsLeaveInTheirOrder` | another call in place of call 0 |
| 1940 | TypeScript ignores tags; needs them; or keeps an answered one | The three tests of tags in `session.test.ts`, in turn | the answers 1, 2, 3; "the session ended before its answer"; a promise that never ends |
| 253 | Each client flags a resend that a block has left out | `TestAResendIsABackupOnlyWhileTheFirstMayBeOnItsWay`, and its like in `outbox.test.ts` | a backup where none is wanted |
| 253 | After another lane's copy, the next envelope is held | `TestUnflaggedEnvelopesKeepTheirOrder` | carried in the order 0 1 2 4 5 … |
| 253 | An unflagged envelope that another lane has shown is held | `TestAResendThatAnotherLaneHasShownIsNotOvertaken` | carried in the order 1 2 … 10 0 |
| 1800 | A leaver gives early receipts | `TestARetiringValidatorsReceiptsWaitForTheirBlocks` | Should be false |

## Storage and recovery

| Bug | The edit | Test | It printed |
|---|---|---|---|
| 916 | A block to which no headers lead is taken | `TestGivenUpBlocksAreNotTakenAfterManyLongerHalts`, `TestACopyFromBeforeWhatIsGoneIsTakenOnceItIsImported` | it has a false one at 2; it has block 1 before the import |
| 1012 | The ledger's record proves no copy's anchor | `TestTheLastCopyIsTakenThoughItsVoterRetiredDuringTheStall` | it consents to a reset, though the true book is on offer |
| 1655 | Nothing is fetched again | `TestANodeFetchesAgainWhatItsStoreHasLost` | Condition never satisfied |
| 1655 | The old reference is not tried | `TestTheOldFileServesIfTheStoreLosesTheNewOne` | block 5 is lacking |
| 1656 | A block's values are read in turn | `TestABlockFromASlowStoreIsSentBeforeItsAskerGivesUp` | "5s" is not less than "4s" |
| 1656 | No page is kept | `TestALatePageIsKeptForItsAsker` | Should be zero, but was 16s |
| 1840 | No record refers to an earlier one | `TestABatchIsWrittenOnceHoweverManyCutsReadIt` | 3 times on disk |
| 1841 | A start syncs every segment | `TestAStartSyncsOneSegment` | 52 syncs, for at most 3 |
| 1860 | A store's ID is not checked | `TestNothingIsSavedToAnotherStore`, `TestAFileDoesNotCountIfTheMountGoesWhileItIsSaved` | The save succeeded |
| 1860 | `Save` does not check it | `TestVolumesStayOffABareMountPointAndMoveOnceTheStoreIsBack`, in its first case, and `TestAStoreThatIsReplacedIsUsedOnceItIsAdopted` | files went to the bare mount point |
| 1861 | No wait between uploads | `TestAFileThatIsNotGivenBackIsSeldomUploadedAgain` | 3,602 uploads, for at most 12 |
| 1862 | A write for each block's terms | `TestTheTermsOfAPageAreStoredInOneWrite` | "14" is not less than "6" |
| 1862 | `Stage` syncs | `TestStagedCutsSurviveALossOfPowerOnlyOnceTheyAreSynced` | height 1 is durable too soon |
| 1863 | An old valuation's block must be read | `TestAnOldValuationDoesNotMakeTheIndexWaitForTheStore` | catching_up |

## The bridge, prices, clocks and founding

| Bug | The edit | Test | It printed |
|---|---|---|---|
| 828 | No deposit is held | `TestADepositToAnothersUnusedAPIWalletGoesBackAfterADay`, `TestAStrangersApprovalCostsANewcomerOneSignature` | a deposit has gone to the key of another's API wallet |
| 828 | A hold never ends | `TestAHoldEndsAfterADayOrAnHourAfterARefundBeginsToWait`, `TestAVerdictFollowsTheLedgerAndNoApprovalBeginsTheDayAgain` | still held after 24 hours |
| 919 | A deployment does not ask for a fee | `TestNoContractIsDeployedForFreeWithdrawalsUnlessAsked` | no error, want status 1 |
| 919 | A founding drops the fee | `TestAFoundingCanSetTheFeeOnWithdrawals` | `join` names no fee |
| 1900 | A batch's gas has no limit | `TestNoCallOffersMoreThanNodesTakeIfItCanHelpIt` | no smaller share to try |
| 1900 | The least batch never shrinks | `TestTheLongerNoBatchIsPostedTheSmallerOneIsSigned` | that batch leaves out withdrawals that wait |
| 1901 | No market needs a validator | `TestNoValidatorMayStopWhoseReportsAnIndexNeeds`, `TestAValidatorIsNeededForTheMarketsThatOnlyAQuorumReports` | it may stop, though only three report prices |
| 1901 | A source's failure is left out | `TestASummaryNamesEachSourceOnceAndSaysWhyItFails` | a summary without its cause |
| 1901, 1903 | No warning of prices; a wrong clock is ready | `TestAFailingSourceAndAWrongClockShowInWordsProbesAndMetrics` | a status without it; "200 ready" |
| 1902 | A new date makes a still book fresh | `TestBooksThatStandStillUnderNewDatesDoNotHoldThePrice` | a price of 60,550, for none |
| 1902 | One moving venue freezes the rest | `TestAQuietMarketKeepsItsPriceForAMinuteWhateverOneVenueSays` | no price at second 11 |
| 1902 | A stream vouches for nothing | `TestOneVenuesOutageTakesNoOtherAway` | reported [0 0] |
| 1902 | It vouches for every quote | `TestAStreamVouchesOnlyForWhatItsPresentConnectionHasSent` | expected "old" |
| 1903 | No clock is wrong | `TestAClockIsWrongOnlyOnTheWordOfMoreThanTheLiars` | not wrong, at 60 s from three peers |
| 1903 | One late bulletin counts | `TestBulletinsThatAStallHeldUpSayNothingOfTheClock` | Should be false |
| 1903 | The gate judges nonces all the same | `TestAValidatorWithAWrongClockBlamesNoNonce` | got nonce_too_new, want catching_up |
| 1904 | SIGHUP stops a node | `TestADeployedValidator` | timed out waiting for the new certificate |
| 1904 | A charter is a new protocol | `TestAPendingCharterIsNotCalledANewProtocol` | "Protocol 3. Protocol 3 begins at height 892." |
| 1905, 1464 | No `CheckFounding`; no `checkSteps` | `TestAFoundingRefusesWhatADecreeWould` | The founding succeeded |
| 1905, 1906 | The floor is $5 million; no word of an empty fund | `TestATenthOfAYoungVenueMayLeaveInAnHour` | $5 million may leave, for $500; the word is missing |
| 1906 | The operator key is in the home | `TestNoOperatorKeyIsLeftInAHomeUnremarked` | `operator.key` among its files |
| 1906 | `addresses` prints the whole config | `TestANewcomerIsGivenOnlyTheAddressesOfAConfig` | that config |
| 1906 | A bare upstream may have any key | `TestAnUpstreamWithNoKeyMustBeAValidator` | A stranger was used |
| 1906 | The screen goes out in the clear | `TestTheScreenDoesNotCrossTheInternetInTheClear` | It was served to a public address |

**The alerts,** by `promtool test rules`. `HalyardNoPrices`, `HalyardClockWrong`, `HalyardObserverNotServing`, `HalyardLastUpstream` and `HalyardPriceSourceFailing` were each made never to fire, and each gave `got:[]` under its name.
So was `BridgeWithdrawalsFree`, and 10 alerts fired for 11. `BridgeLowOnGas` did not fire without its term for the reserve. `HalyardChainHalted` fired wrongly without its exception for observers.

## Edits, and the command

| The edit | Test | It printed |
|---|---|---|
| A dropped edit ends its old order | `TestScripts`, `TestEditsAgreeWithModel` | other outcomes; a statement that differs at height 2 |
| An edit ignores a cancel-only block | `TestAnEditDoesNothingIfOnlyCancelsAreCarriedOut` | other outcomes in that block |
| `Replaces` is true of an edit | `TestAnEditIsNoCancel` | Both cases failed |
| The gate takes it under protocol 3 | `TestAnEditIsRefusedBeforeProtocol4` | the gate says nil |
| A lane does | `TestAnEditIsSoundAndIsSealedOnlyUnderProtocol4` | the wrong verdict under protocol 3 |
| A client takes an edit for a replacement | `TestAnEditThatIsLostOrWithdrawnLeavesItsOldOrder`, and its like in `outbox.test.ts` | In Go: the client cancelled the old order |
| Bug 1921: a client pays `0x…dEaD` | `TestPayeesAndAmountsAreReadAsInEveryClient`, and its like in `payee.test.ts` | It was accepted |
| Bug 1921: the command needs no `--is-wallet` | `mishaps.bridge.ts` | Received function did not throw |
| Bug 1923: the command proves no refusal | `TestMistakesGetStableCodes` | unknown_outcome |

## The screen

The first column is the fault that was put back.

| The fault | Test | It lacked, or got |
|---|---|---|
| A reload forgets payments | The first three of `payments.spec.ts` | "Still on its way: Transfer $111.00", the same for Withdraw, and "Not sent" |
| A reload forgets an order | "an order that was on its way at a reload…" | its entry |
| A payee is not looked up; no tick is needed | "Withdraw refuses an address…" | "That is a subaccount"; got an enabled button |
| An edit is not checked | "an edit that could not be placed…" | "Not enough margin" |
| Under protocol 3 a lost order is not offered back | `edit-under-protocol-3.spec.ts` | "old order has ended, with its exits" |
| A reduce-only order is moved | "a reduce-only order is edited" | the order at its new price |
| A refusal is not made definite | "an order that validators refuse…" | got "Unknown" |
| An exit is cancelled though its entry filled | "an order that liars refuse and pass on…" | the stop |
| A receipt promises payment; a return is a deposit | `mishaps.bridge.ts` | "It is unknown here…"; "Returned withdrawal" |
| Any key is taken | "Add a key refuses a slip…" | "Nobody has the key" |
| A liquidation is silent | "a liquidation is announced…" | the notice |
| "2.500" is taken; no minimum; only cents | "an amount is shown as it is read…" | "can be read in two ways"; "at least $10.00"; got "$0.00" |
| A declined deposit hides later mistakes | `tokens.bridge.ts` | "is not a number" |
| A fee is a transfer; no note of 30 days; one name for exports | "a withdrawal's fee is called one…" | got "Transfer−$1.00"; the note; the days |
| The unit empties the field; is forgotten; a scale's words | "the size's unit keeps…" | the order's value; the unit; "Each of the 5 orders" |
| A second notice; no new name; exits miscount | "a move is one notice…" | got one more entry; the old size; 0.04 for 0.05 |
| Withdraw gives no reason; the banner is late | `halt.spec.ts` | "No blocks are coming."; the banner |
| Hidden intervals; a clipped price; a scrolled chart; a sheet that outlives Back | `frame.spec.ts` | got 252 px; 13 px; 444 px; the sheet |
| Search refuses "Block 323" | "search takes what people write" | `#/block/323` |

## Not undone

Every fix has a test above, or in its entry, that has failed. Not every test or assertion has.
Those that have not include two of the tests on geth, the other forms that search reads, and "the end is told of a payment or an order that never arrived".
