# Tests that changed with protocol 4's rules of trading

| Test | What changed | Why it is as strict |
|---|---|---|
| `match.TestAStrangerCannotCaptureAnAddressByApprovingItFirst` | The newcomer frees its key before it is paid | It still requires that no order goes to the stranger, and now also that the first payment is refused |
| `compat/test/subaccounts.js`, "lets no other key move its money" | The owner's wallet is no longer required to be refused an order for the subaccount | That is the rule that changed. It still cannot move money, a stranger still cannot trade, and a new case requires its order to end with it |
| `hlapi.TestWithNoBlockTheOutcomeIsUnknown` | Replaced by `TestTheAnswerToAnOrderOrAPaymentOutlastsAStall` | It required the 504 that is the bug. The new one still requires it of cancels, over HTTP and the socket |
| `hlapi.TestAMissedBlockMakesTheOutcomeUnknown` | It sends a cancel. An order's case is `TestAnOrderInAMissedBlockIsAnsweredFromTheBook` | The order now gets its true status |
| `hlapi.TestARequestThatACancelOvertookIsNoReplay`, `TestABatchThatLostOnlyItsFirstIDIsNotSaidToHaveChangedNothing` | They require the block's answer after a stall, in place of `unknown_outcome` | An early `replayed` still fails them |
| `hlapi.TestABugInReadingABlockCostsItsAnswersAndTheHistoryButNotTheValidator` | The lost answer is awaited after its window has passed | The same three results are required |
| `hlapi.FuzzSocket` | It ends its socket after a quarter of a second | An order's answer has no time limit. Each input must still get an answer in JSON |
| `match.TestAgreesWithModel` | Four more seeds, whose wallets count their nonces. The model has the rules for old nonces | The earlier seeds draw the same traffic |
| The lab's checker, the simulator's, and the storm | A request's IOC order may fill for 330 s, and the storm lets a request's order arrive for that long | That is the new outer bound. The 10 s for a wallet that goes on is held by the matcher's model and `TestAWalletThatGoesOnLeavesItsHeldOrdersTheirShortLives` |
| The storm's check of `resting` | A node that was struck may name a later block than the order's first | It answers from its book if it has missed that block. The order must still be open at the named height |
| The storm's genesis | With funding off, it picks an interval whose next payment is half a day away | A day's interval would now fall due at midnight, in the middle of a run |
| `match.TestAnExpiredModificationEndsAQuoteOnItsWayButNotAStop`, `TestAStopOnItsWayIsReplacedAfterAnEarlierReplacementHasExpired` | The wallet sends a later request first | That is now what lets its IOC expire after 10 s. What they require is unchanged |
| `thief.TestAStopMayWaitOnceASmallShareIsUsed` | Its seed is played under protocol 3 too, and the wait is required there | Protocol 4's rules make another game of that seed, in which no stop waits. Both games must keep every promise |
