# Failing runs that nobody had explained

The project's record had six groups of runs that failed with no known cause. This is what became of each. The numbers are those of the list of known faults.

The runs here had four cores of a busy machine, often beside other work. "Before" is 4c3007b0, and "now" is d50411d3 or a few commits later. Each ran once unless that is said, with the seed of the run that first failed.
We joined each stale fill and each unreceived cancel in the clients' log to its receipts, its order's outcomes and the faults.

## K64: stale fills

**There were three kinds, and one was a wrong answer.** It is fixed, and the checker no longer excuses it.

| Kind | Cause | Before | Now |
|---|---|---|---|
| The cancel was called received in the last 0.6 s before all were killed | It was only in memory, and the saved book brought its quote back: bugs [854](../../bugs/fixed/ordering/bug-854-received-cancel-dies-with-its-validator.md) and [1308](../../bugs/fixed/ordering/bug-1308-restart-of-all-loses-a-cancel.md) | 28 fills in `all-crash`, and 8 in `desks` | None |
| No honest node had called the cancel received | All were down, and the lab's clients resend only their last 2 s. Or it waited in the sockets of [starved hosts](../../bugs/open/bug-127-starved-hosts.md), or went to a liar | 243 in `all-crash`, and 983 in `overload` | 392 and 46 |
| The receipt came after the taker, or under 1.25 s before it | The same sockets. This breaks no promise | 48 in `overload` | None |

The old checker passed the old `all-crash`, since it excused a validator that crashed. The present one fails that record 15 times, and passes the new one. It also passes both records of `overload`
without its old excuse for a lane that sheds. So the 3 and 4 fills of [bug 147](../../bugs/fixed/ordering/bug-147-cancel-shelved-in-a-halt.md) were probably of the third kind.

