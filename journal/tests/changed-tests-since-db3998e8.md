# Tests that were changed between db3998e8 and 4c3007b0

The rule and the method are those of [the first such check](changed-tests.md).

## Changes since db3998e8: disks, catching up, founding and the stated limits

A reviewer who wrote none of them read the difference of each commit, and not only the declared changes. None needed restoring.

| Test | Verdict |
|---|---|
| The observer's five tests of order across a failover | The rule is gone. Order on a healthy connection and the sorting of what is sent again are tested |
| The tests of bug 254 | Moved, with every line but the mark of an open bug |
| Eight tests of vouching, now on protocol 1 | As strict. Protocol 2 has `TestOnePeerIsEnoughBesideALiar`. The two about a block with no outcomes have no twin under protocol 2 |
| `TestACopyIsOfUseToAnAskerThatLacksAStep`, `TestABlockWithNoStepIsStillAwaited`, the hand-made copies, the restore from a running validator | As strict or stricter: a real archive, and a second loss of disks |
| The matcher's model | It is handed the matcher's own terms and depth to hash, so it checks only their encoding. A second matcher must give the same header |
| `valuesAreTrue` | As strict. It ignores only the new field, which no test of the index checks |
| `TestTheDatabaseIsNeverSeenHalfMade` | Its draft folder is gone. Every call of a creation is now refused in turn, with a power cut after it |
| The engine's synced write and flipped bit; the archive's start on a full disk | Stricter: a simulated power cut, damage for every flip, and no wait for the lock |
| The archive's marker and small store; the rebuild of history; two tests whose folders hold a mark | Moved or set up anew, with the same assertions |
| The pure layer's imports; the screen's tick | The excuse is for one package, and the assertions are the same |
| Eleven expected failures that became [stated limits](../decisions/operations/stated-limits.md) | They ask for less than the failures did, by design. Each asserts its bound, and keeps any control that it had |

The reviewer changed two tests, which nobody else has checked:

- `TestAnObserverLeavesAnUpstreamThatLies` takes either check of a false ledger, since that of its charters now comes first. `TestAFalseLedgerIsRefusedBeforeItIsLoaded` fails without the other.
- The test of a period that began in an absence now requires another node's figure or none, at every minute.

## The changes for the first upgrade, and for decrees

| Test | Change | Verdict |
|---|---|---|
| `TestDataOfThePriorFormatIsUsedAndMarkedAnew` | Deleted | The rule changed: format 3 is refused. `TestDataOfAnotherFormatIsRefusedAndLeftAlone` has gained that case, and a newer book |
| `TestTheGangKnowsEveryKindOfAction` | Passes over decrees | As strict for every older kind. But the thief plays no decree, so the ledger's and the lane's own tests must cover bad ones |
| The simulator's `readCut` | A batch of a later charter carries nothing | It follows the rule, and is as strict |
| `TestABookCrossesWholeIntoProtocol2`, `TestProtocol1MatchesAsTheFirstReleaseDid` | The upgrade's height is set before the ledger is made | The same seeds, digests and assertions |
| `findsAllAsItWas` | Looks for "saved book is of no use", not "of no use" | Right: the shorter text also matched an observer's note on an upstream |
| `TestStateSyncStopsAValidatorThatLacksTheNextProtocol` | Donors stock their shelves directly | The same assertions |
| `TestAFalseLedgerIsRefusedBeforeItIsLoaded`, `TestADownstreamThatReadsSlowlyHoldsFewOldLedgers`, two tests of `config` | New arguments and headers | The same assertions |
## The changes for protocol 2's trading rules and answers

A reviewer who wrote none of them read every hunk that removed or changed a line of a test or a checker. Nothing had to be restored. The checkers' new files for held triggers were not read, and no bug was planted to try them.

| Change | Verdict |
|---|---|
| The matcher's model, for each new rule | As strict. Its `voided` now forgets nothing, which is stricter. It has no limit on noops, but a test of its own does |
| `exits-of-a-position`, `impact`, and the funding tests of `hlapi` | The rule changed. The fills and payments are the same, in another order or block |
| `TestARevocationBeyondTheRateIsNotRefusedAndThenCarriedOut` | The rule changed. It still forbids a refusal, and now requires the later grant to stand |
| `cancel_test.go`, 17 s for 7 s, and the future `oid` in `hlapi` | As strict at the new bound. The expected failure of 198 has become four distances and both kinds of cancel |
| The expected failures of 145, 146, 228 and 252 | They pass with their assertions unchanged. That of 228 is now a case of another test |
| Two tests of funding at the cap | The rule changed. One lost its control that a sample is ever taken, which `TestARefusalAtTheCapDoesNotHideATruePremium` supplies |
| The expected failures of 147 and 184 | **Weaker than what they asked for,** which never held. They now require a truthful answer and a closed socket, not a carried cancel and an outcome |
| `trial_order_test.go` | **The rule is gone.** One of the four passed: order within 5 s of a failover. That is now a stated limit. Order on one validator, and after those 5 s, is tested |
| `TestOnlyCancelsOfOpenOrdersPassAFullQueue`, and the tests of restarts | As strict. They require doubt in more cases, so the check that one restart causes none is rightly gone |
| `shared-room`, the test of stops that use every step, and `reopening_test.go` | As strict once the hold is over. The lost control is replaced by a test of the hold's end |
| The checker, the thief and the storm excuse a held stop | The rule changed. The excuse ends after 5 s, and they forbid more within that time |
| A new seed in `TestAStopMayWaitOnceASmallShareIsUsed` | Sound. The test only requires that a game has the case |
| Three tests of `history` | Sound. Two grow their chain until it has the case, and one no longer asks beyond the newest block |
| Payments signed for the network's own chain | The rule changed. Another test sends the testnet's signature |

