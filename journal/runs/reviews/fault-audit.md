# An independent audit of the promises

An independent reviewer, who wrote none of the code, listed the promises from the requirements, the README and `docs/`, reviewed the judge and the
safety-critical code, and ran new fault schedules with new seeds. It had one hour. All runs were of real processes on one shared 32-core
machine, most beside a fuzzer that took ten cores, so the times are rough. Each was judged by `halyard-lab check`.

**No run broke a promise of safety. One stopped trading for 27 s; that is fixed. A related stall of 10 s remains.**

## The runs

| File | Validators, scale, seed | Commit | Violations | Fills checked | Longest wait for a fill | Worst phase's fill p99 |
|---|---|---|---|---|---|---|
| `faults-at-peak.toml`, unchanged | 60, 0.05, 7104 | `83670b0` | 0 | 53,726 | 1.6 s | 2.4 s |
| `audit/lying-and-lagging.toml` | 60, 0.02, 7101 | `cf3bd6f` | **1** (`trading`) | 2,485 | 26.9 s | never |
| The same | | `c251bac` | 0 | 4,124 | 4.8 s | 6.5 s |
| The same | | `83670b0` | 0 | 4,091 | 3.0 s | never: over 1% did not fill |
| `audit/phantom-loans.toml` | 60, 0.02, 7106 | `c251bac` | 0 | 3,065 | 10.4 s | never: over 1% did not fill |
| `audit/halts.toml` | 60, 0.02, 7102 | `cf3bd6f` | 0 | 4,584 | the halts | |
| The same | | `c251bac` | 0 | 4,654 | the halts | |
| `audit/disks-and-liars.toml` | 13, 0.02, 7001 | `0ce8ec6` | 0 | 5,684 | | 2.4 s |
| The same | 13, 0.05, 7103 | `25b4562` | 0 | 14,223 | | 2.1 s |
| The same, `--set state_sync_after=64` | | `c251bac` | 0 | 14,185 | 2.4 s | 2.9 s |
| `price-jump.toml`, unchanged | 13, 0.05, 7105 | `c251bac` | 0 | 47,209 | | 1.0 s |
| The same | 13, 0.05, 7107 | `809f5fc` | 0 | 42,377 | | 0.8 s |

One more price jump was stopped in its first seconds, because it was of an outdated build.

Repeat one with `bin/halyard-lab run FILE --validators N --scale S --seed K --out DIR`. The reviewer's files are in
[workloads/audit](../../../workloads/audit), and hold their seeds.

## Must show

