# Bugs

Each bug found by a test, a fault run or a review, with its regression test.

- **Honest cuts were refused as not level, with no liar present.** A six-fault storm on 13 validators gave 32 empty blocks and
  9.8% stale fills. After a few empty blocks every book counts as current, so validators whose gossip lagged proposed and lent
  stale cuts; and f+1 refusals ended a round that the rest would have signed. Now a validator that the adverts show to be behind
  borrows, lends nothing and abstains. `TestAValidatorThatLacksGossipBorrowsThoughItsBookIsCurrent`,
  `TestLiarsAndOneMistakenWitnessCannotCutARoundShort`.
- **Books waited for ever for a committed block whose batches nobody held.** Simulator: 14 of the first 100 seeds. A validator
  counted as keeping a block if it had not pruned it, even though it was itself waiting for it. So wiped validators, or the
  survivors of a block's witnesses, kept each other from giving up, and neither a checkpoint nor a reset was ever sought. Now only
  books that have followed a block count, and a book gives up after 10 s in which a quorum is heard and fewer than f+1 hold it.
  `TestWhenABlockIsForgotten`.
- **A reset used the signature of a validator that had since found a book.** Simulator: 1 seed in 2,000. Only a block that is not
  empty voided such a signature, so f+1 living books were thrown away. An honest proposer now uses one for 2 s, and signers repeat
  theirs. A signer may still recover while the reset is voted on, and a lying proposer may keep signatures until the next block
  that is not empty. `TestAValidatorThatStopsSigningNoLongerCountsForAReset`.
- **Overload stopped trading, and it did not come back.** Lanes admitted by a constant, verification fell behind, and honest cuts
  were refused as not level ([figures](../decisions/ordering/overload.md)). `TestAdmissionFollowsWhatBlocksCommit`, `TestOnlyAThirdOfThePowerCanStrainAValidator`.