That reviewer changed four tests of `hlapi` itself, and nobody has checked those. Two required the loss of [bug 300](../bugs/fixed/matching/bug-300-two-modifications.md). One now requires the stop to move,
and the other has a new order outside the band, so its answer must still name the old one. For [bug 301](../bugs/fixed/matching/bug-301-cancel-of-nothing.md), `TestAnOrderThatItsCancelOvertookIsCanceled` now has the order in its cancel's block,
and the test of an unknown `oid` expects `unknownOid`. The storm allows that answer only with `inForce`, for an ID whose outcome says that no order had it.

## The window, the rigs, and the reviewers' own changes

A reviewer who wrote none of them read the commits' differences. No older workload changed its seed, faults or timing. Eleven lost their guests, who traded only for the Go audit.

### Weaker

The old cases of the second and third rows were run against the window, and fail at their old limits. So those rules are weaker, and only a change of the window can restore them.

| Test | What was lost | What was done |
|---|---|---|
| `TestWhatALaneTakesBetweenSlowBlocksFitsInOne` (not declared) | It filled a real queue. Its successor only compared two sizes, though a full window still admits an eighth of a lane's rate | **Restored,** with the real queue and window, and the old gap and limit. It passes |
| `TestBlocksThatAreSlowForOtherReasonsShedNothing` | Its blocks went from 2 s to 1.9 s. At 2 s the window admits 163,341 of 170,000 a second | The case runs again, held to 96%. **Still weaker** |
| `TestASmallMachineFindsItsLimitWithinTwoLateBlocks` | It went from 60 lanes to 4. Sixty machines that can do 20,000 a second admit 55,588, where the old limit on what was affordable was 22,000 | The case runs again, held to 56,000. **Still weaker** |
| `TestDearWorkIsHeldToShortBlocks` | Blocks may take 1 s, not 0.7 s, and 1.2 s at the onset, not 1 s. It asks for more throughput | **Left weaker** |
| The Go audit's `lies_told`, and its check of `withdrawable` in a pause | Nothing now requires that an honest validator read each kind of false block, or that 0 is withdrawable | **Left weaker** |
| The adversary's traders | With them, [two undone fixes were not found](../decisions/testing/test-rigs.md#the-simulators), and three were not tried | Not run again, so a loss is not ruled out |

### These stand

| Test | Verdict |
|---|---|
| A flood, busy cores, late blocks, and one slow validator | `TestFullCoresAloneShedNothing` allows no shedding at all, where the flood's test allowed three quarters. It also stands for a liar who floods the verifiers, and for other programs on the cores |
| A liar's work beyond its credit | The same attack on the window, with an exact bound. The slow test of liars' cheap work keeps its assertions |
| A lost round, a quiet network, climbing out of an overload, and the relapses | As strict or stricter. The relapses have the same hosts and limits |
| The meter and its clock; a cut-off, a restart, cheap work and unchecked work | They moved a measured capacity, which is now a constant. Its cap is still tested |
| The test of full cores | The rule changed: it goes by idle time, not by waiting. The tests of starvation are all kept |
| A lane under overload; cancels beside held-back placements | The rule changed. The margins are the same |
| The test of a held-back lane (10f497fb, not declared) | The rule changed, and both cases have new adverts. The control now has two liars |
| The adversary's spenders | They state the figure that they used to fake. Other seeds state 2,000,000 (not declared), so seeds have new histories |
| The lab's checker | Stricter: it also requires real fills, and no longer excuses guests |
| The simulators' shared checker | Read only as a list of the lines that did not move. No limit among those grew |
| The storm | All 14 schedules are kept by name, and the deleted `judge()` had no caller. The moved code was not read line by line. The new excuses need a full or failing disk, a wallet's early cancel, or suspended withdrawals |
| The false ledger; profit after an absence; the genesis on an empty volume; the marks | As strict or stricter |
| Four tests of `hlapi`, the matcher's model and the storm's `unknownOid` (bugs 300 and 301) | They follow new rules. The model's `idsInWindow` is the same limit |
| `TestACancelOfAnOidFarInTheFutureIsRefusedForThatOid` (not declared) | Its bot's clock is 2 s ahead. The assertion is the same |
| The migration's power cuts | Stricter: keys are rewritten and deleted meanwhile. The case of a disk with no room went with its branch |

That reviewer's own changes have not been checked. `TestAnObserverTakesOnlyWhatItsBlocksCommitTo` became `TestAnObserverTakesOnlyWhatBlocksOrEnoughValidatorsProve`, with the same assertions.
Two tests of marks expect a new reason for the same doubt. The adversary has two more kinds of message, so seeds with liars have new histories.

