// Package admission decides what enters this validator's lane, and in which order.
//
// The ledger gives the lane a share of the work (see package budget), and pace.go makes
// a rate of that. While traders ask for less, every envelope goes straight into the
// next batch. When they ask for more, envelopes are sorted by what they do (route.go):
//
//   - One that cancels an open order is urgent. It is never refused, and it goes
//     ahead of all others. If there is no room for the placements beside the cancel,
//     the envelope is carried as "cancels only", and the sender is told so.
//   - Any other waits its turn for about half a second at most, or is refused.
//     In a burst or a short silence it may wait for seconds (patience.go).
//     The accounts that send most are refused first. Its cancels are still kept for
//     some seconds, and become urgent if their orders appear (early.go).
//     If they repeat an urgent one, they are carried while the lane has room to spare.
//
// Urgent envelopes cannot grow without bound, because each claims an open order (claims.go),
// and orders are opened only as fast as placements are admitted. Those that set
// a switch or a protection are urgent too, at a bounded rate (safeguards.go).
//
// An envelope that was taken whole enters a lane, or is dropped where its sender can learn of it (fate.go).
// One with an account action is never dropped or left to another lane. If it has no order,
// it takes its turn among the urgent ones, once its account's earlier envelopes have gone.
// One that protects its account does not wait for those if they must wait long.
//
// A bot may send an envelope to further validators as a backup. One with only orders
// is held back, and carried only if no other lane gets it into a block (standby.go).
// So is the retry of a cancel, while blocks are slow (retries.go).
//
// After a restart of all, cancels are kept until the book shows which of them matter (outage.go).
//
// Most cancels that are kept are never carried, so their signatures may be
// left unchecked until they are (kept.go).
//
// To take a cancel is not yet to call it received (standing.go).
//
// The package reads no clock and does no I/O. A Queue belongs to one goroutine at a time.
//
// # Which cancels go first
//
// A validator that is current always takes a cancel of an order that is open or on its way, and passes it on ahead of other
// envelopes. It does so even while the chain is halted. Only a retry that is over a second old, and that another validator
// has passed on already, may be held back until blocks have read past its time. Unless it is flagged as a backup, its account's
// next envelope without a cancel ends that wait. A node that is behind or cut off takes the cancel too. The answer is
// unknown_outcome whenever the node cannot tell that the cancel is safe, as when too few validators hold it or too much waits
// ahead of it.
//
// If a busy validator has not seen a cancel's order, it answers unknown_outcome, keeps the cancel, and passes it on when the
// order appears. It keeps it for 35 s, or about 7 s if it has very many, and through any halt. If the order never appears, the
// cancel gets no outcome.
//
// Cancels that may end nothing can lose their priority:
//
//   - By market, by client id or of everything, and mass quotes. One has priority only if an order lies between it and the last
//     of its kind that had. Of those that are kept, the newest of each kind and signer takes the place of the others.
//   - By ID. A second cancel of the same order has no priority for some seconds, unless only the earlier one was a replacement
//     or could lapse.
//
// A cancel with no priority is still passed on while the validator has room to spare, even in a halt. Without that room it is
// kept for later. The answer is then unknown_outcome.
//
// Setting a dead-man switch, a switch for quotes or a protection has priority too, with or without an open order. Such settings
// may take up to half of a validator's share of the budget. Beyond that, the accounts that send most are the first whose
// settings count as cancels of everything. So do all settings once a halt has left the lane only its reserve for cancels.
//
// # Envelopes with both cancels and placements
//
// If there is no room for an envelope's placements, the answer is placements_shed, and a block carries out its cancels alone.
// The other actions use up no ID and get no outcome, so the same envelope can be sent again. They must not be signed again,
// since every validator has them, and any could still carry them.
//
// A replacement is split in the same way. Its cancel goes ahead, and its new order is placed if the envelope later comes whole,
// through any validator. But it is never split if its old order is protected (has a trigger, is reduce-only or is in a
// bracket), or if its new order has a trigger or is reduce-only. The old order then stays. Such an envelope is never answered
// placements_shed. It is refused, or answered unknown_outcome if the validator has taken some of it. Send the same bytes again.
//
// So a split cancel that arrives before its order waits for it, and ends it on arrival unless it is protected. An account may
// have as many cancels waiting like this as it may use IDs. Any further one acts as a plain cancel does beyond that rate.
//
// # When a cancel is called received
//
// Only a committed outcome says what became of an action. A node may be lying, and a block may refuse what the node let pass.
// For an order, "received" says only that the envelope is in this validator's lane or another's. A crash or a halt may yet lose
// it. For an account action other than a decree, it says that a block has taken the envelope.
//
// For a cancel it says more, and so do replayed and placements_shed. That goes for any envelope with a cancel, a replacement, a
// shrink, a mass quote, or the setting of a switch or a protection in it. An honest node gives these answers only once a block
// has carried out the cancels, or else all of this holds:
//
//   - Two thirds of the validators, by power, have them on disk, and will vote for no block that passes them: 40 of 60, or 3 of
//     4. So they outlive a crash of this validator, or of all.
//   - Their orders end whichever block takes them, even after a halt or a revocation.
//
// The last is not so for these, which therefore wait for their block, and get unknown_outcome in a halt:
//
// Cancel / Why:
//
//   - One that the account's own key has not signed, unless it names by ID an open order that the node saw the same key place:
//     The key may end first, and only its own orders end with it.
//   - A replacement in which either order is protected, or whose old order the node has not seen: A protected order stays if
//     its replacement comes too late.
//   - A wallet's request with expiresAfter: It may lapse.
//   - A wallet's noop or modification: A block may refuse the first, and the first can void the second.
//   - A shrink of an order that is protected, or that the node has not seen: A protected order cannot be shrunk.
//   - The setting of a switch or of a protection: A halt can make it too old, and a block may refuse it.
//   - One whose nonce is over 5 s after the last block's time: A block may find it too far ahead.
//
// An envelope with one of these waits whole. If its block leaves any such action undone, the answer is unknown_outcome too.
//
// A trading key that signed them must not be known to be revoked, or expire within 1.25 s.
//
// If an envelope's placements were shed, the node must also know that a block will end the old order of each replacement in it.
// It cannot if either order is protected, or if it has not seen the old one. The answer is then unknown_outcome.
//
// A taker that comes over 1 s after such a receipt does not pass the cancel. Before protocol 4 that is 1.25 s, and holds
// through fewer faults. If the node cannot tell within 1.25 s, it answers unknown_outcome and still carries the cancels. It
// answers so at once while an earlier cancel is waiting in vain, and for a cancel that it only keeps, because it is busy and
// has not seen the order.
//
// A cancel is never too old, but the setting of a switch or of a protection can be. Without another cancel beside it, it is
// then refused with nonce_too_old or book_reset.
//
// So a cancel's receipt takes three crossings between validators: about 0.3 s (journal/decisions/ordering/claims-and-floors.md)
// among 60 in five regions, in simulation. It may come after its outcome. The cancel itself does not wait. Do not wait for one
// receipt before you send the next cancel.
//
// # Defences: sharing the network
//
//   - Admission follows what the validators can do. How: Blocks carry one budget of work, drawn from what the validators state,
//     and a window bounds what has not committed. Test: TestEnoughHonestBooksKeepPaceWhateverLiarsClaim,
//     TestALaneUnderOverloadCarriesItsRateAndNoMore, TestASmallMachineFindsItsLimitWithinTwoLateBlocks,
//     TestDearWorkIsHeldToShortBlocks.
//   - A liar can put only its own share into blocks. How: Witnesses refuse a cut that reads more of a lane than its credit, and
//     credit cannot be hoarded. Test: TestALaneCannotCarryMoreThanItsRateForLong, TestLiarsEarnNoPriorityByClaimingCancels,
//     TestLiarsCannotHoardCreditByTakingTurns.
//   - Liars' cancels do not squeeze out others' cancels or orders. How: Half of the room for cancels is shared equally. No
//     lane's claim counts for more than a quarter of the budget, and all together for no more than half, except for about 20 s
//     and then a tenth of the time. Test: TestLiarsThatCancelTheirOwnOrdersLeaveRoomForHonestCancels,
//     TestLiarsThatCancelTheirOwnOrdersLeaveRoomForHonestPlacements, TestLiarsThatChurnNowAndThenSeldomGetMoreThanHalf.
//   - Gossip beyond a liar's credit takes no room from others. How: That gossip does not count in the window, and each lane may
//     always use its own share of that. Test: TestWorkBeyondALanesCreditTakesNoRoomInTheWindow,
//     TestALaneMayUseTheFreeWindowAndAlwaysItsOwnPart.
//   - A backlog of signatures does not spoil cuts. How: A validator's own batches wait their turn with everyone else's. Test:
//     TestCutsStayLevelWhileVerificationFallsBehind.
//   - Falling behind makes the work lighter. How: A book that trails checks no trader's signature, and witnesses nothing that
//     it has not checked. Test: TestTrailingBookVerifiesNothingUntilItHasCaughtUp, TestTrailingBookStillFindsAVoidBatch.
//
// # Defences: cancels and stops
//
//   - A cancel of an open order is not shed. How: The cancel goes ahead of other envelopes, without the placements beside it if
//     need be. Test: TestOnlyCancelsOfOpenOrdersPassAFullQueue, TestAHaltedLaneTakesEveryUsefulCancelAndNoOrder.
//   - A cancel that is called received outlives its validator. How: Its receipt waits until it is assured, whichever lane
//     has it. Test: TestACancelIsNeverHeldForAnotherLane, TestACancelIsAssuredOnceMoreHoldItThanCanFail.
//   - Quotes are not taken after a halt, or while cancels are held up in a third of the lanes. How: Blocks are then
//     cancel-only, for a bounded time. Test: TestNothingTakesLiquidityAfterAHaltUntilAQuorumHasReported,
//     TestNobodyCanHoldBlocksCancelOnly.
//   - Quotes are also protected after a halt that is too short for cancel-only blocks. How: A validator that hears no quorum
//     for 1.5 s holds orders until the others have had time to read their sockets, and while cancels from the silence still
//     enter any lane. Every stop is held near the index for its first 5 s. Liquidations do not wait.
//     Test: TestNoTakerIsCarriedWhileCancelsMayBeStuckAtSilentValidators, TestAnOrderFromAPauseWaitsWhileCancelsFromItStillCome,
//     TestNeitherAGapBetweenCutsNorSilenceAloneClosesTheLane.
//   - A stop does not end just because a halt has emptied the book. How: For 5 s after cancel-only blocks or a gap of over 1.5
//     s between cuts, a stop trades only near the index, and otherwise stays armed. Test:
//     TestAStopOutlastsAnEmptyBookAfterCancelOnlyBlocks, TestAStopWaitsForQuotesAfterAShortHalt, the checkers' triggers, and
//     the thief.
//
// # Defences: floods
//
//   - Floods are shed before others. How: The longer the queue, the less of it one account may have. Test:
//     TestAFloodIsShedBeforeOtherAccounts, TestFloodsAreRefusedWhileTradingGoesOn.
//   - An order that is sent to several validators is carried once. How: A validator holds back what its sender flags as a
//     backup, and takes over if no other lane commits it. Test: TestCopiesAreCarriedOnceHoweverSlowTheNetworkIs,
//     TestAStandbyCarriesOnlyWhatTheOtherLaneFails, TestALaneThatPretendsToBeSlowCannotHoldAnOrderForLong.
//   - Checking a signature late lets no forgery in. How: An early cancel is checked before it enters the lane, and unchecked
//     ones have their own room. Test: TestAKeptForgeryNeverEntersTheLane, TestForgeriesCannotCrowdOutEarlyCancels.
//   - Forgeries and replays are cheap. How: A connection earns its signature checks, and a stream of refusals is slowed. Test:
//     TestForgeriesShutOutOnlyTheirOwnConnection.
//   - Callers' memory is bounded. How: See the API's limits. Test: TestTheBudgetKeepsOutLargeRequestsButNotCancels.
//   - A slow subscriber is dropped and can resume. How: It holds only a cursor and one page, which is charged to the budget of
//     bytes. Test: TestASubscriberThatStopsReadingIsDroppedAndCanResume.
//   - Only validators can be peers. How: Every link is encrypted and pinned to a key in genesis. The oldest unfinished
//     handshake makes way for the newest. Test: TestStrangersCannotKeepAPeerOut, and those of internal/mesh.
//
// The admin port, which has the metrics and the profiler, is on loopback by default. A validator's home and data are made for
// its owner alone, and it will not start with a key file that others can read.
//
// # Defences: cheap accounts
//
//   - Free accounts hold nothing. How: An account takes a $10 deposit, and each open order $5. Emptying it removes it, its
//     orders, its dead-man switches and its protection. Test: limits and dead-man in internal/core/match/testdata/rules.
//   - Fills leave no lasting records. How: The records of ended orders are folded. Test:
//     TestWashTradesLeaveNoRecordsButBetweenOpenOrders, TestNoLieAboutSpansOverfillsAnOrder.
//   - Free actions cannot fill blocks. How: Account actions have an allowance, and dust keeps no keys or settings. Test:
//     TestOneDepositCannotFillBlocksWithActions, attacks in internal/core/ledger/testdata.
//   - Cheap accounts cannot keep others out of a block. How: Room for triggers, slices, takers and account actions is shared by
//     equity. Test: go test ./internal/core/match -run Audit, shared-room in its testdata.
//   - Tiny orders cannot keep a richer taker from the book. How: A taker that is running out of room drops dust orders. Test:
//     TestAShieldTakesMoreMoneyThanItsVictimHas, TestAPoorerThiefCannotFillBlocksInFrontOfAStop, and the thief.
package admission