- **A funded flood stopped trading for 7 to 14 s.** A validator's own batches skipped the queue for verification, so once that was long every
  witness found its own lane left out ([figures](../decisions/ordering/overload.md#why-funded-floods-stopped-trading)). `TestCutsStayLevelWhileVerificationFallsBehind`.
- **A few funded accounts could fill a lane** with orders or cancels, and everyone was then refused alike.
  `TestAFloodIsShedBeforeOtherAccounts`, `TestWhenCancelsAloneAreTooManyFewOrdersPass`.
- **A cut went back to full size after every success**, however slow matching was. Found by reading. `TestCutsFollowHowFastMatchingReallyIs`.
- **Replays multiplied the load by n, for free.** A validator remembered only what it had itself received.
  `TestCopiesOfWhatOtherLanesCarryGetLittleRoom`.
- **Replaying a trader's old cancels spent its allowance for new ones.** Found by reading.
  `TestReplayedOldCancelsDoNotSpendTheirAccountsAllowance`.
- **Forgeries took the cores and the queue that honest signatures needed**, and envelopes were verified only to be shed.
  `TestForgeriesShutOutOnlyTheirOwnConnection`, `TestWhatWouldBeShedCostsNoSignatureCheck`, `TestAStreamOfNothingButRefusalsIsSlowed`.
- **Sixteen requests took 3.4 GiB.** Each was 6 MB of empty list items, counted only after decoding; now 221 MiB. Undecodable and
  oversized requests also had no refusal code. `TestARequestThatCannotBeReadHasARefusalCode`.
- **Idle API connections killed a validator.** With a limit of 256 open files, 400 sockets left none for the write-ahead log.
  `TestConnectionsLeaveHalfOfTheOpenFiles`. HTTP/2's buffers could also have held 64 GiB outside the byte budget; now 4 GiB (no test).
- **Strangers sitting on the consensus port kept a returning peer out.** `TestStrangersCannotKeepAPeerOut`.
- **One $10 deposit could leave a dead-man switch in the book every block**, each for 30 days, by moving from account to account.
  Found by reading. The last case of `internal/core/match/testdata/rules/dead-man`.
- **A consensus port in use had no code and left a data folder behind**; the other ports had two different codes, and a mistyped
  command none. `TestAPortInUseOrAStrayWordHasACodeAndChangesNothing`.
- **Withdrawals were paid in full while custody was short,** so the last to leave bore all of the insurance fund's debt. Found by the
  ledger's author. Now each bears its share. The example "When custody is short" in `docs/trading`.
- **An account was closed, keys and all, if it made any payment and was wiped out later in the same block.** Found by the ledger's model
  (seed 1799076165). Now only the payment that empties an account closes it. `internal/core/ledger/testdata/accounts`.
- **Revoking an expired key succeeded or failed by whether a later grant had tidied it away.** Found by the model. Now it is always
  refused. `internal/core/ledger/testdata/accounts`.
- **`docs/trading` left out** that a refused action uses up its ID, and that a trading key cannot send a deposit; both found by the
  model, which now holds the ledger to them. It also lacked the rounding of impact prices.
- **The history checker passed a liquidation that sold too much, and a haircut that the fund could have paid.** Found by planted bugs.
  Two new cases in `TestEveryCorruptionIsCaught`, and the patches `liquidates-everything` and `haircut-without-cause`.
- **A power cut while Pebble opened could leave a store that never opens again.** Simulator: 1 seed in 20,000. Pebble creates a
  manifest and then a marker that names it, and syncs their folder only after both. On a disk that kept the marker alone, the validator
  would have set its data aside as damaged. The archive now syncs the folder first; CometBFT's stores were not examined.
  `TestAManifestIsDurableBeforeAMarkerNamesIt`.
- **A validator on an old disk could end its doubt too early.** If for five seconds it heard only from a third that stood at its own old
  height, it never doubted the later heights at which it had really signed. Found by [review](../runs/reviews/fault-audit.md), not seen in a run. Now the
  first quorum to answer sets the doubt again. `TestFenceDoubtsAgainWhenAQuorumAnswersLate`.
- **A trader could be told of a withdrawal, and then be refused its receipt.** A block is shown before it is saved, and only saving
  indexed its withdrawals. Found by `TestMoneyComesAndGoes` on a busy machine. `TestAWithdrawalIsFoundBeforeItsBlockIsSaved`.
- **A port just found free was in use.** The first guess was two test processes racing for it. In fact the trial listener lived on in a
  child that another goroutine had forked but not yet exec'd. Ports are now tried by dialling.
  `TestAPortIsFreeEvenWhileProcessesStart` failed at least 9 times in 10 before, and never in 10 after.
- **19 forked lanes and 20 validators without gossip stopped trading for 27 s, and for 30 s more after the faults ended.** Found by
  `workloads/audit/lying-and-lagging.toml`; [the causes](../runs/reviews/fault-audit.md#the-failure). `TestABacklogIsLevelForAWitnessOnTheOtherBranch`,
  `TestAForkThatOneHasSeenIsShownToTheOthers`.
- **Slow votes passed for overload.** With 19 of 60 down at the peak, a block committed 1.3 s after its cut, so whatever was sealed
  just after the cut looked left behind, lanes shrank their windows, and 5% of messages were refused though cores were to spare.
  Lateness is now measured at the cut's time. `TestSlowVotesAreNotOverload`.
- **One validator's suspicion failed the round for all.** With exactly 41 up, a proposer that anyone passed over got no block, and
  blocks came 6.5 s apart. Now a majority must suspect it. `TestOnlyAMajorityPassesAProposerOver`.
- **A client that failed over was slowed for resending.** Its copies were refused, 64 refusals in a row paused its stream, and its new
  requests came late or were refused ([figures](../decisions/consensus/large-blocks.md)). `TestResendingAfterAFailoverDoesNotSlowAStream`.
- **New envelopes could be taken for copies and refused**: a few by a Bloom filter's errors, and every EIP-712 request, whose signature it did
  not read. Both found by reading. `TestNewEnvelopesAreNotTakenForCopies`, `TestARequestIsACopyOnlyOfItself`.
- **A validator that fetched the first block was disconnected**, with "LastCommitRound must be -1". Seen in the logs of an audit run. The
  first guess was that height 1 had gone to round 1. In fact CometBFT, while it ingests any block, announces that block's commit as the one
  before, which its own peers refuse at the first height. The engine now mends that message. `TestFetchingTheFirstBlockCostsNoConnection`.
- **Orders that could never rest took memory for good.** The sharded matcher stored an order's evidence before its turn, even for a replay, and the
  arena never shrinks. Sixteen accounts of $10 mapped 140 MB in four blocks of 262,000 orders, fed straight to the matcher. Found by review. Now an account gets that for
  no more orders than it could have resting. `TestAFloodFromPoorAccountsDoesNotGrowTheBook`.
- **One deposit could collect the allowances of many nearly empty accounts**, if it moved by trades and not by payments: 256 actions each, where 1 was
  due. Found by review. Now a fill empties such an allowance, as a payment does. `TestMoneyTradedIntoAnAccountBringsNoAllowance`.
- **A validator could lose a batch of its own.** When its queue in the inbox was full, the newest batch went straight to the store. Nothing linked it to
  the lane there, so it was dropped after 20 blocks; peers with queues as full would have asked for it in vain. Found by review, and not seen in a run.
  Now the oldest goes ahead instead. `TestAFullInboxLosesNoneOfAValidatorsOwnBatches`, which now commits blocks meanwhile.
- **Other askers could push a checkpoint off the shelf 18 blocks after it was written**, where a download at the peak takes 5 to 19 s. Rationing allows
  bursts, and donors still kept three. Each failure would add to the victim's debt, and let liars drip for longer. Found by review. Donors now keep eight.
  `TestLiarsCannotPushACheckpointOffTheShelfWhileItIsFetched`.
- **A stall slowed the streams of honest makers**, and so their cancels. After 5 s with no cut a lane refuses orders, and it did so with the error that the API
  had just stopped excusing. Found by review. That error is now only for an account that has had its share. The flood was not measured again.
  `TestAStallIsNotBlamedOnAnAccountThatHasNotHadItsShare`.
- **Relayed block parts made every honest proposer decline its turn**, and **a wiped quorum began a second chain** while it held a commit of the
  first. Both found by review ([the account](../decisions/consensus/whose-word-counts.md)). `TestRelayedHeightsDoNotSilenceProposers`, `TestNobodySignsAtAHeightProvenToBeDecided`.
- **One or two liars could crash honest validators at every start, commit an invalid block, or slow every restart with double votes.** Found by review
  ([the design](../decisions/consensus/block-intake.md)). `TestTwoEncodingsOfOneBlockStopNobody`, `TestABlockThatCommitsIsValidForEveryone`, `TestDoubleVotesLeaveNoLastingCost`.
- **A block could name any validator as its proposer, and an old double vote could be replayed with any date.** Found by review.
  `TestABlockCannotBeProposedInAnotherValidatorsName`, `TestADoubleVoteIsReportedOnceAndDatedByItsBlock`.
- **A restarted validator could wait for ever in the prevote step**, if its old prevote and a quorum's had been counted before it got there. Found by a
  test of poisoned logs. `TestPrevotesThatOutliveTheirLogsEndTheirRound`.
- **Liars could stall a height by locking one honest validator**, and four lesser defects of restarts. Found by [the adversary](../decisions/testing/adversary.md#what-else-it-found),
  where each is listed with its test.
- **A height could stay undecided for ever** behind a lock that CometBFT failed to release, **one message could take 7 GiB to decode**, and liars had
  three ways round the forwarding of locks. Found by [a second review](../runs/reviews/second-protocol-review.md), where each is listed with its test.
- **A stop that the index had passed stayed armed for a block, if a trigger had filled its entry.** Found by [the audit](../runs/reviews/earlier-checks-of-promises.md#what-the-earlier-runs-found).
  The script `exits-armed-by-a-trigger` guards it.
- **A vote was never made up if the remote signer reconnected just after it failed.** A chain that needed that vote then waited for ever. Found when
  `TestVotesMissedWithoutASignerAreMadeUp` timed out once. Under stress 7 networks of 384 stalled before the fix, and none after. `TestAVoteIsMadeUpEvenIfTheSignerIsBackAtOnce` guards it.
- **After a disaster, a validator on an old disk prevoted twice at a height long decided.** Adversary seed 1161, on 28da910. Six of seven validators lost their
  disks at once. The first quorum to answer one of them had all lost theirs, so it took the chain to end at height 2. It then got two blocks from the survivor, and voted
  at height 5, 24 ms before that survivor's answer came. A restart now waits up to a second for every peer. A survivor that is slower still can be missed.
  `TestARestartWaitsAMomentForThePeerThatKeptItsDisk`.
- **A proposer spent its turn waiting for a witness that had dropped its request.** Adversary seed 57, with the first deadlines. A witness held a request for a round that it
  had not reached for only 500 ms, and the proposer does not ask again. It now holds it for 3 s. The height then reached rounds that cannot be skipped, where restarted
  validators waited out dead proposers whose connections they had never seen close. Those now count as disconnected. The seed passes, and there is no other test.