## The rota, one way to witness, decrees, volumes and the bridge

A reviewer who wrote none of them read the differences of every changed or deleted test, checker, model, liar and workload since 84fc50bf, and of 443a2796 and 6032d3df.
No older workload changed its seed or timing. Three name new lies for those whose messages are gone.

### Weaker

| Test | What was lost | What was done |
|---|---|---|
| `TestLiarsCannotCommitACutLongAfterItWasWitnessed` (not declared) | Later rounds go by lots, so the liar who offers the kept cut seldom had a turn. With the rule against old cuts removed, it passed | **Restored.** Whoever has the round offers the cut after 6 s. It passes, and fails without the rule |
| The rows in which liars play dead, commit stale cuts or spoil an honest turn | Only the adversary's `-row` had them, which CI does not run | **Restored** against the rota, at the same 15 s. It passes |
| `TestARowDoesNotKeepASlowHonestNetworkFromItsTime` | Its successors had 60 validators only, and no empty blocks | **Restored** with the same sizes and limit. It passes |
| The thief's excuse for a rebate | It excused any negative fee, in old games too | **Narrowed** to what the taker paid. The games pass |
| The adversary's `-spoil` (not declared) | It failed if an honest proposer was passed over. Honest ones may now rest, and `framing` bounds the liars' share instead | The rule is weaker, and the README says so. `framing` panicked on unequal powers, in the rig; mended, 8 seeds of 7 pass. CI runs neither |
| `TestLiarsWithTurnsInARowDoNotStopTradingForLong` | Its idlers open adjacent heights, and no longer have adjacent rounds | **Left.** The rota's test and `-row` take the worst draw. 14 seeds of `-row=10` pass, half with `-spoil` |
| A checkpoint beside a match | It may take four times as long, not twice | The rule changed, by design |
| The lab's accounts | Of over 50,000, a sample is compared at the end | **Left.** No older workload has so many |

`TestDearWorkIsHeldToShortBlocks` is still weaker than db3998e8's. The window's two other weak cases are back at their old limits, the one of 2 s blocks at the budget of four cores.

### These stand

| Test | Verdict |
|---|---|
| The jury, warnings, deadlines and skipping | Each attack has a test of the rota or the engine: dead and lagging proposers, late, empty, stale and postdated blocks, framing, split judgements, and a proposer that declines |
| Overtime | Nobody's word earns time now. A third that is matching holds a round, and the rows' liars withhold their notices |
| Certificates, the tally, loans and fetched results | Their messages are gone. False and absent witnesses act on prevotes, and a proposer names the phantom batch. The lab still replays and omits certificates |
| A proposer whose clock was once ahead; a liar's inherited cut | Deleted with the state that they tested. The adversary's `clocks` and rows have the faults |
| Starvation | The kernel's counters are no longer read. Both tests of behaviour are kept |
| Whole nodes and small labs pardon everyone | Strikes are still counted, and pardoned liars get more turns. Rests are tested in the rota, the engine and two fifths of the adversary's seeds |
| The lab's checker and the ledger's model | They follow decrees and the share of liquidations. The checker is stricter about a pool past its grace |
| The thief's TWAP in a settled market; its recorded game without decrees | Narrow. The seed and the game are as they were |
| The stand-in release's second patch | It sets the same fees again. The assertions are unchanged |
| A flood past the throttled IDs; spent credit; held stops; the largest block; the storm's snapshot | They follow new rules, or are stricter |
| The matcher's model and the thief, for amendments and mass quotes (read, not run) | They learn the new actions under seeds of their own. Old traffic is unchanged, and only a reduce-only order could be smaller than signed in it |
| The tests of the guides, the alerts, the map and the open bugs; the matcher under the race detector (read, not run) | They follow moved pages, or run at another moment. The list of open bugs is checked more strictly |

That reviewer's own restorations have been checked by nobody else.

## A market maker's actions, the last flaky tests, and those restorations

A reviewer who wrote none of them read every changed test, checker, model and rig from 9e03a45d to e28d296b, and the restorations in ad0b7635 and 10b9403e. It ran nothing.

| Test | Verdict |
|---|---|
| `TestSegmentsThatAreStoredAsTablesSurviveAPowerCut` | The bound of 25 blocks was wrong, since segments end with the minute. It is now stricter about what a power cut keeps. **It is weaker about how much is stored:** one block of 50 would do. It should require every block before the newest one's minute |
| `TestADroppedPoolIsUnmapped` | It has gained a control, and checks both ends. Memory that was zeroed but left mapped would now pass. That addresses were reused is inferred, and was not shown |
| `TestLiarsThatSpendTheirCreditDoNotStopTradingForGood` | As strict. The liars repeat only what every validator was sent, and never the batch that splits them. As before, nothing asserts that this batch arrived |
| The restored test of a kept cut | Sound, and it now fails unless the cut is offered. Its 6 s run from the keeping and its 5 s from the cancels, so it proves nothing if those take over a second to send |
| The restored rows and slow networks of the rota | The same 15 s, sizes and f+7 turns. Liars that play dead do so throughout, and no longer until their turns |
| The thief's rebate; the adversary's scattered batches | The first is stricter. The second is the same where powers are equal |
| The matcher's model, scripts and traffic; the thief's desks | They follow the new rules. Old seeds draw the same numbers, and old orders are judged as before |
| The storm's snapshot; the list of open bugs | Stricter |
| The guides, the alerts, the map and the matcher's race test | The same checks, on moved pages or at another moment |
| The screen's double click; the TypeScript client's devnet | The same clicks and assertions. The rest only adds steps |

