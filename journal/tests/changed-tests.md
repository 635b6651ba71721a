# Tests that were changed up to db3998e8

Later ones are listed [up to 4c3007b0](changed-tests-since-db3998e8.md) and [up to a55afadd](changed-tests-since-4c3007b0.md).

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
| `TestBlockSpaceIsSharedFairlyAndStaysLevel` | A lane is starved below its quota, not above it | [The rule itself is weaker](../decisions/ordering/level-check-always-on.md), and the guarantees say so |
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
[failed before](../decisions/testing/thief.md#two-defects-that-more-seeds-found). So the wider bound hid no theft in those games: no gang gained more than $16 beyond its deficits.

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
| The tests of two secp256k1 libraries (c8cfb8e) | They moved to `ecrecover`, with more edges. [A review](../runs/reviews/signature-review.md) added to them |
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
| The adversary's excuse for a second signature | It was narrower than before, but too wide: it would have excused a vote that a peer could hand back. It no longer does, if that peer is still running. What is left cannot be avoided, but [it hid a fork](../bugs/fixed/consensus/bug-04-wiped-validator-signs-twice.md) |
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
| The audit's wait on `not_kept` (b7807e3) | It stands. A node may refuse a height that it is still fetching ([recovery](../../docs/internals/recovery.md)), and a height that never comes is judged as before. The 10 s are for a whole run of heights, so a lone node that takes longer can still raise a false alarm |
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
The tests that lost a mark of an expected failure assert what they did. No workload file changed. [The list of promises](../../audit/promises.md) only grew.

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

Somebody who wrote none of these changes read each against [the rules](../../docs/trading/README.md) and the frozen promises. Each excuse is needed, and each excused more than the rules allow.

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
and a replacement in the same block overtakes it and so [has no place in its bracket](../../docs/trading/stops.md#brackets), which breaks neither P56 nor P58.
Somebody who did not write the change (f92b198), which adds a stop for a third of that position, read it without running it and found that the script was at fault,
and that every check, every random draw and the cases of the planted bugs in exits, triggers and replacements remain.
The new stop alone can now meet that count, so a pass **no longer shows that a replacement filled in its predecessor's bracket**, though such a fill is still checked, and `internal/core/match`'s rule tests show that a replacement takes that place.

## Slow blocks in the three checkers

Somebody who did not write the fix of [bug 113](../bugs/fixed/ordering/bug-113-slow-blocks-never-trade.md) read the changes to the lab's checker, the audit and the storm against P52 and P53.

- **The audit and the storm are looser on P52.** They required a cancel-only block after every long gap, and now excuse a slow block. The excuse is the ledger's own rule, and P53 needs one.
  It had no bound on the gap, and now all three excuse none of over 20 s. They take validators at their word that they were settled, so none would have found [bug 133](../bugs/fixed/consensus/bug-133-silence-after-a-clock-step.md).
  The adversary's `halts` knows which gaps were real halts, and does not.
- **The lab is stricter.** It did not check the block after a gap at all, and now counts each cancel-only block for its whole gap.
- **The audit cannot see bug 113 as a breach of P53**, as it could not before. It takes any cancel-only block after a long gap for the end of a halt. The lab and the storm can.
- **False alarms.** The audit and the storm call a slow block a breach if they never got its body. The storm counts a stretch of cancel-only blocks right through a second halt, as it did before. Both err on the strict side, and neither was seen.
  The storm's reader of reports has no test. It was tried once on a body from the real encoder, with each pair of flags.

The two changes to Go tests keep their assertions. That of the grace before deleveraging no longer covers long gaps with settled reports, which do use up that grace, as any ordinary blocks do.

## The unlevel cuts of `wasted-turns.toml`

The fix of [bug 114](../bugs/fixed/ordering/bug-114-relay-hides-a-cancel.md) lowered the witnesses' tolerance to 1 s, and so the delay of the workload's cut "within the tolerance" from 1,100 to 850 ms.
Somebody who did not write that ran both delays on seven validators. **Neither tested the tolerance:** the liars were passed over by then, and when the lie was told alone, a proposer that waited so long had missed its deadline.
No such cut committed, and no witness refused one. So the change let nothing more through, but it did drop a case.

The workload now has 850, 1,100 and 1,800 ms, and before its other lies a delay of 400 ms, which fits the deadline. In a run, 20 of 56 unlevel cuts committed, and the oldest cancel that they hid was 500 ms old.
The lab only reports that age. The refusal of a cut beyond the tolerance is held by `TestACancelFromFarAwayIsHiddenForNoLongerThanPromised`.

## The changes since 8a411e6

Somebody who wrote none of them read every change to an existing test, checker, harness or workload, but for those to cancel-only blocks and to `wasted-turns.toml`.

| Change | Finding | Now |
|---|---|---|
| The adversary counted a lost disk among its f faults for two more blocks | **Looser.** It was changed after seed 118 failed, and that halt, with one faulty validator of ten, breaks P40 | The change is undone, and the halt is [bug 136](../bugs/fixed/consensus/bug-136-second-height-in-doubt.md) |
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
| The model, `lab/judge/checker`, `audit/check`, the storm and the thief expect the book to reopen after a gap of over 1.5 s ([bug 146](../bugs/fixed/matching/bug-146-stop-after-a-short-halt.md)) | Each has the rule's limit, written out and not imported, and takes the gap from the blocks' times. For 5 s after such a gap they excuse a stop that waits, and forbid one to end for want of quotes. That is as strict as the rule. With the rule taken out, the thief's games fail |
| Seven in eight of the thief's gaps of 60 s are 1.5 s, in games with halts | **No assertion is looser, but the games differ.** In 36 games before and after, stops were reached 1,943 and 4,687 times, of which 745 and 3,381 waited for quotes. Shields fell from 70 to 29, and walls from 10 to 8. Games of lower seeds keep their gaps |
| Seed 40,000,007 of the thief, which [once showed false depth](../runs/reviews/fourth-money-review.md#the-seeded-search), plays another game | It no longer guards that defect, and its test's comment no longer says so. Each finding of that review has a test of its own |
| The model has the rules of bugs [140](../bugs/fixed/matching/bug-140-expired-replacement-ends-a-stop.md) and [143](../bugs/fixed/matching/bug-143-both-exits-fill.md) | Only those rules were added. No comparison, seed or workload changed |
| The adversary's spenders try three or four times, and `9-spent-credit` undoes two more rules | Harder on the real code, and no check changed. The patch restores more than bug 36, so a hit does not show that the adversary guards that fix alone, as [its entry](../decisions/testing/adversary.md#a-patch-that-no-longer-restored-its-bug) says. It was read, and not run again |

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

The check of P85 took any item's error in the answer to a repeat for a refusal. That was wrong of a batch that took effect in part: its repeat may get the first copy's true answer ([bug 158](../bugs/fixed/api/bug-158-repeat-refused.md)).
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
| For [bug 190](../bugs/fixed/recovery/bug-190-restore-discards-old-blocks.md), that test kills the validator and removes `data/engine` itself, since the step no longer moves it | The validator starts on the same data, and the assertions are the same. A second reader found it as strict. It does not run the step with an engine left in place, which `TestANewDiskGetsTheOlderBlocksOfARestoredChain` covers |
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
| The matcher's model passes over an exit whose sibling it has tried for the impact price | As strict. No comparison, limit, workload or seed changed. But it does not guard the new rule: `TestAgreesWithModel` also passed, in one run, with the fix undone. And it shares [the fix's hole](../bugs/fixed/matching/bug-199-funding-counts-both-exits.md#attempts-to-break-the-fix), since it does not note an exit that is too small or too new |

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
| The model's `voided` has the rule of bug 213 | No comparison changed, but it shared the fix's hole, [bug 228](../bugs/fixed/matching/bug-228-another-noop-voids-a-late-modification.md) |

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
Two of them [still failed on one busy core](../bugs/fixed/ordering/bug-256-dials-pile-up.md#tests) for a reason that was not traced, and `make test` is now less likely to show that. The tester did not run gossip's tests.
