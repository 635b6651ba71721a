# Tests that were changed between 4c3007b0 and a55afadd

The rule and the method are those of [the first such check](changed-tests.md).

## The fixes since 4c3007b0

This is the project's own review, by one who wrote none of these changes. It read the difference in every test, checker, rig and patch that lost or changed a line.
No file in `workloads/` changed, no seed was changed, and no time limit was made longer. Verdicts come from reading, unless a run is named. No defect was planted.

### The last copy of the book

[The second fix of bug 734](../bugs/fixed/recovery/bug-734-a-validators-book-on-retired-keys.md) deleted `TestTheLastCopyIsTakenThoughALeaverSignedIt`, which was meant to stand, as was P92. **The test was not wrong, and its case now fails.**
Run again, the validator consents to a reset after 4 s, while an honest peer offers the true book. P92 says that the book is not reset while one honest validator in touch has it.

The test cannot pass beside `TestRetiredKeysGiveAValidatorNoBookThoughNoOtherComes`, since the true copy and the false one have the same f+1 signers.
So a wrong answer was traded for a rarer loss, of which traders are told. It takes a last book whose anchor has too few signers that still sit: one that was just fetched, or that 4c3007b0 wrote.
That became [bug 1012](../bugs/fixed/recovery/bug-1012-last-copy-that-a-leaver-signed.md). The test is back, and [passes on another chain](#expected-failures-that-now-pass).

### Made strict again

| Test | What had been lost | What was done |
|---|---|---|
| The last copy | No test had a validator take a copy that a leaver helped to sign. `TestAnAnchorOutlivesItsFirstSigners` only counts signatures | `TestTheLastCopyIsTakenThoughALeaverIsAmongItsSigners` has the old limits and the old liar, and passes. Its anchor has one more signature, so it restores only part |
| `TestRetiredKeysGiveAValidatorNoBookWhileTradingGoesOn` | Any consent to a reset was allowed before the true copy came | The false copy may not bring consent before the usual wait. It passes |
| The storm's `ready` | It gave a go-ahead on request after any reboot of all, though a brief one is promised to need none | It gives none after a mere reboot of under 20 s with the usual notice. `reboot` and `records`, seed 5, strike all four and pass. `power` and `flicker` were not run. That promise has [since gone](#go-aheads), and this rule with it |

### Weaker, and left so

| Test | What is no longer required | Why it stays |
|---|---|---|
| The last copy, with only f+1 signers | That it is taken | Above |
| `TestRetiredKeysGiveAValidatorNoBookWhileTradingGoesOn` | No consent in the 80 s before the true copy | Only the false copy held that consent back |
| Four tests of restores in `internal/node` | Resuming with no operator when every record is lost | Bugs 800 and 904. Each must ask, gets one go-ahead, and gets none at a restart. P41, P97 and P118 were narrowed alike, and [later again](#go-aheads) |
| The storm | The same when every record is lost or copied, after a long reboot of all, and after any reboot of all in a run with decrees | The same. Those runs have a notice of 4 s |
| Tests that resume a devnet | They cannot see a needless go-ahead | A devnet now gives its own |
| `TestCopiesAreCarriedOnceHoweverSlowTheNetworkIs`, `TestAStandbyCarriesOnlyWhatTheOtherLaneFails`, and the deleted `TestAStandbyThatHearsNoGossipGoesByFetchedOutcomes` | That copies of a cancel are carried once | Bug 836: no cancel is held. The last was tried with an order and fails, since that rule was only ever for cancels |
| `TestAStandbyCarriesEveryCancelOfAnOpenOrderThatItCalledReceived` | That a second cancel is received. In a run only the first is, so it shows little | The second is shelved, which `TestACancelThatIsShelvedWhileItsOrderIsOpenIsNotCalledReceived` covers |
| The two models, the two checkers, and tests on the usual genesis | Protocol 2's rules, which a network keeps until its decree | They follow the newest protocol. Six recorded chains pin protocol 2, one of them new |
| `TestVotersRefuseAnswersThatNobodyAskedFor` | That voters refuse the first bit | It now tells of a far cancel. A false one only raises the floor of a reset |

### These stand

| Change | Verdict |
|---|---|
| The other two tests of the last resort | One now requires a refusal. The other tested a wait that is gone |
| The storm's P51, and the lab's `trading` | Stricter. The storm's new schedule changes no old one's draws |
| The checkers' and models' rules of protocol 3 | As strict for the new rules. Old seeds are kept, and new traffic has tests of its own |
| Three tests of held cancels became `TestACancelIsNeverHeldForAnotherLane` | Stricter: at once, in place of a bound |
| Two rows of `TestACancelOutlivesAStateSyncWhereverItWaits`, and two tests' set-ups | Put back, both rows stop at "it did not wait". The place is gone |
| The gate's two tests of restarts | Each assertion is in `assurance_test.go` |
| Three tests of forgeries, on a stopped clock | The same assertions. The check that a connection regains each second has its own test |
| Two tests of liars take `replayed` for a receipt | As strict. The race is judged as before |
| `TestACandleThatSpansAGapIsNotSent` | As strict on candles, and it requires the close. Its three updates only marked how long to listen |
| `TestAnyWrongByteIsFoundOrHarmless` | Stricter. A whole volume of another version is still refused |
| The twin's go-ahead; removing `seats` in the tests of seats | The twin is the forger. Without the removals those tests would have become easier |
| `--vouch` in the trials of upgrades | It does what agreeing did |
| Three patches also undo a new defence | Needed to plant the same bugs. They were not run here |
| The adversary's marks on each disk; its new messages; the checker's operator keys | The rigs were behind. No judge's rule changed |
| `withColdBlocks`; an hour's `replayWait` in the test of streams out of turn | Set-up only. The first now makes the hole that its tests need. The limit of 4 s has its own test |
| `known_issues_test.go` | Stricter: each open bug needs an expected failure |
| The next protocol is 4; new fields and signatures; moved helpers in the bridge's, the screen's and the command's tests | No assertion was lost |

### Earlier weakenings

| Known as | Verdict |
|---|---|
| K45: eleven expected failures became tests of a bound | **Mostly undone.** Bugs 67, 116, 117, 130, 131, 135 and 136 are open, with expected failures. Bug 166 is [fixed](#expected-failures-that-now-pass). Bug 134 is fixed, by withholding the receipt. Bugs 118 and 119 stay stated limits, with none. Of the four deleted tests of order, one case passes again and one is bug 253's expected failure. A liar's echo and a second failover have no test of order |
| K60: tests that skip themselves | **Settled for CI,** which installs the three programs, and fails those tests without them. Elsewhere they still skip |
| K47: holes in `trading` | **Closed.** Gossip that is late or cut excuses no stall. Cuts that come 7 or 14 s apart and never fill fail it, and two new cases pin that. The 20 s of cancel-only blocks after a halt are the ledger's rule, and are now counted and printed. They do not lengthen the wait for a fill, which is P40's 15 s, or its 30 s after too many faults |
| K44: the pace after lies | **Restored on the simulated clock.** P47 again promises the usual pace. Where the liars go on running, the adversary's `lies` and `doubles` require it to within one block in 4 s. [All 31 such seeds](../runs/measurements/failing-runs.md#k62-18-blocks-a-second-against-25) had it. Three quarters stays if the liars have left, and in the lab, whose hosts vary by more than that |
| K46: `make faults` became easier | **The old conditions have other tests, on fewer validators.** CI's `starved` and `deserted` have liars that never rest, a third lagging, and links of 100 to 400 ms, at the same 15 s. They have 9 and 10 validators. `faults-in-brief` passed on 13 with no liar resting, and at most 7.7 s between fills. Sixty were not run in the old way |
| K49: double votes | **Restored on the simulated clock.** CI runs `-extra=doubles`: the same 20,000 votes, no control, the usual pace, and at most four times the work. With the fix undone it fails, with 9 blocks for 16 and 240 times the work. The old test is unchanged. We tried counting its process's work, and dropped that: idle polling failed the control in 4 runs of 18 on busy cores |
| K50: the example desk | **Restored.** It must end with open orders again, and its own log excuses nothing. The test now holds it between two rounds, by a proxy before the surviving validators, until its last round is seen to rest. Seven runs passed, six of them at once |
| K51: the guide to changing validators | **Restored for orders that rested:** one that outlives its cancel fails. One that was received and never taken is counted apart, and passes, since acceptance is best-effort. Seven runs had none. Every order must still fill in the turn after the halt. **The gap stays weaker** by what the test's own commands take beyond 2 s, in which there is no quorum. The adversary holds a restart that the chain waits for to 10 s |
| K52: dear work | **Not met, and now [open bug 952](../bugs/open/bug-952-longer-blocks-in-a-crash.md).** Its expected failure has the old limits. Four changes to the window were tried |
| K53: undone fixes | **In part.** Patch 5 left evidence to expire after one block, and so restored no lasting cost. It is mended, and `doubles` finds it with its first seed. We undid 2, 3, 5, 6 and 7 again, and ordinary tests failed for each: four, one, four, two and one. The adversary was not run against 2, 3, 6 or 7, nor on 1,000 clean seeds. CI now runs `-spoil` and `framing`. That an honest proposer may rest is the rota's rule, and `framing` bounds what liars gain by it |
| K55: a bad proof where seats change | **Restored.** If its sender then fails a call, the lab records the proof, and the checker judges it against the true seats |
| K55: liars with turns in a row | **Restored on the simulated clock.** CI runs nine idlers of 28 in adjacent rounds, at the same 15 s. They stop trading for 6.4 s |
| K55: the second power cut | **As strict,** by reading. The count only sets the scene, and the test still fails unless three of four are partway through a replay |
| K56: load that was taken away | **No assertion was lost, and the load is not put back.** Gossip's two failures [are traced](../runs/measurements/failing-runs.md#k66-older-ones) to pauses of seconds, and break no promise. The TypeScript client's 25 devnet tests passed all at once, in one run. The fault that the EVM proxy hides is fixed ([bug 918](../bugs/fixed/bridge/bug-918-locks-without-cause.md)), and `TestTwoStatesForOneBlockCauseNoLock` makes it on purpose |
| The lab's checker | **Stricter.** It prints how often it used each of 17 excuses, and fails if a promise that the run was set up to check had no case. The smaller allowances within its models of margin and liquidation are not counted. `no_stale_fill` no longer excuses a validator that crashed, was cut off or said that it was shedding, so six cases of its table now fail the record. This and the restorations above have had [a second reading](#the-review-since-d50411d3) |
| K42: a newcomer excused P39 and P40 | **Restored.** A newcomer that the chain needs has a true record and no excuse. The seed that broke P39 keeps it, with 6.9 s. A lost record is still an excuse while another validator is faulty, but no longer for as long as the node likes. [The runs](../decisions/testing/storm-excuses.md) |
| K43: each halt began P53's time again | **Stricter, and not as at first.** The time now only stands still in a halt with no quorum. [No system can keep the old rule and P52](../decisions/testing/storm-excuses.md#what-cannot-be-given-back). The seed that broke it now keeps even that |
| K48: a receipt had 25 s (P233) | **Restored** to one try of 2 s, unless the storm has measured the machine to stand still for a third of it |
| K48: a reset ends a protection's pause (P194) | **As strict as the promise,** by a second reader. P194 had that bound before the run (361721a8), so the old rule failed what the manual allows. Only a quote that a block first reads after the reset is excused, and each is counted |
| K48: a cancel had 1.25 s in cancel-only blocks (P51) | **Restored** to 12 blocks. With at most f faulty, blocks now count while its node is faulty too, and no later taker at all may trade first |
| K54: the Go audit's checks | **One of three is restored, and one in part.** The ledger's model requires that 0 is withdrawable in a pause, and fails if the view forgets the pause. The storm's `forgery` requires that an honest validator read its kind of false block, but CI does not run it, and three of its eight runs failed for want of that case. The checker of tangled orders is lost, and was not rewritten |
| K55: the storm's streams and handovers | **Closed.** Every honest node must resume both streams (P265), and a client's handovers are proved against the chain (P232) |
| K55: `wallet.spec.ts` | **Narrowed.** A 503 passes only within 10 s of a stall that the test has measured. A forced `catching_up` without one fails. On a busy machine such stalls are common, so there it is little stricter |

## The fixes since 31c1fac3

This is the project's own review, by one who wrote none of these changes. It read the difference in every test, checker, model, rig, patch and target that lost or changed a line,
and in the expected failures that were both added and replaced in that time. No file in `workloads/` changed, no seed was changed, and no time limit was made longer.
Verdicts come from reading, unless a run is named. No defect was planted.

### Slow blocks with older reports

**This has been [taken back](../bugs/fixed/ordering/bug-1443-slow-blocks-on-older-reports.md),** and the checks below are again those of the last release.

From protocol 3 a further long gap is no halt if a quorum's reports are at most `halt_gap_us` old, which is 5 s. It was 2 s. The three checkers followed [the ledger](../bugs/open/bug-127-starved-hosts.md#a-halt-goes-by-the-reports).
**They are weaker on P52, and exactly as strict as the new rule.** An ordinary block after such a gap, with reports 2 to 5 s old, failed each of them and now passes.
A cancel that was received after those reports had P52, and now has only P51. So the promise is narrower, which is a cost of the work on bugs 127 and 742. No test can restore it.

| Check | Verdict |
|---|---|
| P51, in the lab and the storm | Unchanged, and it holds in slow blocks too |
| A first gap, one of over 20 s, or one with a third unsettled | Unchanged: each is a halt |
| The lab | As strict for protocol 2. Its table now pins 5 s to the microsecond. It looks for a halt's stale fills only after a halt, so these gaps have left that check too |
| The simulator and the adversary | As strict for protocol 2. The adversary still requires a cancel to win if it came before the quorum's reports, and 2 s before the cut |
| The storm | It has one bound for all protocols. It founds its networks on the newest, so it is **weaker for protocol 2** only if it is given the last release's binary |
| The table in `budget`; `TestARestartAmongSlowBlocksOutlastsTheReportsFromBefore` | Both bounds are exact, under both protocols. The second is stricter for protocol 2 |

### Expected failures that now pass

| Bug | How its test changed | Is the bug as first shown fixed? |
|---|---|---|
| 1012 | The body is the same. The chain now enacts the retirement, and its last cut holds the book's hash. **Weaker** | **In part.** We ran the old five cuts, with empty blocks up to the change. The validator still consents to a reset after 4 s, with the true book on offer. Under protocol 2 no block holds the hash |
| 916 | The given-up blocks are now the older, as real ones are. A peer offers them too, five heights are checked, and the true block must be rescued. Stricter, for protocol 3 | **In part.** Not for blocks that were given up under protocol 2 or before 128 longer pauses, nor for a lying peer's empty block |
| 907 | It asked for headers that are gone, which no fix could give. Now the receipt must verify in both clients, and seven bad cases must not. As strict | Yes, while a quorum is running. The test on real processes deletes headers of a later protocol, and no chain of the first release was tried |
| 1134 | It asked a node to drop a proof with no signed block, which would be unsafe. It now runs real processes. Stricter | Yes. We ran the tester's script, with two go-aheads for one. It stays if the given-up changes replaced two thirds |
| 1136 | Its one witness was merely intact, which must not count. Two now take go-aheads, and intact ones are the control. As strict | Yes. We ran the tester's script, with go-aheads by the leaver and one other, and no more were asked for |
| 1144 | It asked that the withdrawal be owed. Now the deployment must be refused. The older test deploys directly, keeps its assertion, and adds the mending | Yes, through the command. A contract that has such a number already still leaves a withdrawal unpaid, until the cold keys answer the alert |
| 1151 | The node now has a peer, and given-up blocks are the control. Another test keeps a kill from leaving the index ahead. As strict | Yes. We ran the tester's script unchanged, and no fill was lost |
| 1154 | It asked for any answer to a loan that splits a minute. Now the borrower's candles, and its own borrower's, must be the true ones. Stricter | Yes. We ran the tester's script unchanged, and no gap was left |
| 1155 | It closes the store after deleting the key. The assertion is the same. It only imitates the last release | Yes. We ran the tester's script unchanged, with the real release, and the candle stayed right |
| 166 | The wiped validator now really commits first, and the block is checked. Stricter | Yes, by that test. The file that cures it is not synced, so a power cut with the wipe can still leave the wait |
| 1010, 1011 | Only the marks went, and a helper moved | Yes. Snapshots that include memory are [not covered](../decisions/consensus/who-sits.md) |
| 924 | Only the mark went | The allowance is, in protocol 3. The bug stays open for API wallets, with a new expected failure |
| 127 | Only the mark went. Its reports are 4 s old, which the new rule accepts | **No, and it is open.** The real case still went 39.8 s without a fill. The new expected failure has 6 s, and does not show the sockets |
| 742 | Only the mark went. It passes partly by the new rule for slow blocks | **Not when the mark went:** one seed in 44 still failed. [Its journal](../bugs/open/bug-742-liars-that-stop-voting.md) has what followed. Sixteen seeds cannot show that so rare a stall has gone |

### Go-aheads

The fixes of bugs 1010 and 1011 have a third of the power vouch for the chain, where one validator did. P41, P97 and P118 were narrowed to match. It is a recorded cost of ending a fork.

| Test | Verdict |
|---|---|
| Four tests of restores in `internal/node` | **Weaker:** two go-aheads for one, and one more after three wipes. Their operator had also moved to the background, so a chain that resumed without asking passed. **That is restored:** each must ask. They pass three times of three. Nobody else has checked this change |
| `TestAWipedQuorumRecoversFromItsOnlySurvivor`, `TestTheChainResumesFromOneSurvivorThatHasPrunedItsBlocks` | **Weaker:** one go-ahead for none. It is the fewest that the rule allows, and its time counts within the old limits |
| The brief reboot of all, and the end of `TestAnObserversCommitStopsAValidatorThatHasGoneBack` | **Weaker** on resuming, and stricter on safety: each must ask, and may give up no block |
| Three tests in `signguard/outside_test.go` | The same trade, with exact bounds: 1 and 2 of 4, and 19 and 20 of 60 |
| The storm | **Weaker:** it gives go-aheads if over two thirds may be in doubt, where it took all, and after a brief reboot too. It gives up no block, and any other wait still fails |
| The storm's waits for a block and a fill | **Weaker:** they are timed from the last go-ahead, and not from the restart. So the time that validators take to ask, or to accept one, is held only to the limits on recovery. **Since restored,** but for [the operator's own time](../decisions/testing/storm-excuses.md#what-cannot-be-given-back) |
| The adversary's `disaster` and `forgotten` | **Weaker** alike. Its operators vouch only for the chain's true height, so they never test a go-ahead that is wrong |
| The faults of `forgotten` | Wider, but **its workload changed.** It draws moves, laggards and spared founders, and half of its runs stay on protocol 2. About one seed in seven now has the old faults, and `make test` runs two |

### The other changes

| Change | Verdict |
|---|---|
| The Makefile runs a quarter as many packages or networks at once, and the computing packages apart | As strict: the same packages, flags and limits. It was made after tests had failed on a starved host. They now meet less contention, which none of them asked for |
| `TestAFeedThatSpansAGapIsRefusedAndCostsNoOther`, for `TestACandleThatSpansAGapIsNotSent` | As strict on candles, and stricter on the other feeds. **Weaker on the close,** which it requires only once no other feed is left. It requires an `error` instead, so a client that ignores those has a silent candle feed |
| The observer's two tests of assurances, on the fake clock | Stricter: the receipt's own wait in place of a minute, and the upstream must be asked. They no longer use a socket |
| The witnesses' rig takes the proposer's lock | The rig had a race. It now also requires the right slot |
| The lab's `trading` | Stricter: a cut of gossip excuses nothing |
| The allowance, in the lab and the ledger's model | As strict for the new rule. The lab does not judge a refusal in the block that lifts an account from poverty, as it did not before |
| `TestRetiredKeysGiveAValidatorNoBookThoughNoOtherComes` | Stricter: five chains, and the liar names its certificate |
| The bridge's tests of restarts, trading keys and finality | Stricter: more cases |
| `payee.spec.ts` | Stricter: a real browser. A subaccount as the payer moved to the client's tests |
| The storm's `pause` | It was deleted by mistake, so schedules that pause threw. It is back unchanged |
| `lost-disks.patch`, and the plant `cuts-are-not-synced` | They plant the same bugs in moved lines. They were not run here |
| The simulator leaves out a validator's own collections | Those ran in real time, so seeds did not repeat. No rule changed |
| The set-up of `TestOneHonestBookIsEnough`; the history's fixed clock; the thief's games in parallel; new messages, fields and signatures; moved helpers | No assertion was lost |

### Replacements of unseen orders, and a key's last cancels

From protocol 3 a replacement is dropped if the book has not seen its old order ([bug 1290](../bugs/fixed/matching/bug-1290-replacement-of-an-unseen-order.md)). Nobody else has checked the two restorations here.

| Test | Verdict |
|---|---|
| `TestReplacementsInAnyOrderWholeOrSplit` | Stricter on safety: no two links are ever open. **Weaker at its end:** we counted 165 of its 200 chains that break, and those skipped the last assertion. The last link must now rest exactly if the chain is whole, which passes. Only 35 chains show that it does rest |
| The thief's two tests of recorded games | Unchanged, but **weaker:** in a run, each of the six seeds had such a drop by block 65 of 250, and so may no longer reach its defect. They now run under protocol 2 as well, and pass. Their fixes were not undone to see them fail |
| `TestGamesInWhichSettlementsTakeSeveralBlocks` | The same seeds and referee. A stop must wait in one of ten games, and not of two, which still shows that the search reaches it. The recorded game of the pair has no such drop |
| The clients' tests that an old stop is cancelled once a later one is armed | Deleted with that code. The book's tests ask more under protocol 3. **Weaker for protocol 2,** where nothing now removes a doubled stop, as in the last release |
| The clients' tests of a cancel of all from a fast clock | The same actions and error. The error is now due with the block, and not at once |
| `TestADroppedMoveIsDoneInPartIfItCancelledTheOldOrder`; the script `replace` | As strict: a new reason, and two outcomes in another order |
| The matcher's model: unseen orders, and cancels in the block that ends their key | As strict for the new rules, with the same traffic and seeds |

### Receipts that ask for more

These followed bugs [1164](../bugs/fixed/ordering/bug-1164-a-third-assures-a-cancel.md), [1310](../bugs/fixed/ordering/bug-1310-revocation-overtakes-a-cancel.md) and [1441](../bugs/fixed/ordering/bug-1441-late-replacement-of-a-guard.md). [The verdicts](#the-review-since-d50411d3) are below.

| Test | Change |
|---|---|
| Gossip's tests of assurance and of saved cancels | They spread a batch to 39 peers of 59, and not to 19. The bound is still exact |
| `TestAReplacementThatCannotBeSplitIsAssuredBeforeItCommits` | It asked for the false receipt. `TestAReplacementOfAGuardIsAssuredOnlyByABlockThatHeedsIt` replaces it |
| `TestASplitReplacementIsAssuredOnlyIfABlockWillEndItsOldOrder` | Its last step asked for that too, and now commits the whole envelope. A new table has the cases before the commit |
| The expected failure of bug 1310 | It asked the book to heed a revoked key. Three tests of the receipt replace it |

### Witnesses that may lie

Over f lost records now take go-aheads ([bug 1205](../bugs/fixed/consensus/bug-1205-liars-pass-for-witnesses.md)). [The verdicts](#the-review-since-d50411d3) are below. No limit, timing, workload or seed changed.

| Test | Change |
|---|---|
| `TestAWipedQuorumRecoversFromItsOnlySurvivor`, `TestTheChainResumesFromOneSurvivorThatHasPrunedItsBlocks`, `TestANewDiskGetsTheOlderBlocksOfARestoredChain`, `TestRestingOrdersSurviveARestoreFromACopyOfARunningValidator`, and those that call `resumesWith` | One more go-ahead at each loss |
| `TestTheBookSurvivesOneLiarAndOneLostDisk` | One go-ahead, since its liar is acted by a second wipe. Its control has none |
| The adversary's `callOperators` and the storm's `mayNeedGoAhead` | They give go-aheads if those in doubt would be a quorum with f liars, and no longer only if they are one alone. Any other wait still fails |
| The adversary's `callOperatorsAfterAStall` | New. When the faults end, it gives go-aheads if over f lost their records within the last two heights. Seed 26 of `-extra=seats` halted without them |
| `TestEveryPeerIsNotEnoughWithoutWitnesses`, `TestAValidatorListensForNewsBeforeItAsksForAGoAhead`, `TestAnIntactValidatorIsNotCurrentOnTheWordOfAQuorumInDoubt` | The rows at the old bound must now wait, and there are new rows at the new one |
| `TestAShownCommitStopsOnlyAValidatorThatMightSignAgainstIt`, `TestALeaversGoAheadLastsBeyondTheHandover` | Three witnesses for two, with the same assertions |
| `TestALiarAndALaggardAreNotEnoughWitnesses` | No longer an expected failure |
| `TestAKeyThatMayNotListStopsAGoAheadThatGivesNothingUp` | Renamed. It required a go-ahead beside an unlisted bucket to be taken, and now requires it to be refused ([bug 1206](../bugs/fixed/recovery/bug-1206-bucket-key-refuses-go-aheads.md)) |

### Lists across a gap

No list ends at a gap any more ([bug 1452](../bugs/fixed/api/bug-1452-lists-cut-at-a-gap.md)).

| Test | Change |
|---|---|
| `TestTheLatestEventsGoBackToAGapThatWillNeverBeFilled` | It required a list that was cut short. `TestAListAcrossAGapIsMadeWholeByThePeersOrRefused` replaces it |
| `TestAGapIsForgoneOnceItsBlocksAreTooOldToBeFetched`, `TestOldBlocksThatANewNodeAppliesBeforeItJumpsDoNotBeginItsHistory` | They require `Missed` for `Forgone`, as `TestAGapStaysMissedThoughItsBlocksAreTooOldToBeFetched` and `TestAGapAfterANewNodesFirstBlocksStaysMissed` |
| `TestAGapAmidTheHistoryIsNeverForgone` | Only renamed, to `TestAGapAmidTheHistoryStaysMissed` |
| The storm's check of P87 | It took a channel's first events for a short snapshot, even if the socket had refused that with `not_kept`. It now checks them as events in that case alone |

## Tests that a busy machine failed

[The causes and the checks](flaky-go-tests.md#k57-k58-and-k59). [The verdicts](#the-review-since-d50411d3) are below.

| Test | Change |
|---|---|
| Every lab run with a lie | A fault goes on for up to 90 s while a lie is untold, and `break_priority` has a second form ([bug 1400](../bugs/fixed/testing/bug-1400-lies-left-to-chance.md)) |
| Every lab run with variety | The dust account sends five more trades in each round |
| `TestALiarsBatchesDoNotCostAnHonestProposerItsTurn`, `TestLiarsThatDripABlocksBatchesDoNotResetTheBook`, `TestLiarsThatSpendTheirCreditDoNotStopTradingForGood` | The simulated clock, with the same limits. Work takes no time there |
| `TestAnObserverLeavesAnUpstreamThatLies` | It sends new cancels after `unknown_outcome`. `TestAnUpstreamThatDropsCancelsCausesNoDoubt` is the old subtest, on the simulated clock |
| `TestTheOperatingGuide`, `TestTheGuideToChangingValidators` | They run apart from the other tests |

## After the third test of clients

[The verdicts](#the-review-since-d50411d3) are below.

| Test | Change |
|---|---|
| `TestAFeedThatSpansAGapIsRefusedAndCostsNoOther` | It required a socket to close while a feed with a gap still gave it news, which was [bug 1460](../bugs/fixed/api/bug-1460-gapped-feed-loses-most-fills.md). It now requires the close once the socket gets no news |
| The test of the guide to decrees | It expects the tick of the guide's new example ([bug 1464](../bugs/fixed/api/bug-1464-steps-that-stock-clients-cannot-learn.md)) |

## The review since d50411d3

This is the project's own check, by one who wrote none of the changes. It covers every test, checker, workload and rig that changed from d50411d3 to 944255f9, and three from just before.
Verdicts come from reading, unless a run is named. It ran neither the storm, the adversary, the browser's tests nor any slow test.

### Expected failures

Each was run. No bug was reopened.

| Bug | The old case | Verdict |
|---|---|---|
| [1205](../bugs/fixed/consensus/bug-1205-liars-pass-for-witnesses.md) | Passes unchanged | **Fixed.** A new test tries every set in doubt against every set of liars, in ten small networks |
| [1164](../bugs/fixed/ordering/bug-1164-a-third-assures-a-cancel.md) | Passes unchanged | **Fixed as it was reported.** With one more fault, a holder that lies or has missed adverts, a taker could still pass. That is beyond P51's f faults, and is [a lead](../bugs/open-leads.md). The receipt and the holder's refusal are tested apart, the second with a stand-in for gossip |
| [1310](../bugs/fixed/ordering/bug-1310-revocation-overtakes-a-cancel.md) | **Deleted, and still fails** when put back: 10 lots fill | **The false receipt is fixed, and the cancel is still ignored.** The old test was wrong: it had no receipt, and asked the book to heed a revoked key, which `TestARevokedKeyDoesNothingElseInThatBlockAndNothingAfterIt` forbids. The same two blocks must now list the cancel as undone, and admission must doubt it |
| [135](../bugs/fixed/ordering/bug-135-late-cancels.md), [916](../bugs/fixed/recovery/bug-916-a-copys-past-on-commits-alone.md) | Unchanged, and still fail | Rightly open |
| [127](../bugs/open/bug-127-starved-hosts.md) | Reports that are 4 s old passed, and are the expected failure again. The case of 6 s is deleted | **The product went back,** to keep P52. The test's limit is the same |
| [952](../bugs/open/bug-952-longer-blocks-in-a-crash.md) | New | `TestDearWorkIsHeldToShortBlocks` shares its loop, and keeps its own limits |

### Weaker

| Test | Was the old one wrong? | What is lost |
|---|---|---|
| The go-aheads in `internal/node`, the adversary and the storm | Yes: it required a resumption that can fork | With over f lost records, nothing requires the chain to resume unaided. Each validator that `n.goAhead` names must ask, and the checks of data are the same |
| `TestTheBookSurvivesOneLiarAndOneLostDisk` | Its second wipe now counts as a lost record | As strict on the book. It no longer shows that a real liar and one lost disk need no operator |
| `callOperatorsAfterAStall` | It was added after a seed failed, but that halt is the documented cost of bug 1205 | Once called, the operators stay for the rest of the seed, and so could hide a later wait. They go by the rig's count of lost records |
| The two tests of a replacement's receipt | Yes: each required a receipt that could prove false | A guard's replacement need no longer be called received in a halt, as bug 1305 had it |
| `TestAFeedThatSpansAGapIsRefusedAndCostsNoOther` | Yes: its close lost fills | The case of trades now ends by changing to candles, so both cases test one close. A new test requires a socket with live fills to stay open |
| The storm's P87 | Yes: it took events for a snapshot | A node's own `not_kept` now excuses its snapshot. No cause is required, and the excuse is not counted |
| The storm's `boundaries` | No | Stricter for a newcomer with a true record. A newcomer with a lost record beside any f faults is no longer drawn |
| Three tests of liars, on the simulated clock | They measured the machine | The same limits, and one try for eight. But each has one schedule, and work costs nothing, so a liar that only burns processor time passes |
| `TestAReceiptOutlastsItsHeadersAndItsSigners` | Its set-up needed a first send to succeed, which is best-effort | As strict on receipts. It no longer shows that a lone validator seems ready 2.2 s before its first block, which stays [a lead](../bugs/open-leads.md) |
| The two guides run alone | They needed spare processor time | The same flags, limits and load, with less contention |

### As strict, or stricter

| Test | Verdict |
|---|---|
| The tests of `signguard`; `one-witness.patch` | Stricter on safety, and exact: 2 and 3 of 4, and 38 and 39 of 60. The patch plants the same bug |
| The bucket that may not be listed; `TestTheColdStoreStopsAGoAhead` | Stricter. The step for bug 1431 asserts nothing if a stop takes some thirty blocks |
| Gossip's tests of assurance and saved cancels | As strict for the new number, and still exact |
| Slow blocks, in the ledger's tests and three checkers | Stricter: 2 s for 5 s. The witness's restart is tried at 1 s and 3 s, and no longer at the very bound |
| Lists across a gap | Stricter: the old tests required a list that was cut short. The three refusals of the deleted test are now one rule, which is tried on three kinds of list |
| `TestAnObserverLeavesAnUpstreamThatLies` | Weaker alone, since it retries. Its old subtest runs whole on the simulated clock |
| The lab's overtime for lies, and the dust's further trades | No check changed. A lie that is never told still fails. A run may now tell only the second form of `break_priority` |
| The lab's checker | Stricter. We compared the old and new conditions of `trading` and `live`, and they pass the same waits. `no_stale_fill` excuses less |
| The storm's other rules | Stricter, with a control for most. The rule of 12 blocks now judges every receipt, and not only the first. A cancel whose socket closed is left out uncounted, whoever closed it |
| The adversary's pace, `doubles` and patch 5; the desk; the guide's orders of a halt; the ledger's model; `wallet.spec.ts` | Stricter |
| `TestAQuorumDecidesABlockAgainWhoseOnlyCommitWasWiped`, `recordNilVotes` | The set-up had two races. The same 15 s and block, and the rig now checks the record that it wrote |
| The guide to decrees | As strict, for another tick. What the old example did to stock clients is open bug 1464 |
| New methods of stand-ins, the rigs' signer and timeouts, moved helpers | No assertion was lost |

### Spent credit

`TestLiarsThatSpendTheirCreditDoNotStopTradingForGood` passes with `9-spent-credit.patch`, and we did not mend that. We undid the patch's four rules one at a time.

| Rule undone | The test that then failed |
|---|---|
| A witness does not insist on a new incarnation | `TestAWitnessDoesNotInsistOnANewIncarnationThatAProposerMayBeUnableToReach` |
| A cut renews the credit | `TestALongRunOfEmptyBlocksBringsACutThatReadsNothing` |
| Rare batches are chased | `TestLiarsCannotSpoilAWaryCutWheneverTheyStrike` |
| A restart is taken for a fork | **None** of gossip's tests of withheld batches and branches. `TestALiarCannotSpoilACutByARestart` withholds a first batch, and two starts make a fork anyway |

The first two are the fix of bug 36. The new `TestALiarCannotSpoilACutByARestartAmidAnIncarnation` guards the last. It failed 20 times of 20 without the rule, and passed 700 of 700 with it.

### What may fail by chance

Three new rules excuse lateness only if one thread of the test was late too. That thread mostly sleeps, so it may be served promptly while a validator starves. None has been seen to fail, and none was loosened.

- `wallet.spec.ts`, on a brief `catching_up`.
- The storm's P233, on a receipt that takes over 2 s. No promise sets that time.
- The storm's P51, on a healthy node that doubts over one cancel in 20.
| The expected failure of [bug 1090](../bugs/fixed/ledger/bug-1090-two-wallet-requests-one-envelope.md) | It compared two approvals, which still make one envelope. `wallet-payments.test.ts` compares two payments, and their tickets too |
| "actions that a wallet is asked to sign in one millisecond have nonces of their own" | It is given the charters, for which a payment now asks |
| `web/test/wallet.spec.ts` | It requires a salt after the withdrawal's chain |
| `compat/test/listing.js`, `web/test/decrees.spec.ts`, the storm's decrees | They list their market with a tick of 0.000001, since 0.001 is now refused ([bug 1464](../bugs/fixed/api/bug-1464-steps-that-stock-clients-cannot-learn.md)) |
| `TestAKeyThatMayNotListStopsAGoAheadThatDoesNotGiveTheStoreUp` | Under its earlier name it required any `--give-up` to pass an unread store, which was [bug 1502](../bugs/fixed/recovery/bug-1502-any-give-up-covered-the-store.md). It now requires a refusal, and that `--give-up-store` passes |

## The changes for bugs 1512, 1610 and 1611

[The verdicts](#the-review-since-944255f9) are below. No assertion has changed.

- `TestThePeersMakeAListWholeAcrossDamage` has lost its mark of an expected failure.
- The history's helper `damageTableOf` is split, so that another test can spoil the table of any key.
- The bridge's helper `withWaitingWithdrawals` names the fields of its receipt, which has a new one.

## After holders began to answer for cancels across restarts

[The verdicts](#the-review-since-944255f9) are below. These changes came with the fixes of [bug 1470](../bugs/fixed/ordering/bug-1470-cancel-only-on-its-origins-disk.md) and [bug 1491](../bugs/fixed/ordering/bug-1491-origins-restart-releases-holders.md).

| Test | Change |
|---|---|
| All that call `saveCancels` | It does the same at a stop as at any other time, so they no longer say which it is |
| `TestAHolderCarriesACancelWhoseOriginStaysDown` | It must pass. Its control, an orderly stop, became the same as its case, and is gone |
| `TestARestartedHolderInsistsOnASavedCancel` | It must pass. It asks `PassesAssured`, as witnesses now do, and not `Judge`, which would refuse cancel-only blocks too |
| `TestAHolderObjectsThoughItHasRestarted` | It must pass. Its cut had no taker, since the restarted holder lacked the start of that lane. The lane now begins anew, and a taker is required |
| `objectsToANewTaker` | Its cut starts from the lanes' first incarnations, and not from nothing, since no cancel is called received before a block has reached them |
| The test of lasting cancels in `admission/lasting_test.go` | Two assertions went with `Queue.CouldLose`. A saved cancel is now kept until it commits, and not only until it is assured |
| The adversary's form of an advert | It has the new last field |
| `TestOrdersStopsTWAPsAndADeadManSwitchSurviveAPowerCutOfAll` | Its setup took every rename in the book's folder for a checkpoint. It now leaves out the file of cancels, which is written afresh when a lane begins an incarnation |

## The review since 944255f9

This is the project's own check, by one who wrote none of the changes from 944255f9 to 718a8954. Its verdicts come from reading. Nothing had to be restored.

| Test | Change | Verdict |
|---|---|---|
| The expected failure of [bug 1090](../bugs/fixed/ledger/bug-1090-two-wallet-requests-one-envelope.md) | It compared two approvals. `wallet-payments.test.ts` compares two payments, and their tickets too | Stricter for payments. **The old case was dropped, and not fixed:** two equal approvals still make one envelope, but one does all that two would. Before protocol 3 two equal payments make one too |
| "actions that a wallet is asked to sign in one millisecond have nonces of their own" | It is given the charters, for which a payment now asks | As strict: only set-up |
| `web/test/wallet.spec.ts` | It requires a salt after the withdrawal's chain | As strict: the pattern is anchored |
| `compat/test/listing.js`, `web/test/decrees.spec.ts`, the storm's decrees | They list a tick of 0.000001, since 0.001 is now refused ([bug 1464](../bugs/fixed/api/bug-1464-steps-that-stock-clients-cannot-learn.md)) | The same assertions. These three no longer trade a coarse tick, which a market of 0.2.0 may have |
| `TestEveryNetworkThatCanBeFoundedCanPassADecree` | 360 founders must be refused ([bug 1471](../bugs/fixed/operations/bug-1471-too-many-founders-for-a-decree.md)) | As strict as its name, and exact: 359 must pass, and 360 must really be unable to. `founding_test.go` holds founding to that check |
| `TestAKeyThatMayNotListStopsAGoAheadThatDoesNotGiveTheStoreUp` | It required any `--give-up` to pass an unread store, which was [bug 1502](../bugs/fixed/recovery/bug-1502-any-give-up-covered-the-store.md) | Stricter: that is now refused, and each old refusal stays |
| The tests of bug 1510 | Only new ones | No existing test changed |
| `later_blocks_slow_test.go` | An expected failure became an ordinary test | Stricter |
| `lost-disks.patch` | One more line of context | It plants the same bug |
| Those for bugs 1512, 1610 and 1611; the form of an advert | Set-up, and one mark of an expected failure | No assertion was lost |
| `TestAHolderCarriesACancelWhoseOriginStaysDown`; the callers of `saveCancels` | The case of a power cut must pass | Stricter. A new test requires that a holder count only once it has saved |
| `TestARestartedHolderInsistsOnASavedCancel`, `TestAHolderObjectsThoughItHasRestarted`, `objectsToANewTaker` | They ask `PassesAssured`, of a cut that must have a taker | The same case, put to the new rule. **Narrower:** a cancel of an incarnation that no block has reached is no longer covered, and is never called received |
| `admission/lasting_test.go` | Two assertions of a deleted method | Nothing that remains is less checked |

### Strictness given back

The reviewer made these changes, and [another has checked them](#the-check-of-the-strictness-given-back). The runs had four shared cores.

| Test | Now | Runs |
|---|---|---|
| The storm's P87 | A snapshot refused as `not_kept` needs a cause that the storm made, and is counted | `boundaries --seed 1 --observers 1 --keep-blocks 64` had six, and passed |
| The storm's P51 | A cancel whose socket the node closed is a doubt. So is one on which the storm hung up after 1.25 s. An earlier hang-up is a counted excuse | CI's run passed four times of four, beside other runs. With three new controls for these two rules, 111 of 111 were caught |
| The storm's `boundaries` | Every other newcomer beside f faults has a lost record again. No draw moved | Seeds 1 and 2 each had both kinds |
| The storm's P61. **This one is looser** | A list of a closed range may be as of an old block after that range. The rule failed to see that if the block was empty, and so had no time | `boundaries --seed 2` raised that false alarm, for a range that had closed 57 s before. Its record now passes |
| `callOperatorsAfterAStall` | The operators leave once at most f are in doubt | A trial build forced such a stall. All six seeds recovered, with six go-aheads in all |
| The storm's `forgery` | The liar keeps its turns, so all validators run in the lab's build. One late turn at the start had made it rest for the whole run | Each of the 15 kinds passed once, two after the next two changes |
| Its `fill_cancelled_request` | The liar's taker of one lot was below the least order, so the lie was never told. It now tries the maker's size too | |
| Its `omit_certificate` | Witnesses refuse such a block in silence, so it could never pass. **It shows only that the liar's whole turn was waited out,** and that the block did not commit | |
| The lab's `lost_book` | It takes all of `data/book`, so a book must be fetched. If it strikes all, the run fails without a reset. The old fault is `lost_checkpoint`, which `all-crash` and `desks` keep at the old times | On 4 validators `all-crash` had two resets, `crash-after-reset` two, `desks` and `observers` one each, and `one-book-left` none. All kept every promise. `relapses` and `one-machine` were not run |
| `audit/lying-and-lagging` | Its first 68 s are as they were, but that `withhold_precommit` and `bad_chunk` have moved to later phases of their own, the second while books are fetched | Passed on 7, with 120 and 6 attempts |

Whether a liar is asked for a chunk is still chance. On 7 validators `lies/bad-chunk` had one attempt, and `lies/checkpoints` **failed** for want of `drip_chunks`.

### The partial verdicts

| Known as | Verdict |
|---|---|
| K43 | **Stands.** The first wording contradicts P52. Only time with no quorum is left out, and a control shows that |
| K46 | **Still in part.** Sixty validators with no liar resting do not fit four cores, and were not run |
| K51 | **Stands.** To require an outcome of every received order would ask more than best-effort acceptance, and so could fail by chance |
| K53 | **Still in part.** With fix 7 undone, seed 22 failed. With 2, 3 or 6 undone, seeds 1 to 30 all passed, so only ordinary tests guard those. A clean 1,000 was not run |
| K54 | **Two of three are restored,** but for the block with no certificate. CI does not run `forgery`. The checker of tangled orders was not rewritten. The lab's `desks` with variety has brackets, replacements and isolated margin through lost books and disks |
| K56 | **Stands.** Gossip's two tests fail if their process stops for seconds, which breaks no promise. Under that load CI would fail by chance |
- The new `TestNoWithdrawalIsBatchedUntilTheBackingHasBeenReadSinceItsProof` got no lock in 2 runs of 8. Its chain's clock stood still, so a good reading from before the theft could have the batch's own time, which no real chain allows. It now moves the clock before the batch, and passed 30 of 30.

## The check of the strictness given back

This covers 70e87f02, 8319afaa, bc86f090, 2b76fe6d and the changes for bugs 1512, 1610 and 1611. Its author wrote none of them. It is by reading: no storm or lab was run for it. Nothing had to be restored.

| Test | Verdict |
|---|---|
| The storm's P61 | **The old rule was wrong, and the new one is as strict for all else.** P61 and P91 are about the present. A range is final once the index has passed its end, and [such a page need not say that it trails](../../docs/api/native.md#gaps). The old rule allowed that too, but not at a block with no header. The new one takes the last header at or below the answer's height, whose time is no later, so every block that the answer lacks is after the range. Open ranges, and the checks of a page's items and of a range that is called whole too soon, are unchanged |
| The storm's P87 and P51 | Stricter. Each had excused without a cause what it now counts, and each has a control |
| The storm's `boundaries` | Both kinds of newcomer now meet f faults, and no draw moved. A true record, which has no excuse, comes half as often in a run |
| The storm's `forgery` | The same verdict, on more cases. Its honest validators are the lab's build, so only `forgeries` puts false blocks to the shipped one. For `omit_certificate`, a late liar looks the same as a refused one |
| The liar's `fillOneOf` | It tries the old size first, so no lie is lost |
| `callOperatorsAfterAStall` | Stricter: it gives fewer go-aheads. `callOperators` is unchanged |
| The lab's `lost_book` | A harder fault, with one more requirement. `lost_checkpoint` has the old fault's excuses and no more. So a reset after it is still excused, though the comment in `all-crash` expects none. The other workloads have only the new fault. The adversary's `loseBook` still takes the checkpoint alone |
| `audit/lying-and-lagging` | Two lies have moved to phases in which they can act. Every other fault is as long as it was, or longer |
| `TestNoWithdrawalIsBatchedUntilTheBackingHasBeenReadSinceItsProof` | As strict. The clock moves after the assertion that nothing is batched, and before the batch, so the lock has the same 4 s |
| Those for bugs 1512, 1610 and 1611 | As strict. One expected failure must now pass, and two helpers do what they did |

## A wait in a test of the store's turns

[The verdict](#the-review-since-f08c041f) is below. No assertion has changed.

- `TestOnlyWhatIsInTheStoreWaitsForItsTurns` stopped the move to the store at the first volume. Small ones with no record may move first, and it then failed, in 8 of 60 runs. It now waits until most of the bytes have moved, and passed 80 of 80.

## The changes for bugs 1619 to 1670

[The verdicts](#the-review-since-f08c041f) are below. `TestAShrinkThatOvertakesAStopsReplacementLeavesAStop` has lost its mark of an expected failure.
It had wanted no stop to be left in protocol 2, which never had the bug, so it could not have passed. It now requires exactly one in both: the new stop in protocol 2, and the old one in protocol 3. The book's model has the new rule.

`TestAConnectionBeyondTheLimitIsToldWhy` has lost its mark of an expected failure, for [bug 1657](../bugs/fixed/api/bug-1657-no-429-for-a-connection.md). It now uses `HTTPListener`, as the public port does, and covers TLS and HTTP/2.

Under its earlier name `TestAValidatorTellsOfItsGoAheadUntilAQuorumHasVotedAnew` required `Intact` one block after a go-ahead, which was [bug 1630](../bugs/fixed/recovery/bug-1630-refusers-sign-after-a-kept-lock.md). It now requires `Vouched` there, and `Intact` after a later lock.

These came with [bug 1655](../bugs/fixed/storage/bug-1655-lost-files-are-not-fetched.md). `TestANodeFetchesAgainWhatItsStoreHasLost` has lost its mark of an expected failure, and now requires every part, and the blocks after a restart.
In the two tests of backfill's `unread_test.go` the peers now lack the lost blocks, since the node would otherwise fetch them before the file is put back. What they require is unchanged.
That fix was taken back, and all three tests are as they were before it.

For bug 1670, `roomRecorder`, a stand-in for gossip in the witness's tests, has gained `StartAfter`, which passes over nothing.

## The review since f08c041f

This is the project's own check, by one who wrote none of the changes from f08c041f to 1047056b. Its verdicts come from reading. Nothing had to be restored.
The changes for bugs 1470 to 1492 have [their verdicts](#the-review-since-944255f9) already. Every other change to a file of tests only adds a test.

| Test | Verdict |
|---|---|
| `TestOrdersStopsTWAPsAndADeadManSwitchSurviveAPowerCutOfAll` (b446772a) | As strict. Only its set-up changed, which now waits for a true checkpoint, and it still fails unless one was saved |
| `TestOnlyWhatIsInTheStoreWaitsForItsTurns` | As strict. More is in the store than before, and it still requires no read while the turns are held, and some after |
| `TestAShrinkThatOvertakesAStopsReplacementLeavesAStop` (bug 1619) | **The old test was wrong for protocol 2,** where it wanted the bug. The new one is stricter: it runs, and names the one stop that is left |
| The book's model (bugs 1619 and 1641) | It has the two new rules, in code of its own, and compares all that it did. An expired replacement ends as before |
| `TestAValidatorTellsOfItsGoAheadUntilAQuorumHasVotedAnew` (bug 1630) | **Its last assertion required the bug.** The other two stay. It still requires that `Vouched` ends, and now that this outlasts a restart |
| `TestAConnectionBeyondTheLimitIsToldWhy` (bug 1657) | Stricter: it runs, on the listener of the public port, and requires the same 429 and its reason |
| `TestANodeFetchesAgainWhatItsStoreHasLost` (bug 1655) | Stricter in what it requires. It waits for the fetch to end, where it slept, and its store is a folder |
| The two tests of `unread_test.go` (bug 1655) | As strict. Peers withhold only the lost blocks, which keeps the old case, and the set-up still requires that the endings are missing |
| `roomRecorder` (bug 1670); `TestAClientsTermsHaveOverriddenMarginsOnlyIfTheyBegan` | One has a method that changes nothing, and the other one more case |
| The ledger's model (bug 1640) | As strict. It works out the withdrawn margins by itself |
| The lab's judge (bug 1640) | It excuses nothing new. But it calls the ledger's own `MarginsTime`, as it does `TermsAt`, so only the model and the ordinary tests would find a mistake there |

The reviewer made one change, which nobody else has checked. `lost_checkpoint` no longer excuses a reset, as `TestALostCheckpointExcusesNoReset` shows. No run of CI uses that fault: only `audit/all-crash` and `audit/desks` do.
On 4 validators at a scale of 0.005, `all-crash` then kept every promise. `desks` was not run.

## The book's model and bug 1691

The model follows the new rule for a cancel by client ID beyond the rate ([bug 1691](../bugs/fixed/matching/bug-1691-cancel-by-name-ends-a-stop.md)).
No seed, traffic or comparison was changed. Four of its tests fail against the old rule.
**As strict,** by the reading of one who did not write it: such a cancel still ends every order that it could mean, and the model states that apart from the matcher.

## The storm's founding

A storm with volumes and a cold store could not start after the fixes of bugs 1503 and 1631. At its first start alone, it now gives `--give-up-store` to a validator whose search has not passed, as the guide to founding says. No check changed.
One who did not write it read it, and found that it excuses nothing after that start.

## The set-up of bug 1650's test

`TestAValidatorWhoseStoreLacksFilesMakesNoOtherSpare` failed a run of CI, and then 6 runs of 16, all in its set-up. It hid the whole store once any file had moved.
If that was a file of blocks, the restarted node rightly waited for the store, and never came to lack only files. It now hides only files of finished orders, and passed 16 runs of 16. What it requires is unchanged, and it still fails without the fix.
One who did not write it judged it **as strict,** and read a second race: a peer could still believe the stopped validator's last bulletin. The test now waits for that to lapse, and passed 30 runs of 30.

The same reader judged it right that the lab excuses no reset after `lost_checkpoint`. But in `all-crash` and `desks` a later `lost_book` still excuses one, since that excuse has no bound in time.