After that check, the test of history's power cut also got the rule that the reviewer asked for: at most one minute's blocks are unstored. The matcher's model now ends an emptied account's
protection and switch for quotes, as the matcher does, which the same reviewer found by reading. Nobody else has read those two changes.

## Seats, fee tiers, settlements, feeds and the split of recovery

A reviewer who wrote none of them read every test, checker, model, workload and planted patch that was changed or deleted after bdc37a1c, and the two changes just above.
No test was lost in the moves and merges of files. No seed changed.

### Weaker

| Test | What was lost | What was done |
|---|---|---|
| `TestNobodyEscapesWhileBankruptciesTakeTwoBlocks` | It followed the new rule, and left protocol 1's settlement of two blocks with no test | **Restored** as `TestNobodyTradesWhileProtocol1Settles`. It passes |
| The lab's clients (not declared) | A bad proof was no forgery if its sender then failed to list the handovers | **Restored** for every workload that keeps its seats. The others still have that excuse |
| The storm's 12 blocks for a cancel | It also had P51's 1.25 s, after two runs with blocks of 50 ms had failed. No document promises 12 blocks, so the count was wrong at that pace | **Narrowed** to cancel-only blocks, as in both failures. The record of seed 621386 keeps P51 by that rule |
| `wallet.spec.ts` | It excused any 503 from `/info`, however long it lasted | **Narrowed** to `catching_up`, from a validator that then answers. It passes, and fails on a forced `overloaded`. A brief `catching_up` without cause would pass |
| `TestASecondPowerCutDuringTheReplayLosesNothing` | The replay stalls after 10 reads, not 20, so the second cut comes earlier in it | **Left.** Books are saved twice as often, so replays are half as long. Its condition and assertions are the same |
| The thief's games with decrees | Every change of fees now sets tiers too, so old seeds have new games | **Left.** The ledger's model still has new fees without tiers |
| `TestAnAnchorIsSyncedAsItIsWritten` | Its successor has the same 8 MiB, but tests `durable.Draft` alone | **Left.** Anchors are written through that, which no test requires |
| P47 | The lab's check rose from half of the usual pace to three quarters. But the promise fell to that figure, which is what closed bug 83 | The test is stricter, and the promise weaker |

### These stand

| Test | Verdict |
|---|---|
| The checker's and the model's settlements | They follow the new rule. Trades must be among others than the parties, and come after the plan. A record lacks the upgrade's height, so the lab never takes the checker's branches for protocol 1. Given that height by hand, the old cases of 65,536 fills pass |
| The thief's settlements and held stops | A surplus is judged at the settlement's end, and a stop that waited must turn out to be a party's. A hold runs from the block in which the stop falls due, as documented |
| The adversary's pardoned rows | Pardoned liars are waited for, which is harder. Unpardoned as before, 7 seeds of `-row=10` pass too |
| The adversary's `framing` | Its old liars are now mute. As they were, they made no block in two seeds of four, which therefore showed nothing. The other two passed |
| The storm's syncs, and its wait for a decree's risk | They keep the storm's own writes from being torn. Only decrees on seats or protocols have a risk |
| Desks, tiers and seats in the storm, the checkers and the adversary | With fixed seats and no desk, they judge as before. A desk's excuses come from a replay of its actions |
| The ledger's model, for withdrawals and its probe | The model was wrong: a settled market is not stale, and the probe's draft is a block later |
| `TestASliceWaitsForTheCancelsOfAStall` and the checker's slices | They follow bug 633's second rule, which asks for fewer reports but for longer. The storm's check that found the bug is unchanged |
| `changing-network` | The old faults keep their times. Its second decree now sets fee tiers too (not declared) |
| The split of recovery | The same limits and messages. Its four plants are caught, at seeds 2, 18, 514 and 852. So is the lab's `invented-order` |
| The adversary's seven refreshed patches (read, not run) | The same defects |
| The switch for quotes, the timing of cuts, the pinned rota, a disarmed switch, Hyperliquid's types and `l4Book` | They follow new rules or a newer client, and are as exact |
| History's power cut; an emptied account in the matcher's model | The first is stricter, as was asked. The second follows a documented rule that has a script of its own |

## Those four changes, and the last before the release

A reviewer who wrote none of them read the four changes above, and those that followed up to c4fc2ba4. It ran one planted defect, and did not see the failures that led to the changes.

