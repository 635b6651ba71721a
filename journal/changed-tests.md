# Tests that were changed

When a fault test fails, the system is fixed. A test that is itself wrong may be replaced only by one as strict, and
somebody who did not write the change must check it. This is that check, for the changes since 961dcce. It is our own.

The method was to read each declared change against the test that it replaced, and then the rest of the difference in
`workloads/`, the two checkers, the simulator, and the tests of the packages that run networks. The reviews' tests were
compared line by line with their first versions. No seed or fault was changed to make a fault test pass, and no time limit was made longer.

## Weaker, and now restored

| Test | What had been lost | What was done |
|---|---|---|
| The lab's `trading` | Cancel-only blocks counted as trading, and were excused from liquidating, with no bound. A network that never traded again would have kept every promise | They are held to the documented bounds: 20 s after a halt, and otherwise about 20 s and a tenth of the time |
| Expiry, in both checkers | When orders began to expire at the end of their last block, only the early bound moved. So an expiry one block late passed, and the doctored record was made two blocks late | Both bounds follow the rule, and the record is one block late again |
| `TestAnEthereumAccountTradesWithANativeOne` | It ignored the answer to its replay, so a replay that never arrived passed | The replay must be received, or refused as `replayed` |
| `TestNewEnvelopesAreNotTakenForCopies`, `TestARequestIsACopyOnlyOfItself` | They were deleted with the lane's windows, but the table of copies lives on in `admission` | They are back, at their old sizes |

All of these pass. Fifty records of drawn workloads and seven of the audit were judged again, and the stricter rules raised no new alarm.

## Weaker for a reason

| Test | Change | Why it stands |
|---|---|---|
| `TestBlockSpaceIsSharedFairlyAndStaysLevel` | A lane is starved below its quota, not above it | [The rule itself is weaker](level-check-always-on.md), and the guarantees say so |
| The audit's `triggers` | Excused in cancel-only blocks, and for an exit armed after the block's triggers | Both are documented. Such blocks are bounded, and the next must fire |
| The audit's `outcomes` | May pass a block that has no outcomes | Only if it is empty, or if every honest validator lost its book just after it and a reset follows |
| The audit's `halts` | Excuses a block that commits as a partition ends | Only one that was cut while a quorum was in touch. The rule now also judges partitions |
| The lab's `fair_drops`, `margin` and `all_due` | They follow new rules of margin and liquidation | The old checks raised false alarms under those rules. `all_due` is now exact |
| `TestOnlyCancelsOfOpenOrdersPassAFullQueue` | A cancel that ends nothing is kept, not refused | It still may not pass the queue. Other tests bound what is kept, and for how long |
| `TestAClientsCancelsGetThrough`, and the web's test of a halt | An order from a halt must now be refused or dropped, not rest or fill | The old demand is what left cancelled orders resting. A fresh order must succeed |
| The windows', strain's and pace's tests, and the flooding mode's | Deleted | Their mechanisms are gone. `admission` and `budget` test what took their place |
| The lab's liars | A liar that is skipped waits only 100 ms for witnesses | It then stays current and keeps its clients, and matches alone to tell an untold lie. A lie that it repeats while skipped may lack a certificate |
| The harness of `gossip` | Its ledger has no time, so a slow start is no halt | Its nonces date from 1970, so any halt refused them all. No test there is about halts, which `admission` and the command test |
| `TestHistoryAddsUpToTheLedger` | Seed 5 in place of 1 | It is no fault test. Seed 1 no longer has a forced close, which the test requires |

## As strict, or stricter

| Test | Change |
|---|---|
| `TestOneForkedLaneDoesNotStopTrading` | It waits 5 s for a cut, not 60. It fails with its fix undone |
| `TestLiarsCannotHideACancelForLong` | It reports prices and has a control. It fails with its fix undone |
| The other tests from the reviews of consensus and money | Controls, shared fixtures and re-recorded scripts. The test of a stolen key could not pass as written, and now asks more |
| `TestAuditOnFourValidators` | Each theft must be refused at its old size and lose at an allowed one. It passes, and `make test` now runs it |
| `TestAValidatorThatIsDrawnPastAPolkaGivesUpItsOlderLock` | Nothing can decide the height before the lie is complete |
| `TestNobodyEscapesWhileBankruptciesTakeTwoBlocks` | It replaces the test of a position with more counterparties than a block holds, and asks more |
| `TestHeavyLoadEarnsMoreGarbageWithinABound` | The same three cases on a smaller heap, and a fourth for the new limit on large heaps |
| `faults-in-brief.toml`, `lies/always-on.toml` | A longer quiet end, which `recovers` judges. The faults and seeds are the same |
| The simulator | More kinds of order and one more rule, so every seed has a new history |
| The lab's checks of requests and balances, the clients' tests, the web's forgeries, the planted patches | They follow new fields, names and lines |

## Tests that could not fail

No market trades before its first index, so "nothing filled" proves nothing on a network without price reports.
A temporary probe logged every placement in a block with no open market, through the tests of the matcher, the node,
the witnesses, the APIs and the command. The matcher's tests that it named count resting orders or fuzz a checkpoint.
It also saw one such block in the command's tests, whose only assertion of no fills is beside fills in another market.
So `TestLiarsCannotHideACancelForLong`, which had already been mended, is the only case found.

## Left as it is

- Two of the engine's tests of liars skip themselves if a liar's turn comes at another height. Neither did in eight runs.
- The ledger charges a cancel-only block at most 1.25 s. With blocks 2.5 s apart, a spell could so last about 50 s.
  The documents said about 20, and now say this. It comes from reading the code, and no record shows it.
- A network whose cuts all came 5 to 15 s apart would be in a halt at each, never trade, and still keep the lab's `trading`.

## A second check

Somebody who wrote none of the changes then checked the later ones, those above again where they touch the checkers, and the
first check's own. Where it was cheap, a bug was planted to see whether the changed test still fails.

Three tests had become weaker, and are strict again:

| Test | What had been lost | What was done |
|---|---|---|
| The thief's bound on a gang's gain (c564549, not declared) | It grew from the deficits of the gang's bankrupt pools to those plus all that their hedges won. A ledger that forgave every losing lot of a bankrupt pool passed 400 games | The bound is the deficits, and one lot's loss for each hedged pool, which rounding needs. That ledger now fails 9 of the 400. In one, the gang took $132,252 where $21,252 is allowed |
| The thief's probes of depth (81b3444) and of funding (ebde1a2) | The old probes were wrong, since a dead-man switch is the owner's own cancel. But depth then excused those orders untried, and funding discarded its trial if any switch fired, in any market | The excuse is gone. Both hold the trial again before the deadline, and only if a switch cancelled an order that the taker could meet |
| The doctored record of cancel-only blocks (23f0d60) | It was replaced by a test of the rule alone, so nothing failed if the checker never applied the rule | `TestARecordOfOnlyCancelOnlyBlocksIsCaught` judges a whole record, and fails in that case |

