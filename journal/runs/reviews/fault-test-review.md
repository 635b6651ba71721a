# A review of passing over, and of changes to fault tests

By a reader who wrote none of the code. Runs were on one shared, busy machine.

## Passing over without waiting (f5ef45a, eb0cc04)

No fork or double signature was found. A nil precommit without a quorum's prevotes is always allowed, the lock is CometBFT's own, and
every vote still passes the fence and the signer's record. The "round N" pseudo-peers open a bounded number of rounds, and CometBFT
verifies their votes like any others. But three faults of liveness were real. Each was reproduced, and e17f8c0 fixes them.

| Fault | Fix | Test |
|---|---|---|
| **A crash could halt the chain for good.** CometBFT picks at random between a timeout and logging its own last vote, so a validator that ran through rounds signed faster than it logged. The signer refuses to sign a lost vote again, and with f down the round needs it. Three loops that killed 5 of 7, with 2 down, all halted, by heights 29, 36 and 71. After the fix four loops of 60 starts passed | Timeouts wait until the validator's own messages are logged | `TestVotesAreLoggedBeforeTheNextRound`; `TestValidatorsKilledWhilePassingOverResume` (`-kills 60`) |
| **f liars could halt it.** They let f+1 pass them over, draw one more validator to the later round with their own votes, and fall silent. The first round then has no quorum, and CometBFT gossips only the votes of a peer's own round | A helper also sends the votes of the next round that has a quorum | `TestLiarsCannotStrandAValidatorInARoundThatOthersLeft` |
| **A liar could cost the next proposer its turn and its standing.** Those who passed the liar over timed that proposer while it still waited for the liar | The clock starts when a quorum has reached the round, or after a timeout for each round passed over | `TestProposerIsNotTimedWhileAQuorumIsStillInTheRoundBefore` |

`TestChainOutlivesSplitOpinionsAndPartitions` changes opinions and cuts votes off at random. Three runs with `-storms 40` passed.