| Test | Verdict |
|---|---|
| `TestTheGuideToChangingValidators` | The old test was wrong: two of four moving at once is a halt, after which orders may be dropped, and it required each to fill. **The new one is weaker:** no order or cancel is in flight during the two moves or the third validator's stop. One as strict would go on sending, and excuse only a halt's documented refusals. The three changes of seats keep their load. The 10 s between blocks, the resting order, trading with the third stopped and the final audit are the same |
| `TestARoundLastsWhileOverAThirdIsMatchingItsCut` | The old test was wrong: a proposer declines its first turn if its peers do not answer within the timeout. As strict, with the same 1 s and 3 s, and it now names the proposer. It fails if the wait ignores who is matching. It no longer judges height 1 |
| `TestNobodyTradesWhileProtocol1Settles` | Sound. It requires both refusals and the exact fills in each block, and the reopening |
| The lab's clients; the storm's 12 blocks; `wallet.spec.ts` | Each excuses less than just before, and still more than at first, as their rows above say. Two small excuses are not listed there: where seats change, a sender that answers `unimplemented` for the handovers; and a 503 whose body the page left unread |
| The filing of tests by subject (163e5ed6) | Compared line by line, sorted. Only package clauses, imports, one alias and one comment differ |
| The recorded chains and homes; the storm's restored observer | The same checks, now for protocol 2 too. An observer has no volume to sync |

It also read the fixes of bugs 630 to 633 and the wait for the consensus port, and searched the product for other uses of the founding validators. It found no defect.
Bug 633's rule has a cost that nobody has measured: while gaps of over 1.5 s keep coming, and the reports that cuts read are over 1 s old, slices go on waiting though other orders trade.

## Two rigs, mended last

Another of the project's reviewers read both, and ran neither.

| Change | Verdict |
|---|---|
| The adversary's wiretap routes only over open connections | The rig was wrong, and is as strict now |
| The lab pardons one liar for each lie, if the liars have crashed earlier | The rig was wrong: it assumed turns that the rota does not promise. It is stricter on lies, but **weaker in one way** |

`make faults` failed once on 1e470ee6, with no violation, because its liars lied in only six turns and one of seven lies was never told. With the change they lied in 22, in the one run since.
But a pardon must be known to all, so the 41 honest validators of that test now run the node inside `halyard-lab`, and not the shipped binary. Small networks with liars already did.
`faults-at-peak.toml` is affected too, so measure it with `--rest-liars`. With a fault order that is chosen late, the wrong validators would be pardoned.

We first blamed rests for missed commits, which had been tried and set aside. The likely cause is the rest for strain: a book that replays its blocks is fully busy, which by
the formula earns the longest rest, of two minutes. That was worked out and not traced. A validator that has caught up should probably not rest for so long.

## Slots, links, slow hosts and the last fixes

A reviewer who wrote none of them read every change to an existing test, checker, model and rig from bcc6ed08 to e4d0cb90. No workload or seed changed.

### Weaker

| Test | What was lost | What was done |
|---|---|---|
| The storm's P53 | Its 22 s begin again after each halt in which no quorum could vote. The commit says that P53 never covered those, but its "≤f" counts liars and not crashes | **Left, and P53 is marked as narrowed.** P52 owes each such halt its cancel-only blocks, so no system could pass both. The excuse needs both a gap and a lost quorum, and trades are forbidden as before |
| The lab's check of a wallet's IDs | An API wallet's request passed with its slot or with none, so one signature had two good sets of IDs | **Restored.** It must have its slot. `eip712` passes |
| `TestAdvertsASecondDoNotGrowWithTheValidatorsAndReachEveryPeer` | A peer among 60 may wait 12 ticks and not 6, and the row for 150 is gone | The rule changed, by design. It allows fewer adverts than before |
| `TestAReceiptCarriesItsHandovers` | A client with later handovers now needs a node | The rule changed, and P233 says so. Offline, such a client must now refuse |
| The lab's clients, where seats change | A block that its sender fails to trace is no forgery, as one whose handovers it fails to list already was not | **Left.** An honest node can stop between two calls |

### These stand

| Test | Verdict |
|---|---|
| `make faults` pardons nobody | **Strict again.** The honest validators run the shipped binary, and every lie must still be told |
| More and smaller relays, and their system calls | Each link has the same delay. Where relays have no priority, links are no longer late by accident, so a run there is easier than it was, and is what its file says. The adversary's new `starved` has slow hosts on purpose |
| The lab's clients leave a validator that says that it is slow | They follow the shipped clients, and stay with a liar that needs them. Latency still counts from the first sending. Figures with laggards cannot be compared with earlier ones as if only validators had changed |
| The checker's and the ledger's tests of a mass liquidation | They follow the new rule, and are as exact. The deadline is earlier |
| `TestRetiredKeysCannotServeAnotherPast`; the guide's receipt; a handover's own height | Stricter. Each requires a refusal where there was a trusted node, a warning or nothing |
| The storm's P279 | New, and written by the author of the links. It has two controls |
| Slots in the test kit, the matcher's traffic and the thief | The same draws and assertions. Wallets' IDs differ, so seeds have new histories |
| The simulator's endorsement at f+1; the adversary's rows; the read index's rigs | They follow the engine, or keep their limits |
| Three channels exempt from `TestEveryChannelHearsOfATrade` | They are new, and have their own tests |
| The larger header, the new argument of `Gone`, the split of gossip, the liar's `slow` in TypeScript, and moved helpers | No assertion changed |

