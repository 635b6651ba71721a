# A check of the new ordering, admission and storage

This is the project's own check, by a model that wrote none of the code. It took half an hour on three shared cores of a very busy machine, with four validators and a light load. It says nothing of speed, of liars or of rare faults.

**It found one bug, which is fixed:** [2230](../../bugs/fixed/ordering/bug-2230-a-restart-forgets-a-halt.md). No run forked the chain, lost a resting order, left a lane out for good, or had a taker pass a received cancel.

## Upgrades

All six trials of `make upgrade` passed on 328f5c1c, with homes that the real db3998e8, 4c3007b0 and a55afadd had made. No block near protocol 4's first was without a fill.
The changelog says that a validator can go back to a55afadd before the decree. The probe did that with all four and an observer, one at a time, and lost no order.

## The probe `ordering`

It is new: `node audit/storm/probe.mjs ordering SEED`. `FAULTS` chooses the faults. Runs 1 to 3 are of 328f5c1c, and the others of builds up to 7ddda24f.

| Seed | Founded by | Faults | Fills | Verdict |
|---|---|---|---|---|
| 1 | This release | Pauses of 1 to 10 s, restarts in a halt, all killed in a pause, a clock set back, an old disk, a lost disk, a restore | 2,494 | **Bug 2230** |
| 2 | a55afadd | Upgrade, back, upgrade. Protocol 4 and a change of seats, with all killed in each notice, and all books but one lost near its end | 1,186 | Held |
| 3 | a55afadd | The same decrees, with every book lost near the end of each notice. A clock set back | 910 | Held |
| 4 | This release | `restart-after-a-halt`, before the fix and after | 217, 188 | **Bug 2230,** and then held |
| 6 | a55afadd | Five times the only book left had just been fetched, from either release. Protocol 4, slow links with kills, old disks | 2,173 | Held |
| 7 | This release | Cuts, pauses, clocks set back, a change of seats | 2,411 | **One late taker:** see below |
| 8 | This release | `FROM_DISK=1`: away twice for 45 s, while peers kept 1 MiB of batches in memory. It replayed both times | 2,252 | Held |
| 9 | a55afadd | All of them | 4,819 | Held |
| 10 | This release | All killed, one book left, a fetched book left, no book | 489 | Held |

- **The late taker** was 15.8 s old, and within its deadline. It was signed in a halt, and filled while one validator's clock was 20 s back. That one must have taken it for new, though the run did not record where it was offered. The probe now excuses an order that was offered to such a node, but never from its deadline.
- **A control.** A build that gives receipts without floors broke P51 91 times in `cuts`. At first it did not, which showed that the probe's cuts cut nothing. So the cuts of run 1 do not count. The probe's other rules were not seen to fail, except by bug 2230.
- **Resting orders** were checked only at the end, so runs 3 and 9 vouch only for those placed after their last reset. The probe now checks before a reset too.
- **The TypeScript client** traded from run 7 on. Every ticket ended, and no cancel left an order. Through pauses of 7 and 10 s, its cancels took 4.9 s at the median and 18.9 s at worst, and those of a55afadd's client 5.5 and 19.9 s.
  In another run, where the probe's own process was starved, the worst were 35.6 and 24.6 s. That difference was not traced. The Go client's pace was not tried.

## The storm

| Schedules, and seed | Verdict |
|---|---|
| `flicker,power`, 2231, with an observer, on real file systems | Passed |
| `races,splits,ports,damage,ruin,boundaries`, 2232, with an observer | Passed |
| `ruin,boundaries,restores,crashloop,snapshot`, 2233, with a delay of 20 ms | **Failed P40:** no fill for 18.4 s after `ruin`, where the storm allows 15 |

Of those 18.4 s, 10 passed before the last go-ahead, 2.7 before all had books, and the rest in cancel-only blocks, which last a quarter of the halt. P40 itself allows 30 s there. The machine's load was over 100.
`ruin` alone then passed three bouts on 7ddda24f, with the same seed and a machine that was less busy. That does not undo the failure. There is no control, since a55afadd has no such schedule.

The storm holds each `l2Book` against its replay. Nothing checked that one comes in every block that changes it.

## The syncs and the compressed log

Reading aef23452 and 0ada7e77 against a power cut at each step found no fault. Each change was then undone by itself:

| Undone | A test fails |
|---|---|
| A start drops a torn witnessed block | Yes |
| What a killed process had witnessed is saved again | Yes |
| The sync of the volume, that of the reference, and the wait for both | Yes, each |
| Witnessed books share a write | Yes |
| Other books do not wait | **No.** `TestABookThatWasNotWitnessedWaitsForNoOther` now does |
| The bound on an unpacked batch; the reading of an earlier release's cuts; the index's comparison of whole hashes | Yes, each |
| `SaveBlock` waits for the commit's copy | **No.** The copy is written again before the app gets the block if it is not yet there, so only a rare overlap of two writes would show |

Two suspicions came to nothing. Floors in an earlier start's run of the same number cannot give a receipt in this one, since the lane's writer hears of each block before the tally does.
A notice's last block, which may not be empty, did not stop a chain that lost its books about three blocks before.