**Not reproduced.** `drawn-4` met its target before and now. An earlier check says that no validator which stayed up had received those cancels, which fits the first two kinds.
The 2.14% after a restart at the peak was [bug 125](../../bugs/fixed/ordering/bug-125-restart-drops-waiting-cancels.md). The record of [the one fill after a halt](../../decisions/storage/saved-book.md#the-same-with-bug-125-fixed) is gone, and the peak was not run.
The checker could miss such a fill if its quote came to rest late. It now judges those too, and found none.

## K65: useful cancels that were refused

**In the lab's three runs, none was refused.** Every last answer was `unknown_outcome`, which the report counts as a refusal.

| Workload | Before | Now |
|---|---|---|
| `all-crash` | 1,266 | 0 |
| `observers` | 527 | 2 on starved cores, and then 0 |
| `desks` | 974 | 2 in each of two runs |

These are the three workloads in which every saved book is lost. Nearly all those cancels were sent between that loss and the end of the reset, or named an order that the reset had dropped. A reset gives no outcomes,
so the report took the orders for open. None of those orders filled. The few that are left, and five in `drawn-4` and seven in `overload`, came during faults or an overload, and were answered truly: the node could not [assure them](../../decisions/ordering/assured-cancels.md). The target still counts them.

Most of the fall is not a fix to cancels. Validators now [rebuild the book from their own anchors](../../bugs/fixed/recovery/bug-808-a-torn-copy-drops-the-book.md), so these runs have no reset.

**`rate_limited` on starved hosts was not reproduced.** `overload` on two cores had none, before or now, though cancels waited over 30 s. The gate gives a cancel that code in two cases: its account sends over twice its rate,
or it is older than the nonce window. Cancels in those runs took up to 33 s at the median, so we take it for what is left of [bug 135](../../bugs/fixed/ordering/bug-135-late-cancels.md), which is open.

## K61: one height of 5.9 s after the faults

**A stalled disk would do it, but is still not proved.** We delayed every sync of four validators by 1 s, for 6 s, with no other fault. One height took 6.2 s and lost a round, and the pace then returned.
The failing run had saves of 1.1 s on several validators at once. The same workload on 13 validators now passed, with 3.0 blocks a second after the lies against 2.5 before. Its seed was 601394, since the failing one was not recorded.

## K62: 1.8 blocks a second against 2.5

**We found no cost that outlasts a lie.** On the adversary's clock, which other work cannot touch, 78 seeds of lies gave this for 4 s before the first lie and 4 s from 10 s after the last. Sixteen blocks is the limit.

| The liars then | Seeds | Blocks before | Blocks after |
|---|---|---|---|
| Behave | 31 | 14 to 17 | 16 or 17 |
| Leave | 47 | 15 to 17 | 16 or 17, but 14 in two seeds |

On real cores beside other tests, a network that was told no lie went from a block every 213 ms to one every 786 ms within seconds. So the linter is enough to explain that run. Sixty validators were not run here.

## K63: 21 rounds in a row after a halt

**This had been traced and fixed,** though the page that reported it did not say so. A proposer took 1,355 ms to choose a careful cut from 85 s of batches, and the others waited 350. [It now takes 47 ms](../../decisions/consensus/wasted-turns.md#the-21-rounds-after-a-halt).
We also tried the first guess, a slow match. Nineteen simulated validators were halted for 12 s, and every match then took about 1.5 s. The next five heights committed in their first rounds. The halt was not staged on 60 machines.

## K66: older ones

| Run | What we found |
|---|---|
| Two tests of gossip on one busy core | **Both assume that their process never stops for seconds.** They passed 30 runs each with pauses of up to 0.3 s. With pauses of up to 4 s, one failed in two of eight runs, and the other in at least three. A placement that has waited 3 s is dropped on purpose, and the first test waits for it. A connection that is silent for 2 s is replaced, and the second test waits for a batch that a witness passes on only once. With both limits raised in a trial build, each passed 12 of 12. Neither loss breaks a promise: orders are best-effort, and the witness still serves the batch |
| `lying-and-lagging`, seed 304379 | **Not reproduced.** Without two lies that the liars found no chance to tell, 3.9 blocks a second could trade afterwards, against 4.0 before. The failing run passed over eight proposers, by a rule that [the rota](../../decisions/consensus/the-rota.md) has replaced, and shared its disk with eleven storms |
| Round trips of 1 s | **Not reproduced.** Four validators started on such links, and kept every promise for 40 s, with at most 1.7 s between blocks. The first run's flags were not recorded |
| The guide's test, with no message | **Not reproduced** in seven runs, six of them at once and three of those with pauses |
| `TestTheCheckerReportsAForkByTooManyLiars` | Not traced further. Its comment gives a cause: liars whose first lie falls in a skipped turn are caught before they can fork. It passed here |
| Memory late in the hour | **Not tried.** It takes an hour at the peak. The cut log grew in the same minutes |
| `survivor`, seed 378760 | [Traced and fixed earlier](../../decisions/consensus/wasted-turns.md): starved validators applied every block, and did not jump. It was not run again |

## Runs that failed during this work

- **`desks` broke `trading` twice.** After all lost their saved books, the next cut took 26.7 s on a quarter of a core each, and 15.3 s on half a core each, where the lab allows 15. 4c3007b0 reset the book in 9 s.
  The validators now match about 90 blocks again from their anchors, and keep every order. In the second run the next fill came after 21 s, within P40's 30.
- **`observers` broke `trading`** while six tests of the engine and a second network shared its four cores. With the cores nearly to itself, it waited at most 0.8 s for a fill.
- **`lying-and-lagging` ended with `lie_never_told`,** for `bad_chunk` and `withhold_precommit`. The lab drew the lies out, so the pace was not judged. Its 13 stale fills were of cancels that only liars had answered.
- **`overload` on one core gave no verdict.** The lab itself fell minutes behind.

## The first cases, on the last code

The 74 cases that showed the bugs of 4c3007b0 were each run once more, with their controls, on the product of c7c14bc3. 66 passed unchanged. The other eight passed as adapted copies, and only so.

- Five expect a chain to go on with no operator, and [gain go-aheads](../../decisions/consensus/who-sits.md#the-scripts-that-first-showed-these-bugs). Unchanged, four cannot be set up, and `seats/02` fails because its chain waits. It replaced no block.
- `clients/03`, `money/01` and `money/03` list a market whose lot `decree draft` [now refuses](../../bugs/fixed/api/bug-1464-steps-that-stock-clients-cannot-learn.md). The copies keep the tick, and take the lot that goes with it: 0.0001 in the first, and 0.001 in the others, whose sizes in lots are a thousand times as large.

On that product the fault test on 60 validators ran three times, and passed each: with its own seed, 4, and the new seeds 203489 and 670302.