### That reviewer's own changes

| Change | Why |
|---|---|
| `TestTheGuideToChangingValidators` sends through its halt again | It had sent nothing. An order may now be refused as in a halt, dropped by a cancel-only block, or left without a counterpart. Each must agree with the streamed fills, and no buy and sell may rest together |
| The storm expects flat candles in `candleSnapshot` | It failed a documented answer after an outage of 131 s. It now requires exactly those candles |
| The storm weighs settled reports by the seats of their height | It used the founders, and would have crashed on a later seat's report |
| The bridge's payments take `-seed` | The usual run is unchanged |

The guide's first version called a buy and a sell crossed even if one was cancelled before the other came, and failed once for that. One earlier failure's message was not kept, and may have had the same cause.
Its old limit of 10 s between blocks spans a halt that the test itself causes. Under the race detector that gap was 1.8 to 7.5 s before the change, and 2.0 to 8.9 s after it, mostly on starved cores.

Another reviewer, who wrote none of them, read these and the storm's new checks (1d770cec, b5aa1d16, 03d725ea, 4224a6e3 and 9bdb3b7e). It planted no defect. None loosens what was checked just before it, but two check less than they seem to. Those gaps are open.

| Change | Verdict |
|---|---|
| The guide's halt | Stricter than sending nothing, with the same 10 s, resting order and audit. **It is not yet as strict as was asked.** `endOfHalted` calls every open ticket "untaken", and does not ask whether a block had said `resting`. So an order that outlived its cancel passes, as do a buy and a sell that rest together for good. An order that was received and then lost passes too, and none has to fill. It should require that an open ticket has no first outcome |
| Flat candles | The storm was wrong, by `docs/api/hyperliquid-calls.md`. As strict: the lists must still be equal, and a flat candle that is missing, misplaced or at another price fails. It has no control of its own |
| Reports weighed by their seats | The storm was wrong. It now weighs as the validators do, and judges as before while seats are fixed |
| A wallet's slot in the lab | Stricter. It would wrongly refuse a granted key or a wallet of protocol 1, which have no slot, if a workload had them sign such requests |
| The bridge's `-seed` | Sound. Seed 1 draws as before. Another deals the same ten faults in a new order, to the same audit |
| `l4Book` | Sound. It is held to the replay at every height, and each diff must follow from the copy. Only the comparison of arrival numbers is skipped, since it has none |
| `resize`, and the split of `replaceSeat` | The older schedules have the same faults, draws and limits |
| The streams of the index and of an account (P265) | Sound for what is delivered. A stream's error is not recorded, so a node that never resumes one passes |
| Receipts from the genesis (P233) | **It can hardly fail.** `halyard receipt get` itself verifies from the genesis, and the storm drops its failures uncounted. So only receipts that have passed once reach the judge, and the control spoils the record after that point. The count does show that so many verified. It should record each failure, and excuse only a node that is away. It never tries a client that has seen the signers retire |

### The storm's receipts and retired keys

A reviewer who wrote none of the product added these. They close the gap in P233 above, and alter no fault, draw or limit.

| Change | Seen |
|---|---|
| Every receipt is fetched and verified after the faults, and failures are recorded (P233) | 485 cases in `within`, seed 1, for 2.5 s more |
| Retired quorums sign eight forgeries (P232, P278) | `seats`, seed 1, 80 s: all 32 refused. The first run failed by the storm's mistakes. It read the error's code as JSON, and expected a new home to believe a receipt that its own handovers outlive |
| The probe `custodians` (P166) | 66 deposits credited on the old custodian's word before the charter, and none after |
| The probe `move` (P235) | Kept, in its one run: the fill was seen 26 s after the peers were told, which ended a halt. Its drafts never changed the ports. Two were not exercised, and two saw no fill because they gave the mover false addresses for its peers |

**They led to a defect of the client, which is not fixed, and which the storm does not catch.** A retired quorum can sign a handover to a stranger within its own time, and the stranger one back.
`History.Add` takes the pair as filling a gap, though it holds every true handover. From a receipt's file the command saves neither. But after a mock node had served them, its home had 8 handovers in place of 6,
and it refused the true receipt between them with `bad_proof`. That breaks P232 and P233. No false receipt was believed.

**One run broke P39:** `boundaries --seed 1 --observers 1 --keep-blocks 64 --seconds 60` had no block for 11.4 s. One of four validators was cut off for 10.9 s just as a newcomer started with no record of signatures to rely on, and a block came 0.3 s after the cut.
The storm excuses such a wait after a lost record, but notes a newcomer's start only as a `wipe`, so it counted one faulty validator. That looks like the storm's mistake. The rule is unchanged, and the run was not repeated.

Another reviewer, who wrote neither these changes (1f933d25) nor the product, read them. It planted no defect. **They stand, and loosen nothing.** The gaps below are open.