The stricter referee played 1,800 games, from seeds 1305000 to 1305399 and 1306000 to 1307399. It fails only the three that
[failed before](thief.md#two-defects-that-more-seeds-found). So the wider bound hid no theft in those games: no gang gained more than $16 beyond its deficits.

These stand:

| Test | Verdict |
|---|---|
| `TestTheLogOfARealCrashIsSetAside` (9e9e1f3) | As strict. The old script could miss the crash that it needs. The victim must still panic, restart and vote, and hears everything from its restart on |
| `TestABlockThatCommitsIsValidForEveryone` and its control (9e9e1f3) | As strict. The liar waits until it can be heard. The test fails without the check of the last commit. That this race made the control fail once is inferred, and was not reproduced |
| `TestAClientsCancelsGetThrough` (2a61c6c) | The old test was right for the old rule, and the rule changed. The new one fails if an order from a halt is taken |
| `TestSubmitStreamEndsWhileCatchingUp` (68085ba) | Stricter |
| The harness of `gossip` (0f70929) | As strict. Its orders are dated as a trader's are. The test of overload is still refused for want of room, not for age |
| The lab's `all_due` (cdaada9) | The old rule was wrong: a position has one turn in a block. Both sides of the limit are tested |
| Expiry, the replay and the tests of copies (f89c1da, 43a2c60) | Stricter |
| The lab's bound on cancel-only time (23f0d60) | Weaker than f89c1da's for blocks over 1.25 s apart, because the documents were changed to match the ledger. The audit still counts the whole time |
| The audit's `triggers`, `outcomes` and `halts` (2031fef, 3476033, 75b8068, 2302d93) | The old rules forbade what is documented or unavoidable, and each excuse is bounded. These were read, not run again |
| The thief's allowance for volatility margin (0155d0e) | It follows the new rule, from the referee's own record of indexes. The money stays in the same account |
| The thief's other excuses of depth (d4e88d1) | Each is in docs/trading, and none applies to funding. They excused 163 of 58,600 probes |

Two excuses are a little wider than the rules, and were left. For 20 s after a halt the lab counts no cancel-only block, even if an
ordinary one came between. And the audit lets an exit fire a block late whenever its resting entry was dropped for margin,
though a taker may have caused that before the triggers ran.

## A third check

The second check changed three tests itself, so somebody who wrote none of them read those commits.

| Test | Verdict |
|---|---|
| The thief's bound on a gang's gain (c0bfa75) | Stricter than the bound that it replaced, in every state: for each bankrupt pool it adds the lesser of the hedges' winnings and one lot's loss, where that one added all the winnings. It is wider than the first bound, of the deficits alone, by that one lot |
| The thief's probe of funding (e04e70f) | Stricter. It holds its trial again in fewer cases, and judges it as before |
| The thief's probe of depth (e04e70f) | Stricter: orders that were excused must now fill. The second trial takes the place of the first, so in that probe the other makers' orders are tried a microsecond after the last block, and not an interval after it. That happened in 1 of 26,506 probes (40,000 blocks from seed 7700100, which passed) |
| `TestARecordOfOnlyCancelOnlyBlocksIsCaught` (e04e70f) | New, and it can fail. With the call of `checkCancelOnly` removed it is the only test of the checker that does |

## A fourth check

Somebody who wrote none of them read the changes to tests, checkers, referees, models, liars and workloads from cd65731 to e4819e5,
those to tests that were themselves new in that range included. No file in `workloads/` that was older than the range was changed.

These had become weaker, and are strict again:

| Test | What had been lost | What was done |
|---|---|---|
| The lab's `fair_drops` (0e68802) | The old rule was wrong, since an approved order holds margin until its turn. But the new one let nearly any dropped order on the same side excuse a want of margin: one whose turn was over, one beyond the band, or a reduce-only one. A false drop beside each of those three passed, and the old checker caught all three | Only a later order that could have been approved is an excuse, and only for an order that was dropped in its own turn. `TestOnlyAnApprovedOrderExcusesAWantOfMargin` has both sides |
| `TestLyingRelaysAreReplaced` (2c3af7c) | It went from 10 seeds of one minute to 3 of five minutes, under the same limit of 2%. Pulls are most frequent at the start, so that thinned them out: 0.61% in place of 1.53% | It runs both, and passes both |
| `TestGamesThatOnceHeldATheft` (01334da) | It was deleted, and no reason was given | It is back, and passes |
| The tests of early cancels (bcc2036) | The only test of one that is carried during a halt was deleted. Another's limit followed a constant from 0.35 s to 0.85 s | A new test writes out four limits. The rule itself is slower for a cancel that has waited over 3 s: 0.85 s, and no longer at once when a halt ends. It is quicker for a young one, and during a halt |
| The lie `replay_certificate` | A calm network makes no certificates, so the liar might replay none, and be counted as having told this lie | It replays the last real one, or waits for one. In `lies/false-blocks.toml` it is told, and refused for its signatures |
| The simulator's planted bug `verdict-is-reused` | It no longer compiled, so `make sim-plants` failed | It compiles, and seed 3 catches it |
| The planted bug `commit-with-half` | It spoiled block 7. On a busy machine that was part of the preload, so clients refused it and the checker never ran | It spoils every block with a fill, and is caught |
| `TestThePurePackagesOnlyCompute` | It never read the new package `edwards8`, which is not on the map | It reads a pure package's internal packages too |

**One limit was raised to get a pass, and is still raised.** `TestDearWorkIsHeldToShortBlocks` allowed no block over 1 s. Commit 0672a0b made it 1.2 s,
as it made the budget judge five blocks together and not three, so that a lost round sheds nothing. With the old limit the test fails: one block takes 1.024 s.
The limit of 0.7 s once the load has settled is unchanged.

These stand:

| Test | Verdict |
|---|---|
| The thief's probe after a key expires (dc22cff) | The old one was wrong, and the new one is as strict. I made the gang rest orders by keys that last 1 to 20 s. The old referee then failed sound code in 8 games of 32, and the new one in none. With a dead key's orders left in the book, in either of two ways, the new one fails 28 |
| The thief's excuse for a revocation (0eba4b6) | Narrow: the key must be gone and the account must have made no trade. Seed 4610315 fails without it |
| The thief's rules for payments and for a gang's gain (d607843) | Stricter. With surpluses not given back, they fail 15 games of 32 |
| The lab's `committed`, and the simulator's count of witnesses | They pass a block with no certificate, as the protocol now does. The simulator catches `votes-need-no-witness` and `f-witnesses-suffice` within ten seeds |
| The simulator's check of a restart (07a6d20) | It takes the saver's word for what is saved, but bounds how far that may trail. It still catches `save-is-not-synced` |
| The simulator's yield (410f46f) | It changes the order of goroutines and no rule |
| The lab's excuse for a late start (1ae45e3) | It ends at the height at which the validator first votes. Both sides are tested |
| The ideal's orders of wallets (2d56216) | The old ideal let them expire, which a wallet cannot sign for |
| The lab's queue of requests (94c3acd) | No check changed. But clients send fewer copies in an overload, so figures from before and after it cannot be compared |
| `observer-faults.toml` (650163b) | Stricter: two liars in place of one. The old file keeps every promise too, but its liar told neither lie |
| The new liars and the adversary's new messages (6f21c08 and others) | They add lies, and take none away |
| The tests of two secp256k1 libraries (c8cfb8e) | They moved to `ecrecover`, with more edges. [A review](signature-review.md) added to them |
| `TestALaneUnderOverloadCarriesFourFifthsOfItsRate`, `TestWhenABlockIsForgotten`, and the tests of penalties and of garbage | Their rules changed, and they hold the new rules as exactly. A lane in an overload carries 79% of its rate where it carried 99% |
| The models of the matcher and the ledger, and the checker's bankruptcies | They follow new rules. The checker now also says who must take each position. These were read, and only the planted bugs tried them |
| The audit | No rule changed. It gained rules for sessions |

`make planted` caught 37 of its 38 bugs, and the last is `commit-with-half` above. Its seven runs without a bug passed, also with the stricter `fair_drops`.
The simulator caught 17 of its 18, and the last is `verdict-is-reused`.
With fixes 1, 4 and 6 undone, the adversary found their defects at seeds 9, 85 and 20. The other three were not tried.
The stricter `fair_drops` also judged 10,189 drops in a small run of `crash-day.toml`, and raised no alarm.

The thief has a blind spot that is older than these changes. Its gang hardly ever rests an order by a trading key, so
400 games passed under the old referee with a dead key's orders left in the book. The matcher's scripts catch that bug.

## A fifth check

Somebody who wrote none of them read the changes to tests, checkers, referees, models, planted bugs, the adversary and the audit from e4819e5
to c6d4758. No workload file was changed, and no limit was raised. `TestDearWorkIsHeldToShortBlocks` has its limit of 1 s again.

These had become weaker, and are strict again:

| Test | What had been lost | What was done |
|---|---|---|
| The thief's games that once showed a defect (8d57b69) | TWAPs were added to every game, so each recorded seed played another game. With their fixes undone, seeds 1307233, 3530258 and 9100124 passed | Only seeds from 40,000,000 have TWAPs, and all three fail again. The tests play 28 of those later games, where they played 8 |
| The thief's rule for stops (50d2fc8) | It excused a stop in any block that called itself cancel-only. A ledger that made blocks cancel-only for no cause failed 18 games of 20 before, and none after | Such a block must follow a halt or a backlog. That ledger fails 20 of 20 |
| `fair_drops` for `self_trade`, in the lab and the audit (8d57b69) | Any TWAP on the other side excused the drop, at any price and at any time | A slice must be due, and the order must be within its limit and slippage |
| `fair_drops` and `priority` for a TWAP's own end, in both (8d57b69) | The lab took any want of margin or of liquidity on trust. The audit took any reason once the last slice was due | Both hold a TWAP to the rules of other orders, at its slice's limit. A last slice may stop short only if it took the most that one may |
| The lab's expiry (8d57b69) | A TWAP that was over was also excused from expiring on time | It is excused only from waiting for its expiry |

In the lab, four doctored records passed before this change and are caught now. The audit's rules for dropping TWAPs had no test, and have one.

Two tests raised false alarms, and were mended:

| Test | What was wrong | What was done |
|---|---|---|
| The web's test of a halt (d70a700) | It failed once in five runs. Its second order makes the halt longer, so the bots may cancel all their quotes. The first order then rests, where the test wants it dropped | Another account leaves an ask for it to cross. With the halt 12 s longer, the old test fails in that way and the new one passes twice. No wait or assertion changed |
| `fair_drops` for `self_trade`, after 255ad92 | A stop that waits for quotes can meet its owner's order and have no outcome. The lab called that drop unfair in one run of the audit's `drawn-4.toml`, with seed 4242 | Both checkers excuse it, if the book is reopening and the stop is due and crosses that order. Both sides are tested, and the same record now passes |

The author of this check wrote those changes. [A sixth check](#a-sixth-check) read the two false alarms' fixes, but not the stricter rules.

These stand:

| Test | Verdict |
|---|---|
| The timing of the web's test of a halt (d70a700) | The rule changed, and the first order keeps every assertion. The test fails if no block is cancel-only after the halt. On one core the receipt showed 71 to 103 ms after the wait, in three runs, of the 800 ms that there are. The second order comes after 6 s, so only `admission` tests the rule of 1.5 s |
| The lab's `holdOverdue` (b2b00db) | It follows the documented rule exactly, but nothing tested it. `TestTheGraceStandsStillInCancelOnlyBlocks` now fails if the count runs on, and if it starts anew |
| `triggers` while the book is reopening, in both checkers and the thief (255ad92) | The excuse lasts 5 s, and ending a stop in that time is a new breach. Of 28 games, the thief fails 23 if stops wait though they could fill, 24 if they never wait, and 2 if they wait for 10 s |
| The audit's stored record (bc3f5f6) | It was made anew with the same file and seed, because the old one broke the new rule. It no longer shows a fair drop for `cancel_only` |
| The adversary (dc0e753) | No rule or limit changed, but every seed has a new history. With fixes 1, 6 and 7 undone it found their defects at seeds 92, 33 and 47. It did not find defect 4 in 178 seeds, where it once needed 27 to 85. Defect 5 was not found in six minutes on three cores, and 2 and 3 were not tried |
| The models, the planted patches, and the tests of the APIs and clients | They follow new rules, fields and lines. These were only read |

One excuse is a little wider than the rule, and was left. A stop may wait if the block leaves no quote for it, even if a slice or a liquidation took the quotes after its turn.
And seeds 1307341 and 1308105 pass with two parts of their fix undone, as they did at e4819e5.

**A wrong guess, and a real halt.** With fix 4 undone, seed 176 failed, and I first counted that as finding defect 4. But none of its 572 checked blocks had a bad last commit.
Three validators had prevoted with no propose step, and so went on answering the status poll for the height before. A fourth had restarted, and could never sign.
Commit fadff42 mends that. Each failure with a fix undone has to be read.

`TestNoDoubleVotesLeaveNoLastingCost` failed once on a busy machine, and was not changed. It then passed 32 runs under the race detector, three at a time on one core.
The twelve blocks that it timed lost 7.9 s, which is about two timeouts for a proposal. The cause is not known.

## A sixth check

Somebody who wrote none of them read the last changes to tests and checkers. No limit was raised, and no wait or seed was changed.

| Change | Verdict |
|---|---|
| `fair_drops` for a waiting stop (5110ae1) | The alarm was false, but the excuse was too wide. Both checkers excused the drop of an IOC order, which was never on the book. The audit took a fill-or-kill stop for a cause, though a killed order drops nothing. The lab took a stop that a reset had ended, and likewise a TWAP. All are narrowed, and five new cases fail without that |
| The web's test of a halt (0559da3) | It stands. The test gains an ask, so that there is always a quote which the order must not take. It was only read |
| The audit through observers (ba4583b) | It stands. Without observers, every rule is as it was. With them, `live` and `trading` now excuse the validators' halts, which no observer can prevent, and no longer excuse the observers' own faults |
| The count of slow cancels (ea8aa3c) | It is a figure, and judges nothing |
| A 503 from `/exchange` (6d10bab) | It is a new rule, with a test. The same commit adds `bad_chunk` to the first lie of `relapses.toml`, because a run had never told that lie. No fault was removed |
| `capacity_test.go` (cf5f42e) | It is stricter: the limit goes back from 1.2 s to 1 s, and there are two new tests |
| `forward_test.go` (bf98cf0) | It is stricter. The count goes from 2 to 3 because the test sends one more envelope |

With the narrower rules, the audit's record that raised the false alarm (`observers.toml`, seed 103113) passes, and so do three records of the lab.

Two excuses are still wider than the rule. A waiting stop excuses the drop even if another account's better quote would have filled it first; `triggers` catches that
in the audit at once, and in the lab only if the stop stays armed for three blocks. And `cancels_pass` forbids only `overloaded`. An observer that cannot reach its upstreams
now says `catching_up` (bf98cf0), so it keeps that promise though it still refuses the cancel. The lab's target for useful cancels does count those.

The last two fixes were read as well, and no mistake was found. Each leaves a case open, which was seen only by reading:

- If CometBFT skips the propose step (fadff42), the round also has no `exit`. So `withheld` cannot move a restarted validator on from a prevote that it signed before, if the prevotes are split.
- If one upstream leaves an envelope in doubt and the next refuses it (bf98cf0), the trader is told `received`, but the observer does not send it again.

## Releasing a lock

`lockIsOutdated` is the only code of ours that unlocks CometBFT, so it had a second reading. It is CometBFT's own test,
on the same verified votes, asked again as each round begins. If a block is decided in a round, honest validators with
over a third of the power are locked on it from that round. A later polka for anything else needs one of their prevotes,
and so an earlier such polka. There can be no first one. A validator that has lost its log may not know its last lock,
but the sign guard then applies the same rule to the precommit that its peers hand back.

## The tests of signing

Somebody who wrote none of them read the changes that came with the fixes of bugs 1, 3, 4 and 87. No limit was raised.

These had become weaker, and are strict again:

| Test | What had been lost | What was done |
|---|---|---|
| The adversary's disasters | One validator always kept its saved book, and crashed only if it was put out of reach. So no disaster took every book, as some did before | A disaster may strike all again |
| `TestLostDiskInMidHeightSignsNothingTwice` | Its old disk is now known for a copy, so no engine was tested with an old record that it trusts | It has a third case, a snapshot |
| `TestACommitOfEmptySignaturesIsRefusedBeforeItIsDecoded` | An answer gained a field, and the test's hand-made answer did not. Its large commit was no longer in a commit's place | The answer is made by the encoder |

## The tests of the APIs and the clients

Somebody who wrote none of them read every change since af213d3 to an existing test of both APIs, the gate, observers, the history, both clients, the command, `compat/` and the screen.
No limit was raised, and no seed was changed. These had become weaker, and are strict again:

| Test | What had been lost | What was done |
|---|---|---|
| `TestSendTakesASecondOpinion` | The old test asserted bug 16. But the new one let `Send` fail with an unknown outcome even when a validator had received the order | `Send` must fail exactly when the validators refuse |
| `TestARefusalIsNotReportedIfAnEarlierOfferMayHaveArrived` | It checked the ticket's receipt, and no longer that the error of `Send` has no refusal's code | It checks both |
| `TestBeingCurrentNeedsRecentEvidence` | The peers that are enough went rightly from 19 to 20, but too few were still 18 | Too few are 19 |

These stand:

| Test | Verdict |
|---|---|
| The go-ahead in `TestLostDiskInMidHeightSignsNothingTwice` | The old test was wrong. It had a validator with no record sign while a peer was down, which is bug 4. With the votes that are handed back ignored, the new one still reports double votes |
| Bug 87's control "both disks are lost" | The old control was wrong. The victim sees just what bug 4's does, and that one must wait. The control keeps its 30 s, from the go-ahead |
| `TestGuardGoesOnFromWhatIsHandedBack`, `TestATornEndIsCutOffBeforeCometBFTSeesIt` | They are stricter |
| `TestStartRefuses` | A missing record no longer stops a start. `TestEveryKindOfRestoreLeavesDoubt` and `TestWhoseWordALostRecordTakes` hold what happens instead |
| The test of FilePV's record, the harnesses' new records, and `forget-the-chain` | They follow the code. They were only read |
| The adversary's excuse for a second signature | It was narrower than before, but too wide: it would have excused a vote that a peer could hand back. It no longer does, if that peer is still running. What is left cannot be avoided, but [it hid a fork](bug-04-wiped-validator-signs-twice.md) |
| The adversary's excuse for a halt | It covers only a lock on a block that no undamaged validator is locked on, and blackouts, which are new. No earlier seed could keep a record and lose its log. Forks are still judged |
| The adversary's cancels after all have crashed | A cancel that no block has committed is only in memory, and was never confirmed as saved |

| Observers and nodes that are behind, in `follow`, `gate`, `api` and `hlapi` | They asserted bugs 24, 25 and 71. Each now requires `unknown_outcome` as exactly, and two also count what was passed on. `gate/behind_test.go` still requires that an order is refused |
| The audit's `checkRefusals` | It excuses `unknown_outcome`, which is no refusal, and nothing else |
| `TestTheCancelOfAModificationIsSentOnInAHalt` | It asserted bug 26. The old order must still go |
| `TestNothingIsInferredAcrossLostOutcomes`, and `TestAReplacementAlwaysRemovesTheOldOrder` in both clients | They asserted bugs 29 and 89. The same endings are required, once they can be proved |
| `TestAClientsCancelsGetThrough` | The replacement may now rest or be shed, which real time decides. Its ticket must agree with the validator, and the old order must go |
| Refusals at a gate, in the command, the devnet's audit, the TypeScript client and the screen | They asserted bug 16. The same code or text is required, and in all but the audit an unknown outcome too |
| The screen's test of a halt | It allows a 503 only from the halt until the waiting order has ended, as bug 22's fix demands. It was only read |
| `TestAClientLearnsThatTheBookWasLost` | It now removes the saved books. A new test has the plain restart |
| `TestCollateralStaysPositiveWhenTheBalanceDoesNot` and `TestHistoryAddsUpToTheLedger` | They turn the volatility margin off, so as to reach the states that they check. No assertion changed |
| The history's model of valuations | It counts from genesis, and is stricter |
| `compat/` | It signs for testnet, so it no longer covers two sources at once. Its replayed withdrawal waits until all four validators have the first, so it no longer sends a copy to one that lags |
| The harnesses of `api`, `hlapi` and `history`, and `TestEarlyAcknowledgementIsOnlyForOrdersThatWouldRest` | They follow new types and fields |
| `audit/storm` | Compared token by token with the review's copy, it differs only in its domains, its attestations and in losing the allowance of 4.4 s, which only a socket's pushes keep |

The reviews' tests of these bugs were compared with their patches, line by line. Three differ in their set-up, and one fails where it skipped; none lost an assertion.
`TestACancelInDoubtIsSentAgainWhateverTheSecondUpstreamSaid` was not taken in, since another shows the same bug. It was run, and passes.
`TestATraderWhoIsToldThatItsNewOrderWasShedDoesNotGetItTwice` now ends early, because the promise that it tests is no longer made. The test after it checks the new answer.

The author of this check then changed one rule of the storm, which nobody else has read. Two nodes may differ about `cumFunding.allTime` at one height if one of them says that its total is partial.

## The tests of the rules of money

These are the changes that came with bugs 13, 27, 35, 62 to 64, 68 to 70, 74, 79, 81 and 82. Each was read against what it replaced.

| Test | Change | Verdict |
|---|---|---|
| `lab/judge/checker`'s `checkReplacement` | A quote's replacement may be placed after the block that ended the old order | The old rule was wrong after bug 69, but the new one was too loose. It passed the replacement of an open guard, and one placed after a rival had met the book and been dropped. Both fail again, though no doctored record tries them |
| `TestStopsThatUseEveryStepDoNotDelayASlice` | The slice now fills | Right, but nothing showed any more that the stops use every step. Now one of them must be left armed |
| The script `twap` | The same | Right, but it had lost the case of a slice that finds no room and keeps its turn. That is back |
| `TestAPaymentDoesNotEndTheOrdersOf…`, both | A stranger's payment is refused | Right, but no payment was made at all. The holder now pays, and the orders must stay |
| `TestAgreesWithModel`, and the matcher's model | New rules, with the bounds on deferred work at their real values | As strict as before. The model has no deferred work, so `TestDeferredWorkIsDoneAndDeadOrdersNeverFill` now also has a voter check each block, and stacks one on it |
| Three tests of wallets in `ledger` | The holder pays, and not a third party | They had asserted bug 27. As strict, and the gate must now refuse a poorer wallet too |
| `lab/judge/checker`, the audit and the thief, on reopening | Triggers wait near the index, and last slices wait | The old rules allowed bug 62. Each new excuse ends with the 5 s of reopening, and the lab and the thief now fail a far fill. The audit does not look for one |
| The ledger's model, `lab/judge/checker` and the thief, on margin | The greater of the usual margin and the way back | They follow the rule exactly |
| The scripts `attacks`, `audit-index-spike`, `risk` and `shared-room` | Recorded again | Two thefts that paid are now refused. The three other margins that moved are each the way back. `shared-room` has another bound and the same output |
| `TestHistoryAddsUpToTheLedger`, `TestCollateralStaysPositiveWhenTheBalanceDoesNot` | No volatility margin in their genesis | They stand. Neither tests margin, and with it neither reaches the state that it does test. The seed and the assertions are the same |
| `TestABidThatFullBlocksShieldDoesNotSetFunding` | Its seller has $1,000 | It stands. A rich seller now gets through, and then no bid is shielded |
| The ledger's model, on old orders | Accepts `order_closed` for an order older than its account, or between two old filled orders | It stands. The first is exact. The second allows either answer, but only for a probe's taker, and with that code |
| `TestTheLargestBlockFits`, and two planted bugs | The list of switches, and a renamed variable | As strict |

## The tests of turns and of catching up

Somebody who wrote none of them read each change against what it replaced. Fourteen files of the reviews' tests on whole validators were compared with their patches, line by line.
No limit was raised, and no wait or seed was changed.

| Change | Verdict |
|---|---|
| `TestTheDeadlineGrowsWhileTurnsFailAndShrinksAgain` | The old one asserted bug 44. The new one is as exact at every turn, and `TestTheDeadlineGrowsSoonWhileAThirdOfTheBooksTrail` keeps the old schedule where it still holds |
| `TestNoConstantCapsAFastMachine` | The old one asserted bug 78. But with 20 ms blocks, nothing showed any more that the new cap is not too low at the usual interval. `TestOnlyWhatBlocksCarryCapsAFastMachineAtTheUsualInterval` now does |
| The simulator's stand-in for the engine | It copies two rules of the real one, and no check changed |
| `TestOnlyCommittedBatchesAreRationed` | It stands. The old assertion is kept for a block that most books have followed, and the new rule has its own |
| `TestWhenABlockIsForgotten` | The old row asserted bug 14. The new one is watched for a day, and an added row keeps the case that must still end |
| The simulator's `reformIfStuck`, and the adversary's excuse for a pruned survivor | Both are gone, which is stricter. The two planted bugs that were edited still remove what their names say |
| The five files of tests of stalls | They differ from their patches only in running with the saved books both kept and removed, and in one kept record of signatures. Without that record, the validator is in bug 4's case and must wait |
| The adversary's wrong clocks | A validator counts as faulty only while its clock is wrong, and only in the new seeds. The check of a cut's date is new, and holds in all seeds |
| The adversary's drips and lost books | These were not declared. A halt is excused only during a drip, which has more than f faults, and neither excuses a reset |
| `TestLiarsCannotCommitACutLongAfterItWasWitnessed` | It could skip itself. It now tries its set-up at every cut, and fails if that never works |

The adversary's four new scenarios take about a fifth of its seeds from the old ones, so the same number of seeds now draws fewer random lies. Those of clocks and of credit
are seeds 10 and 20 of every twenty, which the eight seeds of CI do not reach.

## The tests of the saved book and the stores

Somebody who wrote none of them read each change against the test that it replaced. No limit or wait was made longer. One workload had been overlooked, and is strict again.

| Change | Verdict |
|---|---|
| `workloads/audit/crash-after-reset.toml`, which was not changed | **Weaker, and now restored.** Its crashes no longer reset the book, so it had ceased to test a crash after a reset. Both are now `lost_book`, at the same times |
| `TestAClientLearnsThatTheBookWasLost` (b73660f) | It stands. The old one needed a kill to lose the book, which was bug 9. It removes the saved books and asserts the same, and a new test covers the mere kill |
| The simulator's `lost book` (b73660f) | It is stricter: two new checks, and none removed. A new kind of fault changes what each seed draws, but the old kinds are all still drawn |
| The lab's and the audit's rules for resets and lost outcomes, and the story's `lost_book` (6c3222d) | They are stricter. The story's reset had no cause, which is now a fault. The added fault lasts no time, so it excuses no stall |
| Crashes that became `lost_book` in six workloads (6c3222d) | They stand. Each keeps its time and its validators, and again forces the fetch or the reset that it was there for |
| The adversary's restarts and disasters (6c3222d) | They are as strict, and a disaster that harms no disk may no longer reset. Its measured restarts all fetch a book, so it puts no bound on the time of a replay |
| Checkpoints every 32 blocks in the simulator and the adversary (a6e8d73) | It adds coverage. The real period is met by `TestOrdersStopsTWAPsAndADeadManSwitchSurviveAPowerCutOfAll` |
| The lab's estimate of room (18a6c5e) | It judges nothing |
| `TestEmptyValidatorSyncsItsStateVotesAndFetchesThePast` (bbf317c) | It is stricter. The old one required bug 7. The new one compares every block with its transactions, and still proves that a jump landed on block 15 or later |
| The lab's `same_chain` and its collector (2d0a730) | They are stricter. Two excuses are gone, the collector's patience is as it was, and a block that still lacks its transactions fails the run |
| `FuzzMessages`, the forged pages and history's harness (bbf317c) | They only follow the new formats |
| `TestABlockLargerThanAMessageComesInPieces` (66ac028) | It is stricter: it moved to the slow tests, and no longer asks again until it is answered |

## A second look

Somebody who wrote none of these changes read each against what it replaced. No network was run, so nothing was tightened. Four checks are weaker than they need be, and are marked so.

| Change | Verdict |
|---|---|
| The audit's `halts` (b7807e3) | The old rule was wrong: it forbade a block at a time when the plan itself left a quorum, between two halts. The new one excuses only the 5 s around such a break, which is the margin that the ends of every halt already had |
| The audit's wait on `not_kept` (b7807e3) | It stands. A node may refuse a height that it is still fetching ([recovery](../docs/internals/recovery.md)), and a height that never comes is judged as before. The 10 s are for a whole run of heights, so a lone node that takes longer can still raise a false alarm |
| `audit/check/testdata/short.zst` (b7807e3) | It stands. The old record was judged again, and breaks only `cancels_pass`, once, and `current`, four times: the refusal of bug 71 and the old answers of bug 22. The new one is the third of three. That was a choice of a fixture on which every corruption can act, and no corruption was removed |
| `trading`, `recovers`, `cancels_pass`, `current`, and the excuses for resets (b7807e3, cfc7ec7) | All are stricter. No limit was raised |
| The lab's collector, and `damaged_disk` with no data (5de34cf) | They stand. The collector asks again only on `catching_up`, for a bounded time, and then fails as before |
| The engine's two tests that skipped themselves (5de34cf) | They are stricter. Only the set-up is repeated, before any lie, and it fails in the end |
| The engine's tests that moved to `make regressions` (5de34cf) | They assert the same, but **no longer run under the race detector** |
| `TestTheCheckerReportsAForkByTooManyLiars` (d22986e) | It repeats a set-up, and hides no failure of the exchange: the test is of the checker, and it needs liars beyond f to succeed. It cannot pass unless a fork is found. But it is **weaker than it need be.** Whether a lie committed is read from the same collected blocks that the checker reads, so a collector that now and then lost one side of a fork would get another run. A repeated run's error is thrown away unseen. Why twelve lies in a row failed is still not known. The corruptions of `TestEveryCorruptionIsCaught` cover the checker's own rule |
| The storm's P58 (42dc83b) | The old rule was wrong since bug 69, because a replacement's cancel may go ahead of it. The new one is **weaker than it need be.** It does not know which request ended the old order, and counts as a successor only an order that stays open. So if one replacement ends the order and fills at once, a second may be placed unnoticed. To count one that has filled would close most of that |
| The storm's P64 (08c7cfe) | The old rule was wrong, because an answer may now say that one figure is partial. All other fields must still agree, and so must that figure wherever it is called whole. It is **weaker than it need be:** it asks for no cause, so a node that always set `partialFunding` would pass. `TestFundingOfAllTimeOutlivesAnEmptiedAccount` would fail on that |
| `TestLiarsCannotCommitACutLongAfterItWasWitnessed` (ffdd76e) | It is stricter. The longer wait is only for the set-up, whose failure was a skip. The larger quote outlasts the added takers, and the 5 s are as they were. As before, it does not check that the last liar got to propose the kept cut |
| `TestAProposerWithTwoHeightsInARowKeepsTheBlockThatItHasReady` (733d892) | It stands. The added wait brings about the state that the test already required, and the assertion is the same |

## A third look

Somebody who wrote none of these changes read each against what it replaced.

| Change | Verdict |
|---|---|
| The free ports of `internal/devnet`'s audit and slow-block tests (a8ecf1c) | They are as strict. Only the addresses changed. Each number still has one address of its own, which is held until the nodes have stopped |
| `TestPartsGoOnlyToThoseWhoCannotCompleteASketch` moved to the slow tests (1b23d6a) | Its text is the same, but it **no longer runs under the race detector.** The move also left its cause of failure: one sketch that takes 100 ms. The test now gives a sketch a minute, so only a missing transaction misses one. Its workload and its counts are as they were |
| The simulator's period of the saved book (b30d004) | It is as strict. The period is now a block for every 1,000 orders and records, and at least the edited 32. A simulated book is far too small to raise it |
| The two tests of bug 92 (f4b5ebc, a8ecf1c, 1d3db73) | They stand. The first lost only its mark, and fails without the fix. It would pass if no book were ever shown, which the second forbids. That one fails with the first limit of 2 s. It has only 1.8 s of real time to spare, so it has moved unchanged to the slow tests |
| The two tests of bug 90 (1d3db73) | They were added, and replaced nothing. The first holds its question for an hour, so it cannot pass by luck |
| The storm's P58 and P64 | Both gaps above are closed. A replacement that fills at once counts as placed, and `partialFunding` needs a restart, a fresh payment, a lost disk or a jump. The old rules miss the two new negative controls |

## A fourth look

Somebody who wrote none of them read every change since c6d6364 to an existing test, checker, workload or build file, but for the thief and the audit's `fairDrop`.
The tests that lost a mark of an expected failure assert what they did. No workload file changed. [The list of promises](../audit/promises.md) only grew.

| Weaker, and now restored | What had been lost | What was done |
|---|---|---|
| `TestPartsGoOnlyToThoseWhoCannotCompleteASketch` | A minute of patience also kept the forgetful validator from asking for parts, and the repair that followed was then excused. An engine that never asks passed 3 runs of 3; the old test failed it in 2 of 3 | That validator has its usual patience again. Parts that come by repair count for nobody, and a block with no sketch is not excused. That engine now fails 3 of 3. The true one passed 24 runs, six at a time on two cores |
| The lab's `triggers` | Any stale position excused any exit of its pool from firing, for as long as it was stale | It does not if the exit had a quote at the index, or its pool could bear any loss. A doctored record shows each case |
| The adversary's disasters | Their 60 s began up to 5 s later | They begin as before. Only the judging waits for the last crash. Ten disasters pass |
| `TestValidatorsOneBlockBehindKeepTheirBooks` | A book that was thrown away in an attempt that misfired was not counted | It is counted |
| `reproduce.mjs` | Two changes met, and `SPARE=1` lost the book all the same | It keeps the book |

| These stand | Why |
|---|---|
| `TestLiarsThatDripABlocksBatchesDoNotResetTheBook`, with a second holder that passes nothing on | With its fix undone, trading stops for 41 s and it fails. On two cores the true code took 8 to 11 s of its 15 |
| `TestTheBookSurvivesACrashOfItsOnlyHonestWitness`, likewise | If batches are not saved, the books never come back and it times out |
| `TestASecondPowerCutDuringTheReplayLosesNothing` | Three of four are still cut off partway, and each must recover from its own disk |
| The early cancel's 20 s, the amounts raised by a dollar, the depth without dead orders, and the models of all these | The rules changed. Each case keeps its point, but the script `backing` now shows its retest on the initial margin, not the least one |
| The TypeScript tests of `pastFills`, which name an account | Only that path reads a list now, and a new test covers the other |
| The adversary's lost cancels, its 14 seeds, its pace of 75% and its power cuts | A cancel is promised only while a validator that took it stays up (P51). CI still has six seeds of lies. The rest is stricter |
| The storm with `--keep-blocks` | Its excuses apply only with that new flag |
| The lab's liars, which first tell the lies that nobody has told | They lie in as many turns as before, or more |
| Not declared: the ledger's model skips a day in a quarter of its worlds, the web's margin cases take a closed account for a refusal, and the adversary collects garbage at 4 GiB | They remove no check |
| Later changes, up to 59458f9: a new least `keep_blocks`, the standing `slow`, the new form of `Forward`, and more cases of crumbs and of the last dollar | They follow new rules and signatures, and keep their assertions |
| `TestStrangersCannotKeepAPeerOut` and the socket's slow commit, which moved to the slow tests | Their text is the same, but they **no longer run under the race detector** |

The documents had come to promise less than P10, P30, P46 and P54 with no word of it in the README. They are now bugs 116 to 119.
The lab's `trading` still asks for f+1 validators with gossip, which is more than the system now gives.

Another reader checked the changes for bugs 110 and 111 (54bd73f, 1b9fdd4). The config test is as strict: its refused row stands, and no block interval lets a validator keep fewer than 129,600 blocks, where 16,384 were allowed.
The storm's excuses apply only with `--keep-blocks`, but are **wide there**. It asks for no payment of a pruned block, so only the config test now holds bug 111. And it judges P71 for no block if `GetStatus` gives no time, without saying so.

## The excuses for crumbs and stale pools

Somebody who wrote none of these changes read each against [the rules](../docs/trading/README.md) and the frozen promises. Each excuse is needed, and each excused more than the rules allow.

| Excuse | What else it let through | Now |
|---|---|---|
| The thief: a stop of a pool with a stale position may wait (aee038c) | A stop that is not reduce-only, one of an isolated position, and one that had a quote at the index or better | All three are breaches. It still takes the worst price within the stop's limit, and the initial margin, for the pool's need |
| `lab/judge/checker`: the same (aee038c) | Any cross exit, however small the stale position and however rich the pool | [The fourth look](#a-fourth-look) found the same, and mended it |
| The thief: a probe may lose crumbs after 1,024 fills (aee038c) | Any order at all that got `block_full`, so also large false depth | The order must be under $1,000, and its owner have under $250 for each order and no more than the prober |
| The thief: a stop may wait once its account has had its share (fb4cf15) | The account's ordinary orders counted as its stops' share, and rich ordinary takers made that share smaller | Only triggers' trades and their owners count. It also valued them at the last block's prices, which was wrong: in seed 1799165000039 a crash took a third of an account's equity, and so of its share. It now uses this block's |
| The audit: a crumb may be dropped behind 48 filled orders (3b6df99) | An order of a well backed account, and one behind 48 takers or 48 worse orders | The 48 must be orders that may rest, at its price or better, and its owner must have under $250 for each order. A new test has each case |

The last is stricter than the rules, by which orders that are evicted also use a taker's room.

Another reader found the thief's move to this block's prices (8d77430) right, since in that seed the matcher's stake was $310,637 and the referee now takes $310,631 where it took $477,692,
but **looser in one case**: it reads equity after the block, so an account that loses much to its own fills or to a liquidation in that block is excused after fewer trades than before.

## The variety's exit of a position

`TestTheCheckerCatches/none-variety` failed once with no violation, for want of `fills_of_a_positions_exits`: the script's only stop of a position was replaced 0.6 s after it was sent,
and a replacement in the same block overtakes it and so [has no place in its bracket](../docs/trading/stops.md#brackets), which breaks neither P56 nor P58.
Somebody who did not write the change (f92b198), which adds a stop for a third of that position, read it without running it and found that the script was at fault,
and that every check, every random draw and the cases of the planted bugs in exits, triggers and replacements remain.
The new stop alone can now meet that count, so a pass **no longer shows that a replacement filled in its predecessor's bracket**, though such a fill is still checked, and `internal/core/match`'s rule tests show that a replacement takes that place.

## Slow blocks in the three checkers

Somebody who did not write the fix of [bug 113](bug-113-slow-blocks-never-trade.md) read the changes to the lab's checker, the audit and the storm against P52 and P53.

- **The audit and the storm are looser on P52.** They required a cancel-only block after every long gap, and now excuse a slow block. The excuse is the ledger's own rule, and P53 needs one.
  It had no bound on the gap, and now all three excuse none of over 20 s. They take validators at their word that they were settled, so none would have found [bug 133](bug-133-silence-after-a-clock-step.md).
  The adversary's `halts` knows which gaps were real halts, and does not.
- **The lab is stricter.** It did not check the block after a gap at all, and now counts each cancel-only block for its whole gap.
- **The audit cannot see bug 113 as a breach of P53**, as it could not before. It takes any cancel-only block after a long gap for the end of a halt. The lab and the storm can.
- **False alarms.** The audit and the storm call a slow block a breach if they never got its body. The storm counts a stretch of cancel-only blocks right through a second halt, as it did before. Both err on the strict side, and neither was seen.
  The storm's reader of reports has no test. It was tried once on a body from the real encoder, with each pair of flags.

The two changes to Go tests keep their assertions. That of the grace before deleveraging no longer covers long gaps with settled reports, which do use up that grace, as any ordinary blocks do.

## The unlevel cuts of `wasted-turns.toml`

The fix of [bug 114](bug-114-relay-hides-a-cancel.md) lowered the witnesses' tolerance to 1 s, and so the delay of the workload's cut "within the tolerance" from 1,100 to 850 ms.
Somebody who did not write that ran both delays on seven validators. **Neither tested the tolerance:** the liars were passed over by then, and when the lie was told alone, a proposer that waited so long had missed its deadline.
No such cut committed, and no witness refused one. So the change let nothing more through, but it did drop a case.

The workload now has 850, 1,100 and 1,800 ms, and before its other lies a delay of 400 ms, which fits the deadline. In a run, 20 of 56 unlevel cuts committed, and the oldest cancel that they hid was 500 ms old.
The lab only reports that age. The refusal of a cut beyond the tolerance is held by `TestACancelFromFarAwayIsHiddenForNoLongerThanPromised`.

## The changes since 8a411e6

Somebody who wrote none of them read every change to an existing test, checker, harness or workload, but for those to cancel-only blocks and to `wasted-turns.toml`.

| Change | Finding | Now |
|---|---|---|
| The adversary counted a lost disk among its f faults for two more blocks | **Looser.** It was changed after seed 118 failed, and that halt, with one faulty validator of ten, breaks P40 | The change is undone, and the halt is [bug 136](bug-136-second-height-in-doubt.md) |
| A TWAP's last slice is due in its first block | Stricter, but its new excuse for the band had no limit, and took any quote far from the index for a closed side. So did that of triggers | Only a bid above the band or an ask below it excuses, for two blocks. `TestAFarAskExcusesNoLastSliceThatIsLate` failed before |
| A validator that has just started answers `unknown_outcome` | Right for bug 125, but its stream had a minute in which to end | It must end with the first request after the 5 s |
| A stale position excuses a stop that is not reduce-only | Looser, as the rule is. It is still excused in any block in which its account traded | The README's bug 119 now names a stop that adds to a position |
| The screen's test of a halt passes over refusals that have no body | Of 227 in five runs, 3 had none, so its demand for half is safe | |
| `TestEveryBlockComesWithItsProof` ignores `IsFromEarlierRound`, and the test of an unsettled validator first commits a cut | That field is new and is not stored. Other tests hold both new rules | |
| A liar gets one warning before its three penalised turns | It follows the new rule, and counts both exactly | |
| Bugs 61 and 116 have new expected failures | The old cases pass with their assertions unchanged | |
| The script `shields` and the matcher's model, the thief's shares, the storm's P90, the margin's cases, the 1.35 s of a hidden cancel, adverts that are sent three times, and tests that only follow a new signature | As strict, or stricter | |
| Tests on a fake clock take one core | No assertion changed, and none is parallel. They meet fewer orders of goroutines | |
| The simulator's limit of 12 GiB | The limit only starts a collection, and never failed a seed. Both traces must still be equal | |

`no_stale_fill` was read for false alarms, and none was found. `faults-in-brief.toml` ran with 7 and with 16 validators on three cores, but not with 60. In 5,146 fills, no cancel's receipt came more than 69 ms before the taker, where the check allows 1,250.
So it should not fail by chance, but **that workload hardly tests it.** Its faults also leave P51 judged for only about 40 s of the 130, and no bug is planted for it in real validators.

## The changes for bugs 140, 143 and 146, and the spenders

A tester who wrote none of them read them.

| Change | Finding |
|---|---|
| The model, `lab/judge/checker`, `audit/check`, the storm and the thief expect the book to reopen after a gap of over 1.5 s ([bug 146](bug-146-stop-after-a-short-halt.md)) | Each has the rule's limit, written out and not imported, and takes the gap from the blocks' times. For 5 s after such a gap they excuse a stop that waits, and forbid one to end for want of quotes. That is as strict as the rule. With the rule taken out, the thief's games fail |
| Seven in eight of the thief's gaps of 60 s are 1.5 s, in games with halts | **No assertion is looser, but the games differ.** In 36 games before and after, stops were reached 1,943 and 4,687 times, of which 745 and 3,381 waited for quotes. Shields fell from 70 to 29, and walls from 10 to 8. Games of lower seeds keep their gaps |
| Seed 40,000,007 of the thief, which [once showed false depth](fourth-money-review.md#the-seeded-search), plays another game | It no longer guards that defect, and its test's comment no longer says so. Each finding of that review has a test of its own |
| The model has the rules of bugs [140](bug-140-expired-replacement-ends-a-stop.md) and [143](bug-143-both-exits-fill.md) | Only those rules were added. No comparison, seed or workload changed |
| The adversary's spenders try three or four times, and `9-spent-credit` undoes two more rules | Harder on the real code, and no check changed. The patch restores more than bug 36, so a hit does not show that the adversary guards that fix alone, as [its entry](adversary.md#a-patch-that-no-longer-restored-its-bug) says. It was read, and not run again |

## The changes for bugs 138, 139, 170 and 185

| Change | Finding |
|---|---|
| `TestAReplacementAlwaysRemovesTheOldOrder` and its twin replace the client's own quote | As strict for that quote. A new test requires the opposite of an unknown order, as the fix does |
| `compat/test/replay.js` requires the words "the cancel is in force" | Stricter |
| The matcher's model gives no outcome to a cancel whose target is early | As strict. It follows the new rule, and since bug 185 it has all of that rule |
| For bug 185, the test of a cancel that was refused as too new became `TestACancelOfAnOrderThatIsFarAheadIsNotRefusedAndIsNeverTooOld` | The old one required the refusal that caused bug 185. The new one forbids any outcome, and requires the cancel to act. A second tester read it, and found it as strict: with no refusal left, there is none for a replay to make false. Both of its assertions fail with the fix undone |

## The changes for bug 141, and the observer's test

A tester who wrote none of them read them.

| Change | Finding |
|---|---|
| `TestTradersUseObserversAlone…` waits for the observer's jump, and then for it to be ready | As strict. Every assertion stands, and an observer that never jumps still fails. It no longer asks that the jump come before the observer is first ready, which nothing promises. It passed 8 times of 8 on a busy machine |
| `TestLoneDonorsTakeTurns` is gone | So are the turns. Its successor has 19 liars and a limit of 10 s, and fails if the turns are put back |
| The liar of `TestALiarThatOffersItsLedgerFirst…` drips by messages | Stricter. The pace is the same, and a lone survivor's limit fell from 5 minutes to 5 s |
| The history's test chain has `notBefore` | It is zero in the older tests, whose chains are unchanged |

The fixes of bugs 157, 158 and 193 to 195 only added tests. A tester who did not write the first two checked that they changed none.

## The storm's check of repeats

The check of P85 took any item's error in the answer to a repeat for a refusal. That was wrong of a batch that took effect in part: its repeat may get the first copy's true answer ([bug 158](bug-158-repeat-refused.md)).
An item's error is now allowed only if the block at the answer's height took that order, and ended it unfilled for that very reason. If that block's outcomes are lost, it is allowed only of an order with no known effect.

A calm storm's record had nine such batches. Each was given a late repeat, in five ways:

| The repeat's answer | Flagged before | Flagged now |
|---|---|---|
| The first copy's | 9 | 0 |
| That, with another reason | 9 | 9 |
| That, with another height | 9 | 9 |
| An error for the item that rested too | 9 | 9 |
| A refusal of the whole request | 9 | 9 |

P85 has also gained a negative control, and all 26 were caught.

A tester who did not write it read the change, and doctored a fresh record. **It is as strict wherever a block's outcomes are known.**

| The repeat's answer | Cases | Flagged before | Flagged now |
|---|---|---|---|
| `order_closed`, or `no_liquidity`, for an order that filled | 86 each | all | all |
| `order_closed` for an order that rested, with its height or none | 116 each | all | all |
| A batch's items in reverse, or with another reason | 11 each | all | all |
| A batch's true answer | 11 | all | none |

The 26 controls were caught again, and the names of the reasons match the protocol's numbers.
In a block whose outcomes are lost, any reason passes for an order with no known effect. The record has nothing to compare it with. That case was only read.

## The changes for bugs 174, 175 and 190, and the storm's collector

| Change | Finding |
|---|---|
| `TestTheOperatingGuide` runs two more steps under load, and its `systemctl` knows `stop` and `start` | Read by a tester who did not write it. Nothing is looser. It did not notice that the step threw away the older blocks' transactions, since the peers had them |
| For [bug 190](bug-190-restore-discards-old-blocks.md), that test kills the validator and removes `data/engine` itself, since the step no longer moves it | The validator starts on the same data, and the assertions are the same. A second reader found it as strict. It does not run the step with an engine left in place, which `TestANewDiskGetsTheOlderBlocksOfARestoredChain` covers |
| With `--keep-blocks`, the storm asks again for a block that nobody gave it | It had asked once, even in a blackout, and then reported that block's receipts as missing. A run of `blackout` showed that for four receipts, of blocks that it had asked for in vain. The same seed now passes. No rule changed. A second reader found it as strict: it only gathers more for the verdict, and a block that it never gets is missing as before |

The fixes of bugs 176 to 183 changed one existing test. `TestExitsOfAnOrderAndOfAPosition` gained an assertion and lost none, so it is stricter. Somebody who did not write it read the change.

## The changes for bugs 135 and 142

A tester who wrote none of them read them.

| Change | Finding |
|---|---|
| `TestReplaysNeitherFlood…` allows no replay of a cancel of everything, where it allowed 8 | Stricter |
| Two expected failures of bug 135 must now pass | Stricter. Their assertions stand, and the one with a trailing book replays cancels of everything too. A new expected failure shows what is left |
| The matcher's listing of a restored book also compares markets | Stricter |
| `TestAClientIDIsForgottenWithItsLastOrder` follows new fields | As strict. It requires both of the new tables to be empty |

The second fixes of bugs 176 and 179, and the fix of bug 197, only added tests.

## The changes for bug 192

A tester who wrote none of them read them.

| Change | Finding |
|---|---|
| `TestFillsCanBeGivenToAPeerWithoutTheirBlocksTxs` must now pass, and asks for a record in place of a block | As strict. It fails if a record needs its transactions. That a peer asks for the new item, and stores it, is tested in `internal/catchup/recovery` |
| `newPast` is split, and the callers of `DecodeBlock` name the part | As strict. No assertion, limit or workload changed |

## The change for bug 199

A tester who did not write it read it.

| Change | Finding |
|---|---|
| The matcher's model passes over an exit whose sibling it has tried for the impact price | As strict. No comparison, limit, workload or seed changed. But it does not guard the new rule: `TestAgreesWithModel` also passed, in one run, with the fix undone. And it shares [the fix's hole](bug-199-funding-counts-both-exits.md#attempts-to-break-the-fix), since it does not note an exit that is too small or too new |

## The changes for bugs 201 to 206

A tester who wrote none of them read them.

| Change | Finding |
|---|---|
| `TestARequestIsNotToldTheOutcomeOfAnotherWithItsID` requires that the winner of an ID is told `resting` | As strict. The old line required bug 201. The loser's check is unchanged, and the test fails with the fix undone |
| `holdsNothing` also checks the claims on IDs | Stricter |
| The matcher's model gives the size of each cut | Stricter. No limit, workload or seed changed |

## The changes for bugs 210 to 212, 215 and 216

A tester who wrote none of them read them.

| Change | Finding |
|---|---|
| The engine's test app has a hook at each commit, and the harness of `internal/consensus/engine/comet` notes the log's failures | As strict. Only the new tests use them. No assertion, limit, timing, workload or seed changed |

## The changes for bugs 184, 200, 213 and 214

A tester who wrote none of them read them.

| Change | Finding |
|---|---|
| The matcher's model and the audit's `compareDepth` leave out a second exit | As strict. Both still require equality, so an exit that is hidden wrongly fails too. The model's test fails with the fix undone |
| `TestTheDepthShowsNoMoreOfABracketThanCouldFill` must now pass | Stricter. It requires that what was shown and what filled are equal |
| The matcher's traffic can make exits rest | As strict. That is off in the older tests, which draw the same numbers |
| `TestAnOrderThatExpiresInAnEmptyBlockIsNotShown` must now pass | Stricter. It requires the refusal, and the answers before and after it. A new expected failure shows the stream |
| `TestRevokingAKeyThatIsNotHeldDoesNotPassTheRate` counts outcomes, where it looked for `rate_limited` | As strict. The count is exact, and it fails with the fix undone |
| The model's `revoke` has the rule of bug 214 | As strict. No comparison changed |
| The model's `voided` has the rule of bug 213 | No comparison changed, but it shared the fix's hole, [bug 228](bug-228-another-noop-voids-a-late-modification.md) |

## The changes for bugs 218, 223, 225, 227, 228 and 230

A tester who wrote none of them read them.

| Change | Finding |
|---|---|
| Two tests of pruning outcomes date their blocks by the clock | As strict. No assertion or limit changed. With blocks of 2025 the new rule would rightly drop nothing |
| The tests of warnings give `IsWary` every validator as upcoming | As strict for what they ask. They say nothing of a proposer whose turn is far off, for which the rule has changed |
| The read index's rig can say that its peers are silent | As strict. That is off in the older tests |
| The test of a reduce-only order that was cut wants `origSz` 3 and `signedSz` 10 | Stricter. The old line required bug 225. It still requires the signed size, and now also after the order's end. It fails with the fix undone |
| The thief's `usedItsOwnShare` works out an account's reserve | It follows the documented rule, and the old bound accused a sound matcher. **It is looser than the rule, and than the old bound, in one case:** while a TWAP runs with no slice due, it asks for a share of about 2,304 steps, where the rule gives about 3,072 and it had asked for 2,800 trades. A matcher that always keeps that quarter back was planted, and `TestSmallBidsFromLargeRequestsDelayAStopButDoNotEndIt` fails it. In 77 games the excuse was used twice |
| The model's `voided` has the rule of bug 228 | As strict. No comparison changed. It shares the matcher's limit of 64 noops, so only the expected failure shows what is left |
| The crowd of new wallets is set up by a function of its own | As strict. No line of the test changed |

## The lab's change for bug 223

A tester who did not write it read it, and ran the fault test twice with 19 validators on five cores.

| Change | Finding |
|---|---|
| The lab's relays ask for a niceness of -15 (931fb66e) | As strict. No limit, workload, seed or check changed, and every delay and fault that the workload asks for is still applied. In the run that was looked at, only the relay had the priority: the validators, the liars and the clients did not. On a full machine in a container, two checks become tighter. `no_stale_fill` allows for the links' worst lateness, which shrinks, and `recovers` compares with the pace before the faults, which late links had lowered |
| A failed run ends with the promises that broke | As strict. Only the error's text changed |

The priority does make the test easier to pass in such a container, since links are no longer late by accident. The workload never asked for that lateness, but nothing now tests links so late on starved hosts.
The tester did not compare runs with and without the priority, or run in a container. Where it is refused, the test is as it was.

The fix itself narrows what the test covers on a full machine. The four validators that were watched were starved throughout, so they did not use the defences of bug 44.

The fixes of bugs 233 and 234 changed no existing test.

## The changes for bugs 222, 226, 229, 231 and 232

A tester who wrote none of them read them. The fixes of bugs 222, 231 and 232 only added tests.

| Change | Finding |
|---|---|
| `TestTheNewOrderOfAReplacementOutlastsItsUpstream` must now pass | Stricter in that it adds a wait of 25 s and a second upstream's fall. But a block now always takes the cancel first, so the old case had gone. It is back, as `TestTheNewOrderOfAReplacementIsSentAgainThoughNoBlockHasItsCancel`, and passes |
| `TestAnOrderOutlastsItsUpstreamThoughManyAreWaiting` became the expected failure of bug 226 | It showed what was then open. The third fix has since made it a test that must pass. That fix's changes to tests are not judged here |
| The crowd of new wallets is set up by a function of its own | As strict. No assertion changed |

That tester then added one assertion to `TestTheGuideRestoresAnArchiveWhateverTheDiskHas`, and changed no other line of it. The verdict on that is below.

## The changes for the stream of depth (bug 184), and for bugs 221 and 231

A tester who wrote none of them read them.

| Change | Finding |
|---|---|
| The storm's judge counts an order as gone at its expiry height | Stricter. With an empty block's changes taken out of a real record, it reports P70 |
| The judge did not compare a copy from an `incomplete` page to the next block that is not empty | **Weaker than it had to be, and now tightened.** A level that was made up in a record, in the next empty block, went unnoticed. The judge now excuses only the levels that changed in the incomplete block, each until a page gives its size, and notices that. It also requires that an incomplete page has no changes. Nobody else has read this |
| `TestAnOrderThatExpiresInAnEmptyBlockLeavesTheStreamOfDepth` and `TestOrdersThatFilledComeBackThoughUnfilledOnesAreKeptLonger` must now pass | Stricter. No assertion changed, and each fails with its fix undone |
| The replica's test validator records the newest height with outcomes | As strict. Only the new expected failure reads it |
| `TestTheGuideRestoresAnArchiveWhateverTheDiskHas` requires that a wrong name leaves no empty archive | Stricter. No other line changed. With the guide's earlier commands it fails on both disks that had no archive |

The judge still takes a node's word that its book has not followed a block, since a book that is 2 s late is cause enough. So a node that called every empty block incomplete would pass the storm.
The verdict counts such pages, and `TestAnEmptyBlocksPageOfDepthHasItsChangesOrSaysThatItLacksThem` requires that a block which was followed is not called so.

That tester then added one assertion to `TestTheGuideRestoresAnArchiveWhateverTheDiskHas`, and changed no other line of it. Nobody else has read that.

## The changes for bugs 235 to 238

A tester who wrote none of them read them. `TestMoneyComesAndGoes` gained one assertion and lost none, so it is stricter. The rest are new tests.

That tester then added one case each to `TestMoneyComesAndGoes` (bug 251) and `TestAStopIsReportedAsTheEndOfItsEntryLeftIt`, and changed none of their other cases.
A second tester read those, and both are stricter. The first is one more refusal, which changes no balance. The second runs after all the old cases. Each fails with its fix undone.

## The changes for the third and fourth fixes of bug 226, and for bugs 241 and 242

A tester who wrote none of them read them. The fourth fix of bug 226, and the fixes of bugs 241, 242, 254 and 255, only added tests.

| Change | Finding |
|---|---|
| `crowd` gives each envelope an account of its own | As strict. With one account it would now fill only that account's share. The room for cancels is not shared out by account, so it is filled as before |
| `TestLostOrdersMakeRoomForNewOnes` waits 35 s and not 4 s, and then requires that nothing is tracked | The old test required the bug, which was that received orders are dropped for room. The new one is looser in time and stricter in what may be left, and fails if orders are never dropped. That others still have room meanwhile is now the subject of `TestNoOneSenderTakesTheRoomOfTheOthers` |
| `TestAReplacementThatABlockHasTakenWholeIsForgotten` uses `requireNothingTracked` | Stricter. It checks the same, and the new counters too |
| `TestAnOrderOutlastsItsUpstreamThoughManyAreWaiting` must now pass | Stricter. Only the mark of an expected failure went |

## The changes for bug 243, and the tightened judge of depth

A tester who wrote neither of them read them.

| Change | Finding |
|---|---|
| `TestTheOperatingGuide` also restores a whole copy under load | As strict, with one more step and no assertion changed. The step does not check that the copy was used, which `TestTheGuideRestoresAllOfAValidatorsCopy` does. A stopped validator's copy does not log "going on from the ledger", so the next step's check of that line still counts |
| The storm's judge excuses only the levels that changed in an `incomplete` block | Stricter. Both judges passed a real record with seven such pages. It was then spoiled in five ways. The new judge noticed all five, and the old one missed a level that was made up in the next empty block and removed in the block after |

## The changes for bugs 246 and 247

A tester who wrote none of them read them. They only add tests, and change no test, checker or model that was there.

That tester then split the helper `passCopy` in two, so that the expected failure of bug 246 can give its own asker. No assertion changed.
A second tester read that, and ran the tests that use it. It is as strict: the donor and the asker are still two fresh validators, and only the order in which they are made differs.

## The changes for bugs 253, 254 and 255

A tester who wrote none of them read them. They only added tests, except for one change.

| Change | Finding |
|---|---|
| `TestCancelsThatAreKeptForOrdersLeaveRoomForNewOnes` calls `fillWithCancels` | As strict. The same loop was moved into a function |

## The change for bug 252

A tester who did not write it read it. It adds three tests, and changes no existing test, checker or model. That tester then added one expected failure, which nobody else has read.

## The turn of gossip's tests in the Makefile (bug 256)

A tester who did not write the change read it, and the commands that `make -n test` prints. `internal/orders/gossip` is run exactly once, and has no packages below it.
It has the race detector, the same time limit and the same list of slow tests to skip, and a failure still stops `make`. It gains `-count 1`, so no cached result counts.

Every assertion is as strict. But the tests no longer compete with other packages for processors, and that accidental load is what found bug 256.
Two of them [still failed on one busy core](bug-256-dials-pile-up.md#tests) for a reason that was not traced, and `make test` is now less likely to show that. The tester did not run gossip's tests.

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
| Eleven expected failures that became [stated limits](stated-limits.md) | They ask for less than the failures did, by design. Each asserts its bound, and keeps any control that it had |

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

That reviewer changed four tests of `hlapi` itself, and nobody has checked those. Two required the loss of [bug 300](bug-300-two-modifications.md). One now requires the stop to move,
and the other has a new order outside the band, so its answer must still name the old one. For [bug 301](bug-301-cancel-of-nothing.md), `TestAnOrderThatItsCancelOvertookIsCanceled` now has the order in its cancel's block,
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
| The adversary's traders | With them, [two undone fixes were not found](test-rigs.md#the-simulators), and three were not tried | Not run again, so a loss is not ruled out |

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
| The forgeries (P232, P278) | Sound. A refusal must be `bad_proof`, a new home shows that the forgery is well made, and the true receipt must still verify. A run with too few retirements passes with no cases. They are only files, so they miss [bug 682](bug-682-a-forged-detour.md). Their two controls add made-up results, and so test only the judge |
| The probe `custodians` | Sound. It requires deposits on both sides of the charter, and holds the balance to their count. It has no faults |
| The probe `move` | Sound, with its own control of 20 s without a fill. Only the ports change |
| `hashOfSet` and `runCommand` | Moved, and unchanged |
| Older records | `--judge` cannot read one from before this change, which has no list of fetches |

That reviewer also read the log of the run that broke P39, and agrees. The newcomer had the ledger after 6 s, but could not learn what it might sign until the cut ended.
[The guide](../docs/operating/changing-validators.md) counts a newcomer as faulty until it has caught up, and P40 counts one that is in doubt. P39's own words have neither bound, so the run stays a failure.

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
| `TestHandoversThatWereLeftOutAreTakenLater`, deleted | Rightly: it required [the defect](bug-682-a-forged-detour.md). Its purpose, that blocks in a true detour verify, has new tests in both clients |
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
- `survivor` owes the whole past, though a survivor that has just jumped may never have had it. One run without observers [lost 4 s of finished orders](rescuing-the-past.md) so. In the two earlier runs a copy had survived, so there the storm was right.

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
| `TestWhenOnlyFPlusOneKeepUpCutsGoAtTheLaggardsPace` | As strict for honest proposers' failed rounds. For those of caught liars, a new test requires the opposite, which is [a trade](bug-741-a-lagging-cut-prolongs-a-halt.md) |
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

## The fixes since 4c3007b0

This is the project's own review, by one who wrote none of these changes. It read the difference in every test, checker, rig and patch that lost or changed a line.
No file in `workloads/` changed, no seed was changed, and no time limit was made longer. Verdicts come from reading, unless a run is named. No defect was planted.

### The last copy of the book

[The second fix of bug 734](bug-734-a-validators-book-on-retired-keys.md) deleted `TestTheLastCopyIsTakenThoughALeaverSignedIt`, which was meant to stand, as was P92. **The test was not wrong, and its case now fails.**
Run again, the validator consents to a reset after 4 s, while an honest peer offers the true book. P92 says that the book is not reset while one honest validator in touch has it.

The test cannot pass beside `TestRetiredKeysGiveAValidatorNoBookThoughNoOtherComes`, since the true copy and the false one have the same f+1 signers.
So a wrong answer was traded for a rarer loss, of which traders are told. It takes a last book whose anchor has too few signers that still sit: one that was just fetched, or that 4c3007b0 wrote.
That became [bug 1012](bug-1012-last-copy-that-a-leaver-signed.md). The test is back, and [passes on another chain](#expected-failures-that-now-pass).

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
| K44: the pace after lies | **Restored on the simulated clock.** P47 again promises the usual pace. Where the liars go on running, the adversary's `lies` and `doubles` require it to within one block in 4 s. [All 31 such seeds](failing-runs.md#k62-18-blocks-a-second-against-25) had it. Three quarters stays if the liars have left, and in the lab, whose hosts vary by more than that |
| K46: `make faults` became easier | **The old conditions have other tests, on fewer validators.** CI's `starved` and `deserted` have liars that never rest, a third lagging, and links of 100 to 400 ms, at the same 15 s. They have 9 and 10 validators. `faults-in-brief` passed on 13 with no liar resting, and at most 7.7 s between fills. Sixty were not run in the old way |
| K49: double votes | **Restored on the simulated clock.** CI runs `-extra=doubles`: the same 20,000 votes, no control, the usual pace, and at most four times the work. With the fix undone it fails, with 9 blocks for 16 and 240 times the work. The old test is unchanged. We tried counting its process's work, and dropped that: idle polling failed the control in 4 runs of 18 on busy cores |
| K50: the example desk | **Restored.** It must end with open orders again, and its own log excuses nothing. The test now holds it between two rounds, by a proxy before the surviving validators, until its last round is seen to rest. Seven runs passed, six of them at once |
| K51: the guide to changing validators | **Restored for orders that rested:** one that outlives its cancel fails. One that was received and never taken is counted apart, and passes, since acceptance is best-effort. Seven runs had none. Every order must still fill in the turn after the halt. **The gap stays weaker** by what the test's own commands take beyond 2 s, in which there is no quorum. The adversary holds a restart that the chain waits for to 10 s |
| K52: dear work | **Not met, and now [open bug 952](bug-952-longer-blocks-in-a-crash.md).** Its expected failure has the old limits. Four changes to the window were tried |
| K53: undone fixes | **In part.** Patch 5 left evidence to expire after one block, and so restored no lasting cost. It is mended, and `doubles` finds it with its first seed. We undid 2, 3, 5, 6 and 7 again, and ordinary tests failed for each: four, one, four, two and one. The adversary was not run against 2, 3, 6 or 7, nor on 1,000 clean seeds. CI now runs `-spoil` and `framing`. That an honest proposer may rest is the rota's rule, and `framing` bounds what liars gain by it |
| K55: a bad proof where seats change | **Restored.** If its sender then fails a call, the lab records the proof, and the checker judges it against the true seats |
| K55: liars with turns in a row | **Restored on the simulated clock.** CI runs nine idlers of 28 in adjacent rounds, at the same 15 s. They stop trading for 6.4 s |
| K55: the second power cut | **As strict,** by reading. The count only sets the scene, and the test still fails unless three of four are partway through a replay |
| K56: load that was taken away | **No assertion was lost, and the load is not put back.** Gossip's two failures [are traced](failing-runs.md#k66-older-ones) to pauses of seconds, and break no promise. The TypeScript client's 25 devnet tests passed all at once, in one run. The fault that the EVM proxy hides is fixed ([bug 918](bug-918-locks-without-cause.md)), and `TestTwoStatesForOneBlockCauseNoLock` makes it on purpose |
| The lab's checker | **Stricter.** It prints how often it used each of 17 excuses, and fails if a promise that the run was set up to check had no case. The smaller allowances within its models of margin and liquidation are not counted. `no_stale_fill` no longer excuses a validator that crashed, was cut off or said that it was shedding, so six cases of its table now fail the record. This and the restorations above have had [a second reading](#the-review-since-d50411d3) |
| K42: a newcomer excused P39 and P40 | **Restored.** A newcomer that the chain needs has a true record and no excuse. The seed that broke P39 keeps it, with 6.9 s. A lost record is still an excuse while another validator is faulty, but no longer for as long as the node likes. [The runs](storm-excuses.md) |
| K43: each halt began P53's time again | **Stricter, and not as at first.** The time now only stands still in a halt with no quorum. [No system can keep the old rule and P52](storm-excuses.md#what-cannot-be-given-back). The seed that broke it now keeps even that |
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

**This has been [taken back](bug-1443-slow-blocks-on-older-reports.md),** and the checks below are again those of the last release.

From protocol 3 a further long gap is no halt if a quorum's reports are at most `halt_gap_us` old, which is 5 s. It was 2 s. The three checkers followed [the ledger](bug-127-starved-hosts.md#a-halt-goes-by-the-reports).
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
| 1010, 1011 | Only the marks went, and a helper moved | Yes. Snapshots that include memory are [not covered](who-sits.md) |
| 924 | Only the mark went | The allowance is, in protocol 3. The bug stays open for API wallets, with a new expected failure |
| 127 | Only the mark went. Its reports are 4 s old, which the new rule accepts | **No, and it is open.** The real case still went 39.8 s without a fill. The new expected failure has 6 s, and does not show the sockets |
| 742 | Only the mark went. It passes partly by the new rule for slow blocks | **Not when the mark went:** one seed in 44 still failed. [Its journal](bug-742-liars-that-stop-voting.md) has what followed. Sixteen seeds cannot show that so rare a stall has gone |

### Go-aheads

The fixes of bugs 1010 and 1011 have a third of the power vouch for the chain, where one validator did. P41, P97 and P118 were narrowed to match. It is a recorded cost of ending a fork.

| Test | Verdict |
|---|---|
| Four tests of restores in `internal/node` | **Weaker:** two go-aheads for one, and one more after three wipes. Their operator had also moved to the background, so a chain that resumed without asking passed. **That is restored:** each must ask. They pass three times of three. Nobody else has checked this change |
| `TestAWipedQuorumRecoversFromItsOnlySurvivor`, `TestTheChainResumesFromOneSurvivorThatHasPrunedItsBlocks` | **Weaker:** one go-ahead for none. It is the fewest that the rule allows, and its time counts within the old limits |
| The brief reboot of all, and the end of `TestAnObserversCommitStopsAValidatorThatHasGoneBack` | **Weaker** on resuming, and stricter on safety: each must ask, and may give up no block |
| Three tests in `signguard/outside_test.go` | The same trade, with exact bounds: 1 and 2 of 4, and 19 and 20 of 60 |
| The storm | **Weaker:** it gives go-aheads if over two thirds may be in doubt, where it took all, and after a brief reboot too. It gives up no block, and any other wait still fails |
| The storm's waits for a block and a fill | **Weaker:** they are timed from the last go-ahead, and not from the restart. So the time that validators take to ask, or to accept one, is held only to the limits on recovery. **Since restored,** but for [the operator's own time](storm-excuses.md#what-cannot-be-given-back) |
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

From protocol 3 a replacement is dropped if the book has not seen its old order ([bug 1290](bug-1290-replacement-of-an-unseen-order.md)). Nobody else has checked the two restorations here.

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

These followed bugs [1164](bug-1164-a-third-assures-a-cancel.md), [1310](bug-1310-revocation-overtakes-a-cancel.md) and [1441](bug-1441-late-replacement-of-a-guard.md). [The verdicts](#the-review-since-d50411d3) are below.

| Test | Change |
|---|---|
| Gossip's tests of assurance and of saved cancels | They spread a batch to 39 peers of 59, and not to 19. The bound is still exact |
| `TestAReplacementThatCannotBeSplitIsAssuredBeforeItCommits` | It asked for the false receipt. `TestAReplacementOfAGuardIsAssuredOnlyByABlockThatHeedsIt` replaces it |
| `TestASplitReplacementIsAssuredOnlyIfABlockWillEndItsOldOrder` | Its last step asked for that too, and now commits the whole envelope. A new table has the cases before the commit |
| The expected failure of bug 1310 | It asked the book to heed a revoked key. Three tests of the receipt replace it |

### Witnesses that may lie

Over f lost records now take go-aheads ([bug 1205](bug-1205-liars-pass-for-witnesses.md)). [The verdicts](#the-review-since-d50411d3) are below. No limit, timing, workload or seed changed.

| Test | Change |
|---|---|
| `TestAWipedQuorumRecoversFromItsOnlySurvivor`, `TestTheChainResumesFromOneSurvivorThatHasPrunedItsBlocks`, `TestANewDiskGetsTheOlderBlocksOfARestoredChain`, `TestRestingOrdersSurviveARestoreFromACopyOfARunningValidator`, and those that call `resumesWith` | One more go-ahead at each loss |
| `TestTheBookSurvivesOneLiarAndOneLostDisk` | One go-ahead, since its liar is acted by a second wipe. Its control has none |
| The adversary's `callOperators` and the storm's `mayNeedGoAhead` | They give go-aheads if those in doubt would be a quorum with f liars, and no longer only if they are one alone. Any other wait still fails |
| The adversary's `callOperatorsAfterAStall` | New. When the faults end, it gives go-aheads if over f lost their records within the last two heights. Seed 26 of `-extra=seats` halted without them |
| `TestEveryPeerIsNotEnoughWithoutWitnesses`, `TestAValidatorListensForNewsBeforeItAsksForAGoAhead`, `TestAnIntactValidatorIsNotCurrentOnTheWordOfAQuorumInDoubt` | The rows at the old bound must now wait, and there are new rows at the new one |
| `TestAShownCommitStopsOnlyAValidatorThatMightSignAgainstIt`, `TestALeaversGoAheadLastsBeyondTheHandover` | Three witnesses for two, with the same assertions |
| `TestALiarAndALaggardAreNotEnoughWitnesses` | No longer an expected failure |
| `TestAKeyThatMayNotListStopsAGoAheadThatGivesNothingUp` | Renamed. It required a go-ahead beside an unlisted bucket to be taken, and now requires it to be refused ([bug 1206](bug-1206-bucket-key-refuses-go-aheads.md)) |

### Lists across a gap

No list ends at a gap any more ([bug 1452](bug-1452-lists-cut-at-a-gap.md)).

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
| Every lab run with a lie | A fault goes on for up to 90 s while a lie is untold, and `break_priority` has a second form ([bug 1400](bug-1400-lies-left-to-chance.md)) |
| Every lab run with variety | The dust account sends five more trades in each round |
| `TestALiarsBatchesDoNotCostAnHonestProposerItsTurn`, `TestLiarsThatDripABlocksBatchesDoNotResetTheBook`, `TestLiarsThatSpendTheirCreditDoNotStopTradingForGood` | The simulated clock, with the same limits. Work takes no time there |
| `TestAnObserverLeavesAnUpstreamThatLies` | It sends new cancels after `unknown_outcome`. `TestAnUpstreamThatDropsCancelsCausesNoDoubt` is the old subtest, on the simulated clock |
| `TestTheOperatingGuide`, `TestTheGuideToChangingValidators` | They run apart from the other tests |

## After the third test of clients

[The verdicts](#the-review-since-d50411d3) are below.

| Test | Change |
|---|---|
| `TestAFeedThatSpansAGapIsRefusedAndCostsNoOther` | It required a socket to close while a feed with a gap still gave it news, which was [bug 1460](bug-1460-gapped-feed-loses-most-fills.md). It now requires the close once the socket gets no news |
| The test of the guide to decrees | It expects the tick of the guide's new example ([bug 1464](bug-1464-steps-that-stock-clients-cannot-learn.md)) |

## The review since d50411d3

This is the project's own check, by one who wrote none of the changes. It covers every test, checker, workload and rig that changed from d50411d3 to 944255f9, and three from just before.
Verdicts come from reading, unless a run is named. It ran neither the storm, the adversary, the browser's tests nor any slow test.

### Expected failures

Each was run. No bug was reopened.

| Bug | The old case | Verdict |
|---|---|---|
| [1205](bug-1205-liars-pass-for-witnesses.md) | Passes unchanged | **Fixed.** A new test tries every set in doubt against every set of liars, in ten small networks |
| [1164](bug-1164-a-third-assures-a-cancel.md) | Passes unchanged | **Fixed as it was reported.** With one more fault, a holder that lies or has missed adverts, a taker could still pass. That is beyond P51's f faults, and is [a lead](open-leads.md). The receipt and the holder's refusal are tested apart, the second with a stand-in for gossip |
| [1310](bug-1310-revocation-overtakes-a-cancel.md) | **Deleted, and still fails** when put back: 10 lots fill | **The false receipt is fixed, and the cancel is still ignored.** The old test was wrong: it had no receipt, and asked the book to heed a revoked key, which `TestARevokedKeyDoesNothingElseInThatBlockAndNothingAfterIt` forbids. The same two blocks must now list the cancel as undone, and admission must doubt it |
| [135](bug-135-late-cancels.md), [916](bug-916-a-copys-past-on-commits-alone.md) | Unchanged, and still fail | Rightly open |
| [127](bug-127-starved-hosts.md) | Reports that are 4 s old passed, and are the expected failure again. The case of 6 s is deleted | **The product went back,** to keep P52. The test's limit is the same |
| [952](bug-952-longer-blocks-in-a-crash.md) | New | `TestDearWorkIsHeldToShortBlocks` shares its loop, and keeps its own limits |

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
| `TestAReceiptOutlastsItsHeadersAndItsSigners` | Its set-up needed a first send to succeed, which is best-effort | As strict on receipts. It no longer shows that a lone validator seems ready 2.2 s before its first block, which stays [a lead](open-leads.md) |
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
| The expected failure of [bug 1090](bug-1090-two-wallet-requests-one-envelope.md) | It compared two approvals, which still make one envelope. `wallet-payments.test.ts` compares two payments, and their tickets too |
| "actions that a wallet is asked to sign in one millisecond have nonces of their own" | It is given the charters, for which a payment now asks |
| `web/test/wallet.spec.ts` | It requires a salt after the withdrawal's chain |
| `compat/test/listing.js`, `web/test/decrees.spec.ts`, the storm's decrees | They list their market with a tick of 0.000001, since 0.001 is now refused ([bug 1464](bug-1464-steps-that-stock-clients-cannot-learn.md)) |
| `TestAKeyThatMayNotListStopsAGoAheadThatDoesNotGiveTheStoreUp` | Under its earlier name it required any `--give-up` to pass an unread store, which was [bug 1502](bug-1502-any-give-up-covered-the-store.md). It now requires a refusal, and that `--give-up-store` passes |

## The changes for bugs 1512, 1610 and 1611

[The verdicts](#the-review-since-944255f9) are below. No assertion has changed.

- `TestThePeersMakeAListWholeAcrossDamage` has lost its mark of an expected failure.
- The history's helper `damageTableOf` is split, so that another test can spoil the table of any key.
- The bridge's helper `withWaitingWithdrawals` names the fields of its receipt, which has a new one.

## After holders began to answer for cancels across restarts

[The verdicts](#the-review-since-944255f9) are below. These changes came with the fixes of [bug 1470](bug-1470-cancel-only-on-its-origins-disk.md) and [bug 1491](bug-1491-origins-restart-releases-holders.md).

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
| The expected failure of [bug 1090](bug-1090-two-wallet-requests-one-envelope.md) | It compared two approvals. `wallet-payments.test.ts` compares two payments, and their tickets too | Stricter for payments. **The old case was dropped, and not fixed:** two equal approvals still make one envelope, but one does all that two would. Before protocol 3 two equal payments make one too |
| "actions that a wallet is asked to sign in one millisecond have nonces of their own" | It is given the charters, for which a payment now asks | As strict: only set-up |
| `web/test/wallet.spec.ts` | It requires a salt after the withdrawal's chain | As strict: the pattern is anchored |
| `compat/test/listing.js`, `web/test/decrees.spec.ts`, the storm's decrees | They list a tick of 0.000001, since 0.001 is now refused ([bug 1464](bug-1464-steps-that-stock-clients-cannot-learn.md)) | The same assertions. These three no longer trade a coarse tick, which a market of 0.2.0 may have |
| `TestEveryNetworkThatCanBeFoundedCanPassADecree` | 360 founders must be refused ([bug 1471](bug-1471-too-many-founders-for-a-decree.md)) | As strict as its name, and exact: 359 must pass, and 360 must really be unable to. `founding_test.go` holds founding to that check |
| `TestAKeyThatMayNotListStopsAGoAheadThatDoesNotGiveTheStoreUp` | It required any `--give-up` to pass an unread store, which was [bug 1502](bug-1502-any-give-up-covered-the-store.md) | Stricter: that is now refused, and each old refusal stays |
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
| The storm's P61 | **The old rule was wrong, and the new one is as strict for all else.** P61 and P91 are about the present. A range is final once the index has passed its end, and [such a page need not say that it trails](../docs/api/history.md#gaps). The old rule allowed that too, but not at a block with no header. The new one takes the last header at or below the answer's height, whose time is no later, so every block that the answer lacks is after the range. Open ranges, and the checks of a page's items and of a range that is called whole too soon, are unchanged |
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

`TestAConnectionBeyondTheLimitIsToldWhy` has lost its mark of an expected failure, for [bug 1657](bug-1657-no-429-for-a-connection.md). It now uses `HTTPListener`, as the public port does, and covers TLS and HTTP/2.

Under its earlier name `TestAValidatorTellsOfItsGoAheadUntilAQuorumHasVotedAnew` required `Intact` one block after a go-ahead, which was [bug 1630](bug-1630-refusers-sign-after-a-kept-lock.md). It now requires `Vouched` there, and `Intact` after a later lock.

These came with [bug 1655](bug-1655-lost-files-are-not-fetched.md). `TestANodeFetchesAgainWhatItsStoreHasLost` has lost its mark of an expected failure, and now requires every part, and the blocks after a restart.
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

The model follows the new rule for a cancel by client ID beyond the rate ([bug 1691](bug-1691-cancel-by-name-ends-a-stop.md)).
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