**What is left**, from reading and not seen in a run. A proposer signs its proposal before its precommit of the round before is logged. If it
dies in that moment, and every peer loses that precommit too, and f others stay down, the round before may lack a quorum until one of them returns.
(It was real: see [the second review](#a-second-review).) The remote signer was read against these changes, but not run in a series of passed rounds.

## Changes to fault tests

| Change | Verdict |
|---|---|
| 2fe6dea: actions in the log, not envelopes | As strict. Signatures are verified in the blocks, and the actions are compared as before |
| 2fe6dea: ended orders are forgotten | As strict. A later fill or outcome is still a violation (`TestWhatIsForgottenIsStillChecked`). The 0.2% fewer cases of `cancels_first` are of ended orders, for which it cannot fail |
| 2fe6dea: `told` checked as it comes; votes compared by their fields | As strict, and outcomes out of order now fail too. The fields and the step are all that a vote signs |
| 2fe6dea: when clients move; two tests set `seek_outcomes` | As strict. Clients now follow the workload format, those tests keep their assertions, and a new one covers the default. Clients that stay learn fewer outcomes, and record each gap |
| 2fe6dea: histograms | As strict. The same ranks, at the precision that reports already had |
| 2fe6dea: the torn log | **Weaker**: it no longer counted the entries before the tear. Restored, and every length is now tried. Passes |
| 5a32aa0: parallel replay | As strict. Every check is kept, and parts share no trader or side of a book. A check of a 13-validator record under the race detector was clean |
| 108cb2f: the strain test needs a late lane | Follows an intended change, and tests both sides of it. Its other new condition, that no cut comes, had no test and now has one |
| 243477b: the shedding test | **Weaker**: its 6 s became 9 s when the limit went from 5 s to 8 s. The restored test fails at 8 s. No test needed 8 s, so 2fa8634 puts back 5 s. That was not measured under load |
| 243477b: the pace test | Stricter: exact room in place of halvings, and empty blocks are covered |
| 20e41e4: deadlines; the liars' accounts | As strict. For native orders the rules are the same, and with no wallets the liars use accounts 1 and 2 as before |
| c54469e: `requests.toml` | **Weaker**: it dropped the only `break_priority` among wallets' orders. Restored as `requests-reordered.toml`: 4 attempts, all refused, no violation |
| 67b9b5a: prices in `failover_test.go` | As strict. The same dollars under ticks a tenth the size; no wait or assertion changed |
| 0c4ea45: planted patches | As strict. The same two bugs, on the new lines |
| f5ef45a: the simulator's engine | As strict: no check changed. But its rounds are shared by all, so it cannot show any of the three faults above |
| f5ef45a: the liars' monitor | As strict. With 13 validators at scale 0.02, `false-fills.toml` had each of its 4 false blocks read and refused. `wasted-turns.toml` had 13 `slow`, 14 `withhold`, 23 `empty` and 16 `unlevel_cut` (12 committed, 4 without a certificate). No violation |
| dec6167: the lab retries on HTTP 429 | As strict. Only the lab's own questions retry, within their old timeouts; traders' requests do not use that path |
| 0aa9db3, 4d069ec: lies reordered, `withhold_result` removed from `always-on.toml` | As strict. The order lets each lie be heard before the liars are passed over. `lying-and-lagging.toml` has `withhold_result`, among validators that lag and so need results |
| 758b253: a cancel must predate its block | Stricter |
| e7f830b: the simulator's reset check | **Weaker than it had to be**: it excused any signer whose book trailed. It now excuses only one that was just wiped. 150 seeds pass, with 32 resets |
| 44b5894: the ideal price jump | A narrower range, but at another scale. The old case is back beside it, and passes |
| dcb0304 | Stricter: two new checks |

## A second review

By another reader who wrote none of the code, of e17f8c0, 13dfd16 (standing aside), ab97798 (taking over a cut), 6da3ada (the book that
stands still) and c2d992e (outcomes from peers). No wrong answer or fork was found. Three faults of liveness were, by reading, and 8888ba2
fixes them. The lab has no liar that plays the first two, so they are shown by these tests alone.

| Fault | Fix | Test |
|---|---|---|
| **A liar could waste every turn unblamed.** It held the round for 2.9 s, and then stood aside or voted nil. No timeout ran out, and only the last proposer awaited at a height was judged late | Waits that give no block add up, and at 1.5 s the proposer is overdue. A timely block that trades clears the account | `TestAProposerCannotWasteItsTurnsAndThenGiveThemUp`, `TestABlockMakesUpForATurnThatWasLost` |
| **So could one that told peers different things.** If 11 of 60 passed it over, they found no fault with it, and the 30 who waited were no majority | Those who suspect it and those who have voted nil are added up. That round counts as failed, so timeouts still grow | `TestThoseWhoSuspectAProposerLeaveItWithThoseWhoPassedItOver`, which hung before; `TestSuspicionAndNilVotesAddUpToAMajority` |
| **A proposer signed before its last precommit was logged**, every time that it followed a round passed over. The halt that this allows was not reproduced | A round is left in two steps, and the precommit is logged between them | `TestAProposerLogsItsLastPrecommitFirst`, which failed 3 times of 3 before; 30 starts of `TestValidatorsKilledWhilePassingOverResume` |

**Sound, by reading.** If everyone loses their books, fewer than f+1 are fit and nobody stands aside, so a reset has a proposer. Liars
alone cannot make up those f+1, so some honest proposer is always awaited. A trial is reused only for the same parent,
time and cut, and a cut names its batches by hash. A peer's outcomes are hashed against the committed header before anyone sees them.

**Left as it is**, from reading and not seen in a run:

- A liar whose turn fails can leave the next proposer a cut that only that one finds level. It then loses 0.9 s before it tries its own, and
  its whole turn if so many lag that fewer than f+1 refuse. Each further attempt costs the liar a turn in which it is awaited.
- Donors cannot keep a book still for ever, but the bound is poor: 20 s for each chunk. Honest donors keep three checkpoints, so if a
  download outlasts those, liars alone have the rest and can drip it. The victim was already 20 s behind, and still votes. A restart ends it.
  A download must [now keep a pace](../../decisions/recovery/book-recovery.md#askers-and-donors-that-lie).

| Change to a test | Verdict |
|---|---|
| 2fa8634: the shedding test at 6 s | As strict as it first was. It fails with the limit at 8 s |
| 8630578: the torn log, the price jump, the strain test, `requests-reordered.toml` | Stricter: cases are added, and none is relaxed |
| 8630578: the simulator's reset check | Stricter: it excuses a subset of those that it did |
| 8630578: two tests of the engine | New. `TestVotesAreLoggedBeforeTheNextRound` fails without the fix that it guards |
| bcaae21: revocation in the matcher's model | Follows the documented rule, and the random traffic reaches it: with either the throttled or the stale case taken out of the matcher, `TestAgreesWithModel` fails. **A gap**: the model shares `Trader.Revokes`, so letting any revocation pass the rate failed nothing. `TestRevokingAKeyThatIsNotHeldDoesNotPassTheRate` now does |
| 7e6a210: the model's open orders omit `Replaces` | One field fewer, by intent: no API serves it. It must now be 0, and all else is compared as before |
| aabb6d6: the dead-man reason in the model | Stricter: it requires a reason where there was none |
| c2d992e: the judge reads fetched outcomes | As strict, but **with an old gap that now mattered**: it compared the archive's cached tree, and not the statements. An archive that dropped a fetched statement passed 6 seeds of 6. The judge now hashes the statements too: that archive fails all 6, and the real one passes 40. No simulated donor lies; `internal/catchup/outcomes` tests that |

## A second review

By another reader, who wrote none of these three changes. The tightenings are that reader's, and are checked [below](#a-third-review).

| Change | Verdict |
|---|---|
| c4c0acf: the audit accepts `replayed` as an order's own error | **The answer is honest**: it says that this copy changed nothing and that the first may have traded. The change was stricter than what it replaced elsewhere, but **any request sent twice could be called a replay, even by every validator, and even its first copy**. Since ed7dcd5 another copy must have been sent before the answer, and not have been turned away; and for an order's own error, an earlier block than the answer's must have taken it. The old records at 13 and 60 validators keep this. My first version wrongly discounted a copy that a block had refused |
| `accounts.guests` | **No effect without the key**, by reading: the set is then empty, each exemption is a lookup in it, and the genesis, index and plan are unchanged. Only the audit's workloads set it. With it, the lab does not check guests' signatures, orders or pools; the audit's `signed`, `within_order`, `balances` and `isolated` do, so such a run needs both verdicts. Left as it is. The lab has no test of its own for guests |
| 4f6a388: the screen's halt became its own test, and allows 503s | The allowance is fair, since a validator that wakes is behind. But it was **weaker**: it excused any 503 from those two at any time, and no longer showed that both could carry the chain afterwards. Since 7741361 there may be none before they wake, each must say `catching_up`, and the test goes on to kill a third validator and trade, with no 503 once the three agree. 3 runs of 3 pass |
| f94f0d7: `books-drift.patch` | The same bug on the new line. Still caught: `same_book` broke 3 times |

Two more gaps in the audit were closed in ed7dcd5: it accepted `dead_man` for an order that only a plain cancel had reached, and
`rejected` for a cancelled one. Reading the replay path also found a false `replayed` in the system: see [the audit](audit.md#what-it-found).

**`faults-in-brief.toml` with 13 validators** went 16.8 s without a trading block at f76b323, and that is rounding. Its last third is 5 of 13, so
with 4 down only 4 books are current, and a certificate needs 5. The gap is that of the two faults' overlap, empty blocks kept committing, and a
proposer logged "power 4 signed and 0 refused". A copy with 4 lagging, run only as a control, waited at most 0.44 s in that phase. At 60 there are
21 books for the 20 needed. The file is unchanged.

## A third review

By a reader who wrote none of these changes.

| Change | Verdict |
|---|---|
| ed7dcd5: the audit on replays, reasons and cancelled orders' status | Stricter. Each new condition for `replayed` implies the old one, `cancels` accepts just what it did, and `reasons` and `hyperliquid` accept less. Three corruptions are added, and all 36 are noticed |
| 7741361: the screen's halt test | Stricter, by reading; not run again. Assertions are added, and none is removed or given longer |
| 75e0520: the simulator's judge; a key that is not held | Stricter. The judge keeps its comparison and adds one (read, not run again). The new test passes |
| 46dfa9b: only a liar's cut is taken over | It follows an intended change, and its new check fails 3 times of 3 if any cut is taken over. But **its last check became weaker**: the stale cut is by then an honest validator's, so is never taken over anyway. With the `inheritLife` condition removed, the old test failed 3 times of 3, and the new one passes 5 of 5. Setting `stale.proposer = 0` restores it: it then passes, and fails 3 of 3 without the condition. That line has since been added |

## Folded records, allowances and shards

Every change since 0166a32 to the tests of `ledger`, `match`, `book`, `shard`, `trie` and `protocol/block`, by a reader who wrote none. `lab/judge/checker` did not change.
The tightenings are that reader's, and have had no second one. Reading the code also found [two bugs](bugs.md), neither of which could overfill an order or split a vote.

| Change | Verdict |
|---|---|
| fb3bd8c: `TestMemoryIsReused` allows two pages of evidence, not one | **Weaker**, for the rooms that shards take ahead. It now also requires all but those to fit in one page |
| 2adc075: the matcher's model folds too | As strict in all it checked before. But it asks the same ledger, so **a ledger that folded IDs which could still arrive passed every test** of both packages. Now no open order may end as `order_closed`, and the ledger must have its filled size. That bug then fails |
| 2adc075: `record_test.go`, `fold_test.go`; tests of `AnyOpen`, `First` and `Closed` | New. They did not notice a record that kept the earlier expiry of two orders with one ID, nor a review that did not grow with the table. Each now has a test that does |
| 6156bd4: the test of wash trades has 20 a block, not 50 | Lighter, with the same bounds in proportion. Both sizes catch a review that starts afresh each block |
| 6c03dcb, ebc040c: the ledger's model states allowances and dust; `allowance_test.go`, `attacks` | Only additions. The model's traffic never spends the shared allowance, so just two tests see a refusal |
| fb3bd8c: the model test compares four goroutines with one; `crew_test.go`, `shard_test.go` | Stricter |
| `Filled` without an expiry, `Add` with `Keep`, `floor` on a `testing.TB`, and the lab's forger calling `Fold` | The same checks through new signatures |
| `books-drift.patch`, `cancel-loses-the-race.patch`, `undo-leaves-sizes` | The same bugs on the new lines, and still caught |

Before these fixes, all 18 planted bugs in those packages were caught on real validators, and five in the simulator. After them, the matcher's model passed 24 new seeds,
also under the race detector with the whole book on the heap, where it can see it; the ledger's passed 40,000 new blocks; and 200 seeds of lying witnesses overfilled nothing.

**Not checked from outside:** neither `lab/judge/checker` nor `audit/` states the allowance or the rule for dust. The audit would miss a fill by a key that dust had lost, and
would call the honest refusal of one unfair.

## Drawn turns, rationed checkpoints and the second audit

Every change since 0166a32 to `workloads/`, `lab/`, `audit/`, the Makefile and the tests of the packages that talk to peers and clients, by a reader who wrote none.
The tightenings are that reader's, and have had no second one. Reading the code also found [three bugs](bugs.md), all of liveness.

| Change | Verdict |
|---|---|
| 9007025: `TestProposersFollowTheEnginesRotation` became three tests | **Weaker**: nothing showed that a validator gives the draw to its engine, so the lab could have struck the wrong ones. `TestTurnsFollowTheDrawAfterAJumpAndARestart` now does, and fails if it gives another order |
| 9007025: every seed has a new order of turns | As the format says. In `stall.toml` on 13, the four liars were the first due at time 0, and proposed heights 76 to 79. `faults-in-brief.toml` and `faults-at-peak.toml` are unchanged and strike the same validators, of whom at most 3 are in a row on 60, as before. **On 13 it is now 2, and was 3** |
| 7ff865f: two tests of `nextCheckpoint` became `ration_test.go` | The first is as strict. The second was **weaker**: it allowed two checkpoints a period, tried no pauses, and relied on debts that a small book never runs up. `TestAskingAfterAnyPauseGainsNothing` restores one a period, but for a first burst of three |
| 7ff865f: `TestASlowLinkGetsABookInTheEnd` | New. Its model of a link had a data race, which failed it now and then. That has a lock now, and nothing else changed |
| 1d9b303: `make test` runs its long parts side by side | As strict. With stand-ins for the tools, each of 12 steps was made to fail in turn, with 2 and 32 jobs, and each failed the whole. It runs the same commands |
| 3bf09a2, ad319b3: the liar's second match | Stricter. On 13, all four such lies were told and refused, and the new test fails without the fix. Runs between the reuse of trials and this fix show nothing about them |
| 7cf6b90: seven more promises in the audit, and a new short record | Stricter, by reading: every old check and corruption remains, with the same limits. `lies_fail` does not cover `replay_certificate` or `fill_expired`, which `second.toml` does not use |
| 7b4d28f: a validator in disgrace counts as fit | Sound: a liar could always claim as much. Its test fails without it |
| 8094d19: the strain tests hear from a strained peer | Follows an intended change. The old cases keep their answers, and a new one covers strain that is not shared |
| 8bb2ca0: the lab refuses a run that would fill the disk | It is an error and not a skip, and `join` does not check it |
| New lies and workloads; planted patches; the API's tests on a shared harness | Additions, or the same checks on new lines |

**Sound.** In 3,000 random sets of up to 60 unequal powers, a jump, a skip over rounds and taking every turn gave the same priorities. Another draw gives
another first root of the ledger, so such a validator cannot join. By reading: Pebble syncs its logs as before, a capture holds back only the overlap of one block,
and showing an origin its fork cannot frame an honest one.

**Left as it is**, from reading. A debtor's wait is in blocks, so if the chain needs its book to trade, 512 slow empty blocks may pass first. A donor forgets debts only
as they are repaid, or when it restarts. After three failed downloads, donors that drip may take 40 minutes over the next, if no honest one still has it.
