# A second review of lanes and the budget

This is our own review, and not a third party's. Its reader had not seen the work, and took the part of 19 liars among 60 validators with any number of funded
accounts. It covers what changed after 961dcce in `lane`, `gossip`, `witness`, `recovery` and `budget`. It took under an hour, and was mostly reading.

It found no way to get a forged request executed or to make honest books differ. It found several ways to take or shrink the budget. Each fixed finding
has a test that failed first. The figures come from those tests, which drive one package each. **No attack was run on a whole network.**

## Fixed

| | The attack | Before | The fix |
|---|---|---|---|
| 1 | One liar places orders and cancels them. Each cancel earns 16 units of priority for about 3, so its rate multiplies | It got 229,962 of 280,000. An honest lane that wanted 3,000 got 848, too little even for its cancels | No claim counts for over a quarter of the budget, and half of the room for cancels is shared max-min fairly |
| 2 | Liars take turns to claim the spare budget. Credit was never taken away | 19 saved 89 s of the whole budget. Cuts take the oldest first, so that would go ahead of later cancels | Credit above a lane's limit fades, in blocks that show that no backlog waits |
| 3 | A liar fills its lane with 43,000 empty batches, each in its own incarnation, and leaves. A block reads one of them, and every commit went through them all | 8.2 ms for each such lane, so about 155 ms a block for 19, for hours | A peer's chain holds 2,048 batches, and the rest expire. It now takes 0.2 ms (`BenchmarkCommitBesideALaneOfEmptyBatches`) |
| 4 | A liar sends batches that never commit, and so cost no credit. Every validator counted them in its capacity | Cheap ones raised it, and dear ones lowered it: by half, if they doubled the CPU used | Work beyond a sender's share is verified apart. Neither it nor its time counts |
| 5 | No lie: a validator restarts twice before a block reads its lane, while cuts are full | Its lane was never read | At every eighth height one forked lane keeps its place |

**For 1,** max-min fairness alone is the only rule that holds liars to an equal share. But honest lanes are very unequal, and it would give the busiest a
sixtieth when all cancel at once. Counting cancels net of placements fails too, since one liar can place and another cancel. The blend costs the busiest honest
lane some room when cancels alone exceed the budget. That cost was not measured.

**For 2,** credit cannot simply be cut to the limit. After a halt no report is recent and all rates are equal, while the busiest lane still has its backlog.

**For 4,** it would be better not to verify such batches at all. But an answer to a pull comes newest first, so only its first batch is known to be wanted when
it arrives. And liars can make an honest relay's batches useless, so the relay cannot be punished for them.

**For 5,** keeping room for forked lanes once all others have their quota does not help, because a small budget never gets that far. Reading them
always by age would let one liar spoil every first cut in a backlog.

## Not fixed

[The guarantees](../../../docs/guarantees.md) state each of these that remains.

- **The 1.25 s bounds a taker's arrival, and not the liars' choice.** A cut of old batches alone is level however late it comes. Judging by the clock would
  refuse honest cuts in a backlog. Excusing only full cuts would not stop liars, whose least credit together can fill one.
- **Cancels that end nothing can be urgent.** A hundred accounts with one order each, cancelling other markets at the rate that the gate allows,
  had 362 of 400 honest placements refused in one lane of 4,000 work a second. This was [fixed afterwards](../../decisions/ordering/work-budget.md#after-the-review).
- **Four or more liars with funded accounts can still crowd out placements,** by the first attack.
- **All CPU counts against capacity.** By the arithmetic, any load that keeps the cores over 82% busy walks the budget down to its floor. That has since been [bounded](../../decisions/ordering/work-budget.md#after-the-review).
- **f liars and one backed-up lane make blocks cancel-only.** A block counts as 1.25 s at most towards the limit, so slow blocks stretch the 20 s.
- **Admission believes batches that never commit.** A liar that is sent a copy of a cancel can have the honest copy held back for a second or so.

## The replay flood that slowed blocks

[An earlier run](../../decisions/ordering/level-check-always-on.md#measured) of `floods.toml` had blocks 1.4 s apart under `replay`. **It did not happen again, and its cause is not known.**
One run of that flood alone, with the fixes above and at a load average of about 30, had a median block of 243 ms against 248 ms before the flood.

The flood does double a validator's CPU, from 0.44 to 0.94 cores. In the profile the gate has an eighth of all time, and HTTP/2 and the scheduler have more. A stream
is excused 65,536 replays before it is slowed, and each of these 20 sends only 24,000, so none ever is. Decoding is not the cause: it costs 0.8 µs for one
action and 43 µs for 128, against 0.5 and 43 at 961dcce. A shortage of cores on the shared machine is the best guess.

## Examined, and found sound

- **Batches taken without verifying.** A cut's hashes cover every signature, `Sound` is under the certificate, a jump or a reset vouches for nothing, and
  a witness refuses a cut with a vouched batch. The verdict on a batch depends only on it and the genesis.
- **A validator's own batches,** which it does not verify. The gate refuses every forged deposit that would make peers find one void.
- **Proofs of forks.** Liars cannot make an open one from an honest lane's old batches. The origin is bounded before it is used, and checks are rationed.
- **"Cancels only."** The flag is the origin's word, but it can only leave out what the trader signed. Replaying such a cancel reaches no later order.
- **Hostile cuts, loans, verdicts and results.** Each length is checked before it is indexed, and each queue has a share for each sender.
- **Overflow in the budget.** Every input is at most 2^30, and every time is clamped.
- **Resuming after a halt.** Liars can neither withhold the quorum's word nor give it alone.
- **The rations** for ledgers and for committed batches, and the bound on parked batches.

Downloads of checkpoints and the trend of a book's lag were only skimmed.
After the fixes, `make adversary SEEDS=24 JOBS=6` passed every seed.