| Line | Verdict | Evidence |
|---|---|---|
| `faults-at-peak.toml` on 60: no violation, and trading in every phase | Shown, at a twentieth of the rate | All seven phases sustained, with 118 to 123 fills/s and no empty block. Fill p99 by phase: 1.1, 1.1, 1.8, 1.8, 2.4, 1.9, 1.3 s. The validators took up to about 26 cores, so no larger scale was tried |
| With gossip cut to 20, they vote, trading goes on and their books catch up | Shown | The same run: over 200 blocks behind, and within 3 after 9 s. All 60 books had one hash at the end |
| 19 lying and 20 others lagging at once | Failed, then shown, with a weakness | [Below](#the-failure) |
| No false block commits | Shown for the file's six lies | In `faults-at-peak.toml`, 110 proposals and none committed. Voters read 35, and refused each for its certificate, so their checks of fills were not what stopped them |
| 20 of 60 down: a halt, no fork, and trading within 15 s | Shown | No block for the 17 s. Clients held a fill 1.2 s and 1.3 s after the restarts began, from the block that had been in flight. The next came at 6.1 s in the first run, and within 4 s more in the second |
| A 30/30 partition: the same | Shown | No block for the 21 s. A fill came 4.5 s and 4.1 s after it healed |
| A wiped validator rejoins under load and never signs twice | Shown, on one machine | Three wipes, two old disks, a damaged disk, a pause and a crash, beside two liars. The last run had four state syncs. Evidence was held only against the liars |
| `price-jump.toml` liquidates the accounts that it should | Shown | 14,206 fills by liquidation in the 30 s; `only_due` and `all_due` kept; every phase sustained |

## The promises

"Kept" means no violation in any run above.

| Promise | Checked from the record by | Verdict |
|---|---|---|
| A fill is saved only with 2/3+ signatures, and a client can prove it | `committed`, `told` | Kept. No false report fooled a client |
| The same fills at the same height and sequence; none reverted; no fork | `same_chain`, `no_fork` | Kept |
| No fill is invented or beyond its size or price | `signed`, `within_order` | Kept |
| None after a committed cancel or the expiry; a cancel beats its block's fills | `no_dead_fill`, `cancels_first` | Kept. An ignored cancel shows only if its envelope left a trace |
| No collateral below zero; money adds up | `solvent`, `margin`, `fees`, `conserved` | Kept, for cross margin |
| Price-time priority | `priority` | Kept between blocks. Two accounts' order within a block is not checked |
| Books do not drift | `same_book` | Kept |
| Orders and cancels stay out of the ledger | `only_fills` | Kept |
| One outcome for each order, learnt only from blocks | `outcomes`, `fair_drops`, `told` | Kept. That a client gets all its outcomes is a figure (`settled`), not a check |
| Liars cannot move the index out of the honest range | `index` | Kept. With 19 reporting double it was off by at most 3.7 bp |
| All that are due are liquidated, and no others | `only_due`, `all_due` | Kept, in the price jump |
| An honest validator never signs twice | `no_double_sign` | Kept. The check was weak, and is now stronger (below) |
| Blocks keep committing | `live` | Kept |
| Trading goes on | `trading` | **Broken once**, and fixed. It counts blocks with a cut, not fills, so the waits for a fill above were measured apart |

## The failure

In the second half of `lying-and-lagging.toml`, 19 liars fork their lanes and lend false cuts while 20 others get no orders. A cut then needs
20 of the other 21. On `cf3bd6f` no fill committed from 40.9 s to 67.7 s, and hardly any for 30 s after every fault had ended.
The logs show the first two causes. The third was found by reading.

1. Laggards took their cuts from liars that they had already caught. Each such turn made an empty block, after which cuts are smaller.
2. A cut that could not hold the whole backlog still took the proposer's branch of each forked lane. The half of the witnesses with the other
   branch fetched it only then, took it for the cut's freshest batch, and refused the cut as not level. So the backlog never cleared.
3. Asking an honest peer for more of a branch that it does not hold brought nothing, and had that peer shunned. Pulls for a cut then went to
   laggards, in place of the validator that had named it.

`c251bac` puts forked lanes last in a cut, shows a fork to other validators, shuns a peer for cuts only when it failed one, and takes no loan
from a proven liar. The witnesses' rule is unchanged: ignoring forked lanes there would have let a liar hide cancels for longer. The four
changes were measured only together, with the same file and seed.

**What remains.** `phantom-loans.toml` tells only lies that leave no evidence. Each laggard loses a turn to a false loan, and batches that liars
gave to one witness still get honest cuts refused. Twice there was no fill for 10.4 s, and fill p50 was 4.1 s. That is within the judge's
15 s, but a longer run of such turns could pass it. With forked lanes, 8 to 13% of fills were stale, and 24 to 34% in the next 20 s: cancels
on a losing branch are lost, and the lab's clients do not repeat them.

## Changes that authors made to tests and to the judge

| Change | As strict? | What was done |
|---|---|---|
| `01ec1d4`: liquidation sizes and haircuts | Stricter. It only adds checks, and its planted haircut bug became subtler | |
| Collection waits for back-fill, and accepts missing transactions | **No.** Any validator could lack them | Only one that was down or cut off may (`dcb0304`). Fills were always required of all |
| Clients move on `book_behind` and `not_kept` (`0150dcf`) | A fair reading of "its connection fails", and documented, but not the letter of the format | Left. It touches no safety check. It does improve cancel latency and stale fills under lag and restarts, so compare those only with runs that had it |
| `TestWriterShedsOrdersBeforeCancels` uses many accounts | Yes. The assertions are the same, and one account's flood has its own test | |
| `TestASenderThatNeverReadsItsReceiptsIsDropped` had no pause after refusals | **No.** It skipped a path that production takes | The pause is on, at 1 ms (`afcd239`) |
| Gossip's forgery test | Stricter | |
| The ideal engine's price jump, widened from 10% to 20% | **No.** It allowed 7,200 to 10,800 fills/s | The format's own formula, 8,070 to 9,220 (`44b5894`). It needs scale 0.05, which gives 8,125; full scale gives 8,079, and 0.01 and 0.02 give 7,747 and 7,475. The stated 9,000 is still missed by 10.2% |
| The report's halt test | Stricter: the same figures from harder input | |

The judge saw a double signature only if both precommits reached a commit, which all but takes a fork. It now also fails a run in which an
honest validator holds evidence against an honest one (`dcb0304`). That covers prevotes, failed rounds and lanes.

## The code, read as an attacker

Read: `witness`, `replica`, `voter`, `recovery`, the engine's fence, fetch, jump and sketch, the batch equation, and the client's verifier and
streams. No way was found for f liars or a client to get a wrong answer committed or told, to panic a validator, or to stop the chain for good.
A round that overlaps the vote is safe because its header names a ledger root that covers the parent's cut and time. A rehearsal is used only for an equal header on
the committed root, and the certificate is still checked.

- **Fixed** (`6733ff3`): a validator on an old disk that heard only from a third at its own old height stopped doubting, and could later have
  signed twice. Not seen in a run.
- One validator can keep asking for checkpoints, and so have all others write out their books every 8 to 32 blocks. The cost is not measured.
  It has since been [rationed](../../decisions/recovery/book-recovery.md#askers-and-donors-that-lie).
- CometBFT does not check that a block's named proposer is the one that signed the proposal. So a liar's block can name anyone, in the API
  and in the count of failed proposers.
- While every honest validator fails a client for two rounds, one liar's `not_kept` makes it give up outcomes as lost. It says so, and
  is told nothing false.

## Not checked

- Power loss, separate machines, and faults at the full rate. The cancel race at 5,000 quotes: in the price jump here none of 250 filled.
- Isolated margin, triggers, replacement, trading keys and subaccounts under faults: no workload sends them.
- That a cut was level; that a validator which is behind says so; the reset of the book; overload; fills after the last that a client was told of.
- Liars whose turns are in a row, which `docs/guarantees.md` expects to stop trading for about 50 s.
- The judge shares `protocol/` with the validator, signatures included. The lab's clients are not package `client`.
- The matcher and ledger were made faster late (`87cadc5`, `eca94e9`). Only the price jump was repeated on that code.
- Each result is one run. The reviewer's own fixes and changes to the judge have had no second reviewer.

## Repeated on the last code

These were run by the authors, not the reviewer, after `87cadc5` and `eca94e9`, on a quiet machine and with the same judge.

| File | Validators, scale, seed | Violations | Fills checked | Longest wait for a block with a cut | Worst phase's fill p99 |
|---|---|---|---|---|---|
| `make faults` | 60, 0.01, 4 | 0 | 2,777 | | 2.0 s |
| `lag-race-restart.toml` | 60, 0.05, 905 | 0 | 18,063 | 0.9 s | 1.6 s |
| `audit/lying-and-lagging.toml` | 60, 0.02, 7101 | 0 | 4,165 | 3.1 s | never: 12 crossing orders, over 1%, did not fill |

In the cancel race, of 5,000 quotes 1,415 filled, 1 filled in part and 3,584 were cancelled, and all 60 validators said the same of each.
The last file was first started without its `--scale`; that run gave up in the preload, before any fault. 10,000 simulator seeds also passed.

## Every lie again, on 5c9ce8b

By a reviewer who wrote none of Halyard. Each file ran once, unchanged, three or four at a time beside other tests on 32 cores; the run of 60 ran alone.
The lab's clients were at most 21 ms late at p99. [The guarantees](../../../docs/internals/attacks.md) now have these runs' figures.

| What | Validators, scale | Result |
|---|---|---|
| 15 files of `workloads/lies` | 13, 0.02 (`requests-forged`: 0.01) | No violation, and no false or unfair block committed. Every lie was attempted but two (below). Trading stopped for at most 9.7 s, in `stall`; 5.1 s with chosen keys |
| `too-many-fork`, `too-many-unfair` | 13, 0.02 | Broken, as they should be: `no_fork` (and so `same_chain`, `told`, `same_book`); `outcomes` |
| `ex-liars`, with its `--set` | 13, 0.05 | No violation in 59,439 fills. 861 forked batches. Each 8 s halt stopped trading for at most 9.4 s |
| `lag-race-restart` | 60, 0.05 | No violation in 18,260 fills. Worst fill p99 1.8 s. Of 5,000 quotes 1,062 filled, 1 in part, and 3,937 were cancelled, and all 60 agree |
| `eip712`, `price-jump`, `outcomes-without-a-book` | 7; 0.02, 0.02, 0.03 | No violation in 4,157, 19,537 and 5,405 fills |
| `make sim SEEDS=1000`; `make sim-plants` | | All passed; all 15 bugs caught |
| `make planted` | 4 | All 27 bugs caught, and the 5 runs without one passed |
| `make fuzz` | | 46 targets passed. Five spent their 10 s on their corpus, and were then given 60 s, and passed |

- **`always-on.toml` never told `drop_orders` or `false_report`, and still exited 0.** Its `junk_gossip` gets the liars caught. Their clients then left (148 moves)
  and never came back, so there was nobody to lie to, and `fork_lane` and `twin` cost nobody a cancel. Each of the four was then told alone, for 12 s, from a
  scratch file: all were attempted, and no promise broke. `own-clients.toml` now deals the four to different liars (one run on 13: all told, no violation), and the lab marks a lie with no attempt. It does not fail the run, since a small network has too few liars for some files.
- **One `unlevel_cut` that committed reported hiding a cancel 3,263 ms old**, far past the tolerance; the other eight said 1,221 to 1,330 ms. It seems to be a copy,
  which a client sent when it changed validators after 2 s: no cancel of that phase took over 3,046 ms to be answered. The record had been deleted, so that is
  an inference. The liar's count does not leave out copies.
- A lie that gets no block is now tried once or twice in a run, where the table had 7 to 12. Voters read and refused each kind at least once, but for
  `equivocate`, which they cannot tell from a true block. That is thin evidence for any one of them.

**A second reading** of 1d98103, of the tests in 78e28c0, b2e1807, a860a0f, 1f6ca44 and 31813c8, and of the three planted bugs moved since 0166a32: none is weaker
than what it replaced. No assertion is removed or loosened, and the planted bugs are the same on new lines. Eleven faults put into the code, at least one for each
added or tightened test, were all caught. One of them, folding IDs that can still arrive, passes the matcher's tests from before 1d98103. The quicker
`TestAskingAfterAnyPauseGainsNothing` has one asker without debts in place of 19, and catches the same three faults as the slower. The lock in 31813c8 was only read.

## The check of bf98cf0 and fadff42

A reviewer who wrote none of Halyard, and none of its checkers, listed the promises from the requirements, the README and `docs/`.
It then made 14 runs of [the audit](../../../audit/README.md) and three of the lab alone, two to five at a time on a shared machine of 32 cores, whose load often stood near 50.
The lab's clients were at most 9 ms late at p99 in the 14. It changed no schedule, limit, checker or validator code.
`git show af213d3:audit/results.md` has each run's seed and each row's count. Four of the runs were on fadff42, and the rest on bf98cf0.

**No answer was wrong, and nothing confirmed was lost. `trading` broke once, and is not fixed.** Two more runs failed by the checker's mistake.

### The rehearsals on 80ba154

An earlier reviewer wrote three schedules and ran each once. Those seeds were run again after the fix, with the same flags.

| Schedule, seed | On 80ba154 | On bf98cf0 |
|---|---|---|
| `observers`, 90101 | **`cancels_pass` and `refusals` broke.** All 43 rows were exercised | Nothing broke |
| `frozen-upstreams`, 90103 | **The same two broke.** 4.9% of fills were stale | Nothing broke. 1.0% were stale |
| `relapses`, 90102 | `lies_told` failed, since `bad_chunk` was never told. It was then added to the schedule's first lie. No guest had a fill for 14.2 s, and 0.60% were stale | Nothing broke. 13.2 s, and 0.96% |

When no upstream answered, an observer said `overloaded`, which means that nothing was sent. With every upstream frozen for 4 s, a move of margin and a mass cancel
got only that answer, and both committed. In the two runs, 14 cancels of open orders were answered `overloaded`, and a trader's only copy of one request was answered `replayed`.
Since bf98cf0, an envelope that may have arrived is called received. In six runs with observers, no guest's request took effect if every copy had been refused.

**`cancels_pass` now passes partly because the refusal has another name.** A cancel that reached no upstream is refused with `catching_up`, which that row allows.
The answer is true, but the cancel is still refused. See [the missed targets](#missed-targets).

### The promises, and what covers each

| Promise | From | Checked by | Verdict |
|---|---|---|---|
| A fill is saved only with over 2/3 of the signatures. All report the same fills, and none is reverted | Requirements | `committed`, `same_fills`, `no_fork`, `recovers` | Kept |
| No fill exceeds the signed size or price, or follows a committed cancel or the expiry | Requirements | `within_order`, `cancels`, `expiry`, `signed` | Kept |
| No fill makes collateral negative | Requirements | `solvent`; for liquidations, the lab | Kept |
| Every validator settles a cancel race alike, and books do not drift | Requirements | `same_outcomes`, `same_book` | Kept, with races of about 100 quotes and not 5,000 |
| A validator that has not seen an order still validates its block | Requirements | `laggards` | Kept, with at most three lagging |
| Orders and cancels stay out of the ledger, and outcomes come only from blocks | Requirements | `only_fills`, `outcomes`, `once` | Kept. Nine blocks lost their outcomes when every validator was killed, as documented |
| No false block commits, and price-time priority holds | Requirements | `lies_fail`, `priority`, `fair_drops`, and the lab | Kept |
| With at most f faulty, blocks commit. With more crashed, the chain halts and does not fork | Requirements | `live`, `halts`, `no_fork` | Kept. The longest wait was 5.8 s |
| With at most f faulty, trading goes on | Requirements | `trading` | **Broken once**, just after more than f had crashed |
| A node with an old, empty or damaged disk catches up before it answers, and never signs twice | recovery | `current`, `recovers`, `no_slander` | Kept |
| The book is reset only when over two thirds have lost it | README | `book_kept` | Kept |
| A refused request has no effect, and an observer is never silently stale | api, observers | `refusals`, `current` | Kept, since bf98cf0 |
| A validator "always takes a cancel" of an open order, even in a halt | trading | `cancels_pass` | **The document said too much.** A node that is not current refuses with `catching_up`, as 171 times here. It now says so |
| Stops, exits, TWAPs, keys, isolated margin, fees and cancel-only blocks follow the rules | trading | The rows of those names, and `triggers` | Kept |
| A withdrawal is paid in full, with one receipt. Money is conserved | trading, custody | `receipts`, `balances`; the lab's `conserved` | Kept |
| Only accounts that are due are liquidated, and liars cannot move the index | guarantees | The lab alone | Kept, but no price was falsified |
| History, depth and Hyperliquid's answers agree with the chain | api, hyperliquid-server | `history`, `open_orders`, `hyperliquid`, `order_status` | Kept |

The audit's schedules never tell one lie that the requirements name, `overdraw`. So `false-fills`, `false-blocks` and `false-order` from [workloads/lies](../../../workloads/lies) were run on bf98cf0,
with 13 validators, a scale of 0.02, and the seeds 100057, 117044 and 103537. None of the liars' 158 attempts committed, and there was no violation in 6,323 fills.
Voters refused those that they read for their certificates, so these runs did not reach the voters' own checks of fills.

**Nothing here covers** these promises:

- Anything at 60 validators, at the peak or in an overload, and so the second in which 3 million orders must be rechecked.
- That nothing is lost with the power, or that an observer believes no lying upstream's blocks. No upstream sent an observer a false block.
- That Hyperliquid's WebSocket never skips a fill, and that the shipped clients resend a cancel until it is proved.
- Subaccounts, client ids, funding, the hourly limit on withdrawals and remote signers.
- The bound of 1.25 s on hiding a cancel, and the lies that only cost time.
- The rare halt that fadff42 mends. No run on bf98cf0 met it, so these runs show only that the fix did no harm.

### Too few books in touch

In `relapses`, with seed 229586 on fadff42, no guest had a fill from 154.1 s to 182.2 s. For 15.2 s of that time, at most f of the ten validators were faulty.

| Time | What happened |
|---|---|
| 154 s | Four validators crash, and lose their books. The chain halts |
| 162 s | Three others are cut off |
| 167 s | The four restart. Seven are now in touch, which is a quorum, but only three of them have a book |
| 173 to 180 s | Heights 543 to 546 commit, and are empty. It takes four books to witness a cut or to vouch for a checkpoint, and seven validators without one to reset the book |
| 178 s | The partition ends |
| 180.5 to 182.2 s | Six cancel-only blocks commit, and then one that trades |

**The stall lasts as long as the partition does.** The other two seeds resumed no sooner, at about 182.5 s. They passed, with 13.2 and 13.7 s, only because
a block with fills was under way at the crash. It committed after the restart, and the wait was counted from there. So fadff42 is not the cause.

[The guarantees](../../../docs/guarantees.md#the-promises) assume f+1 honest validators with current books, and they describe this stall.
The requirements make no such exception. A cure would let one book be copied without f+1 vouchers, for example by putting a checkpoint's root in a header. That was not tried.

### Two false alarms

`fair_drops` broke once in `observers` (seed 103113) and once in `one-machine` (seed 207914). In the first, the first ordinary block after a halt dropped an ask for `self_trade`.
Its owner had a buy stop that was due, with a limit at that very price. The stop met the ask, found nothing else, and stayed armed with no outcome, as it must while the book is reopening.
The checker looked for the taker only among the block's outcomes. The validators were right.

Another author closed the gap in both checkers, in 5110ae1, and this reviewer read that change. It excuses a drop only if the same account has an armed trigger that is due and crosses the order,
and only while the book is reopening. Its tests have a case that must still fail for each of the last three conditions, in the audit, and for two of them in the lab.
It is a little wider than the rule, since it also accepts a fill-or-kill trigger, which touches no order when it fails.
The reviewer had drafted a fix that leaves those out, and both records pass under that too. All 14 records were then judged again by 5110ae1, and only `trading` stayed broken.

### Missed targets

The lab's default clients do not send a cancel again once it has been refused or received. The shipped clients do, and were not run.

| Target | Missed in | Cause |
|---|---|---|
| At most 0.1% stale fills | `observers`, 103113: 9.8% | The four validators that crashed were all the upstreams of two observers. Those could pass on no cancel, and then were not current |
| | The same run: 0.87%, with at most f faulty | Two liars dropped orders, and were the two near upstreams of one observer. It shunned both within 2 s |
| | `frozen-upstreams`: 1.0, 2.9 and 3.6% | Every one of those cancels was refused with `catching_up`, by an observer whose upstreams had all been frozen |
| | `relapses`: 0.96, 0.98 and 0.74% | From 164 to 167 s, no side had a third of the validators up. So none was current, and none took a cancel |
| | `drawn-4`: 1.3%; `drawn-7`: 0.6% | The cancels were sent in halts that combined a crash with a partition. Most were received and never had an outcome. Why was not traced |
| No useful cancel is refused | All six runs with observers: 13 to 99 in `frozen-upstreams`, and 454 to 893 in `observers` | `catching_up`, from observers that could reach no upstream |
| The last phase is normal | `all-crash`: fill p99 was 2.6 s | Ordinary blocks resumed only about a second into that phase |

With at most f faulty, fill p99 was 1.6 to 2.6 s. In one run it was 14.8 s, because orders sent at the end of that phase waited through the halt that followed.