| Change | Verdict |
|---|---|
| Every receipt after the faults (P233) | Stricter. A failed fetch and a receipt that nobody fetched both fail, and each has a control. Each receipt is asked of one node only |
| The same, in CI's `make storm` | **One small risk of a false alarm.** With `--via`, the command makes one try of 2 s, and not of 30 s as a comment says. So a stall of 2 s in those few calm seconds fails the run. Otherwise it asks little that is new of the nodes, since P36 has just required every receipt of each. That schedule retires no key |
| The forgeries (P232, P278) | Sound. A refusal must be `bad_proof`, a new home shows that the forgery is well made, and the true receipt must still verify. A run with too few retirements passes with no cases. They are only files, so they miss [bug 682](../bugs/fixed/ordering/bug-682-a-forged-detour.md). Their two controls add made-up results, and so test only the judge |
| The probe `custodians` | Sound. It requires deposits on both sides of the charter, and holds the balance to their count. It has no faults |
| The probe `move` | Sound, with its own control of 20 s without a fill. Only the ports change |
| `hashOfSet` and `runCommand` | Moved, and unchanged |
| Older records | `--judge` cannot read one from before this change, which has no list of fetches |

That reviewer also read the log of the run that broke P39, and agrees. The newcomer had the ledger after 6 s, but could not learn what it might sign until the cut ended.
[The guide](../../docs/operating/decrees.md#validators) counts a newcomer as faulty until it has caught up, and P40 counts one that is in doubt. P39's own words have neither bound, so the run stays a failure.

## A steady CI, detours and the rescue of the past

A reviewer who wrote none of these changes read every difference in an existing test since d0952aca. It ran none of them, and planted no defect. **Three are less strict than before,** and the rest stand.

| Change | Verdict |
|---|---|
| `Test(No)DoubleVotesLeaveNoLastingCost` | **Not as strict.** Its limit is now three times the slower of the pace before and that of a control network. The old one failed with no lie at all, so it was wrong. But the control shares the process and the disk, and so is slowed by a lasting cost in either. A bound of one proof in the last block now makes up for part of that |
| `TestTheExampleDeskOutlastsAJumpAndItsValidator` | **Not as strict.** A desk whose last round had no levels now passes with no open orders, so the last comparison can be empty. It must still have quoted in every market just before |
| `TestValidatorsThatForgotTheirPrecommitsKeepAPeersLock` | The test was wrong: its filter could silence a second validator. It asserts the same |
| `TestTheGuideToChangingValidators` | **Not as strict,** by what its commands take beyond 2 s. No quorum exists then, so no promise is lost. The product's own part, a stop and a start, had no bound at first. It now has one of 10 s |
| `TestValidatorsThatLostTheChainDoNotBeginAnother` | The test was wrong: a chain that waits for a block which nobody has is within P41's bound. It now avoids that case, and asserts the same |
| `TestDoubleVotesInManyRoundsAreReportedOnce` | As strict. The liar counts as absent only after the height that is judged |
| Three tests of the engine whose proposers get an hour | As strict. They assert who is waited for, and no timeout can now pass them by chance |
| `TestABlockThatIsDatedAheadNeedsAQuorumOfClocks` | Stricter. Its blocks are counted from when the postdating validator has turns |
| `TestAClientsCancelsGetThrough` | As strict. Only the flooding client's patience grew, and the same refusal is required |
| `TestATWAPThatRemovedTheTradersOwnQuoteDoesNotExitWithOne` | As strict. The bid may be removed in its own block, and the exit status is still required |
| `TestHandoversThatWereLeftOutAreTakenLater`, deleted | Rightly: it required [the defect](../bugs/fixed/ordering/bug-682-a-forged-detour.md). Its purpose, that blocks in a true detour verify, has new tests in both clients |
| Two cases of `TestAForgedHandoverChangesNothing`, moved | They no longer require an error, since old handovers are now passed over. They still require that nothing changes, and now that the usurper's own handover is refused |
| One vector's `bad_proof` became `outlived` | It is still refused with no node, and a new case requires `bad_proof` with one |
| `TestOnlyABlocksOwnTxsAreSalvaged`, deleted with its code | `TestACopysDamageHidesNothingBelowIt` has the same two kinds of damage, and also requires that the loss is reported |
| `TestWithdrawalsCannotSpendTheGasForALock` | Stricter. The keys are no longer refilled, and must still be poor at the end |
| The gate before the local EVM node | Sound. It removes a fault of that program, which answered one block hash from two states. So nothing tests the bridge against such a node |
| The TypeScript client's devnet tests, four at a time | The same assertions, with less contention |
| `hummingbot.js`, `replay.js`, `npm-hyperliquid.js` | As strict. Each waits for what the documents do not order. The npm client now runs without its timer for refreshing markets |
| `forgery.spec.ts`, `false-answers.spec.ts` | As strict. Only their setting up changed |
| The harnesses of the backfill and of book sync, `checkPublished`, the lab's prover and one planted patch | Moved or adapted. No assertion changed |

### The rigs' own mistakes

That reviewer made these changes, so they have [another's verdict](#a-second-verdict-on-the-rigs). No fault, draw or seed of the storm changed.

| Change | Why | Seen |
|---|---|---|
| P87: every item of a snapshot is checked. Only in the block in which a full one begins may ledger updates be any of that block's | The oldest ten were unchecked, and a block can have more | Four new controls. A made-up snapshot with 12 of a block's 13 passes |
| P233: a node that is silent about a receipt is asked again for 25 s, as long as any question waits. A refusal still fails at once. **That is longer than the 2 s before** | The 2 s were the client's patience before it tries another node. No promise sets a time, and the command's failure was true | Two new controls. A node that was paused for 3 s was asked again once, and gave it |
| P39, P40: the storm's newcomer is in doubt until it votes, like any validator with a lost record | The storm moves that record from another home, which loses it. It had recorded only a wipe | Two new controls. The seed that failed had the same halt, and kept P39. The new probe `newcomer` excuses nothing, with a true record and a limit of 5 s, and passed five times |
| The lab's dust account buys and sells in one request | If only its sale was lost, it could never become dust | The seed that failed stripped six accounts. `dust-keeps-its-keys` is still caught |

P39 now states the bound on doubt, which P40 had and the storm has long applied to both. Three rules ask more than a promise does. They are **unchanged,** since no replacement was as strict:

- P51's second rule wants a received cancel committed within 12 blocks. With blocks of 50 ms that is less than the promised 1.25 s, and two runs failed at 0.6 s and 0.7 s.
- P90 fails a book that was stale when the storm read it. On one core that a compiler shared, the storm stalled for 1.2 s, and the oldest book was 3.7 s old, against 4.4 s. On two cores it was 2.0 s.
- `survivor` owes the whole past, though a survivor that has just jumped may never have had it. One run without observers [lost 4 s of finished orders](../decisions/recovery/rescuing-the-past.md) so. In the two earlier runs a copy had survived, so there the storm was right.

### A second verdict on the rigs

Another reviewer, who wrote neither these changes nor the product, read them, and every other difference in a test or rig since d0952aca that had no verdict. It planted no defect.
**Two rules of the storm are less strict than before,** and one of those is as strict as its promise only because the promise was narrowed. None must be undone.

| Change | Verdict |
|---|---|
| P87's snapshot | Stricter. The old rule was wrong, and ten items that it skipped are now checked. The order of ledger updates is unchecked, as it was |
| P233: a silent node is asked again | **Not as strict as before, and as strict as the promise,** which sets no time. A node that drops one request and answers the next now passes. The verdict counts each repeat, so a run shows whether it needed the change |
| P39, P40: a newcomer is in doubt | **Not as strict as before.** The rule and P39 were both changed after a run had failed, and the system was not. The bound is sound, since a validator with a lost record that voted sooner could fork the chain. But the doubt lasts until the node itself says that it votes, so while another is faulty, any slowness of a newcomer is excused. Giving the storm's newcomers true records would have needed no excuse |
| The probe `newcomer` | It makes up for only part of that. Its newcomer has caught up before the boundary, and it has no load, so it shows blocks and not trading |
| The lab's dust account | As strict. The script was wrong, and the checker still requires a stripped account and no fill by its lost key |
| Forged headers have no links to the true past, and a detour is chained | As strict: the same eight forgeries, each with its control. No forgery now has true links |
| No observer is misled in a run that prunes | The new check was wrong, since it needs a block that is gone. So P280 is not tried with pruning |
| Misled observers run the validators' release; a lock file is passed over | The rig was wrong. It asserts the same |
| The probes, split into files | Moved. No assertion changed |
| The new checks of mock nodes and of `rollout` | They only add, but ask **less than their promises.** A client's handovers are counted, and not compared (P232). No peer lies about a protocol (P113) |
| `TestWhenOnlyFPlusOneKeepUpCutsGoAtTheLaggardsPace` | As strict for honest proposers' failed rounds. For those of caught liars, a new test requires the opposite, which is [a trade](../bugs/fixed/ordering/bug-741-a-lagging-cut-prolongs-a-halt.md) |
| The bounds that the first review asked for, on proofs and on a restart; `TestOnlyTheLockedBlockIsTakenAsACandidate`; the tests of bugs 750 and 751 | Additions and a renaming |

The storm's 12 blocks for a cancel (P51) stay as they were, though at 50 ms they ask more than the promise.

### A protection's pause ends at a reset

Seed 386827 failed P194, and 34edbeb8 then changed the storm's rule. A reviewer who wrote neither that change nor the product found that **the judge was wrong, and the product right.**
The new rule is **less strict than before across a reset, and as strict as the promise.** The run still counts as failed, and was not repeated.

- **The promise.** The page on quoting says that a reset ends protection, and P194 has that bound. Both predate the run, though neither names the pause apart. The matcher keeps the pause as a mark in the book, and a reset begins an empty book. P262 has protection last only as the book does.
- **The record.** Protection pulled in block 68, for 7 s. Block 85 reset the book, 1.25 s later by the blocks' times. Six quotes with IDs above the reset's floor rested in block 86, and were replaced in block 91. None filled.
- **Judged again,** the record passes. P194 has 892 checks instead of 906, and every other count is the same. The 14 are those of the six quotes, and of a seventh that was replaced in block 86.
- **What is excused:** only a quote whose first outcome follows a reset, and only from a pull before that reset. P27 still forbids an older order to fill, and a later pull still reaches the new ones. The old pull also no longer justifies cancelling such a quote as `protection`.
- **The rule can fail.** With every pause in the record raised to 20 s, 265 of its checks fail, some after each of the two resets.
