# The first check of protocol 4

This is the project's own check, by a model that wrote none of the code. It took under an hour, on three cores, in the hour in which [floors](../../../docs/internals/ordering.md) were switched on.

**It found two faults, and both are fixed:** [bug 1970](../../bugs/fixed/ordering/bug-1970-received-cancel-found-too-soon.md) by reading, and [bug 1971](../../bugs/fixed/operations/bug-1971-backup-replaces-any-file.md) by hand.
No run forked the chain, lost a fill, or had a taker pass a received cancel. The runs are few and light, so they say little of rare faults, and nothing of speed.

## The promises

The numbers are those of [the list](../../../audit/promises.md).

| Promise | Verdict |
|---|---|
| P51: no taker that comes over 1 s after a receipt passes the cancel | **Broken** by bug 1970, which needs a fast clock. It held in every run, where all clocks were right. No cancel was excused as late or lost |
| P52, P53: cancel-only blocks follow a halt, and end | Held. The longest stretch was 9.8 s |
| P39, P40: blocks and trading go on | Held, but for one wait in run 5 while the machine stood still |
| P1 to P12: one chain, and no fill beyond its order, after its cancel or without collateral | Held |
| P43, P44, P92, P97: lost disks, power cuts of all, and no needless reset | Held |
| P231: handovers after changes of seats | Held |
| N25: a running validator's backup, restored on any, gives the others its blocks and resting orders | Held, on 4 and 7, and with a cold store. Every validator had lost all but its keys, and no reset followed |
| N23, N24: a failed backup or restore loses nothing | **Broken** in spirit by bug 1971. Backups that were cut short, empty, of another network or of the other kind were refused with the cause |
| P150, P151: the cold store | Held in run 5, with a store that gave wrong bytes |
| P285: a book comes only from a recorded snapshot | Books were fetched after every wipe, and matched. No false snapshot was known to be offered |
| P26: a request up to 330 s old is taken once | **Only read.** No run had a wallet that counts its nonces |
| N80, and receipts out of order | The lab gives tags, and matched each receipt to its request. Their order and speed were not checked |
| A cold store's ID: `halyard adopt-store`, a bare mount point, S3 | **Not checked,** beyond reading |
| N26: `halyard restore --archive`; a backup that lacks the newest blocks; the decree for protocol 4; remote signers; unequal powers on real processes | **Not checked** |

## The runs

Each seed was new. Runs 1 to 3 are of 70c98f18 less a few late changes to the voter's side, 4 and 5 of dd37a4d4, 6 of 7b918b0e with the fix of 1971, and the rest of bf822a1e.
The whole of CI shared the machine during runs 2 to 6. The schedules `restores` and `ruin` [are new](../../../audit/storm/faults.md#disks-and-machines). A run ends when its time is up, so it may not reach each of its schedules.

| | The storm's flags | Seed | Fills | Cases of P51 | Result |
|---|---|---|---|---|---|
| 1 | `flicker,power,races,boundaries` | 19701 | 5,967 | 8,779 | Passed |
| 2 | `lies,rolling,snapshot,hang,ports,splits` | 19702 | 5,352 | 7,152 | Passed |
| 3 | `restores,ruin` | 19703 | 2,990 | 3,819 | **Failed** by the new schedule's own flaw: it looked for the backup's report on standard output. No other rule broke |
| 4 | `restores,ruin,store,bookless,damage --local-blocks 40 --sync-after 16` | 19704 | | | **Did not start.** The least `local_blocks` is 64, as each node said |
| 5 | The same with `--local-blocks 64` | 19704 | 3,931 | 5,009 | **Failed** P39 and P40: see below |
| 6 | `restores,seats,power,races,frenzy --observers 1 --sync-after 32` | 19706 | 8,553 | 12,270 | Passed |
| 7 | `lies,boundaries,power,restores,beyond,races --validators 7` | 19707 | 6,779 | 9,486 | **Failed** by the schedule's own flaw: it ran `restore` on a liar, whose binary lacks it. No other rule broke |
| 8 | `ruin,resize,rolling,flicker,long --validators 7` | 19708 | 1,845 | 2,130 | Passed |
| 9 | `lies,restores,ruin,snapshot --observers 1 --delay 30`, with both flaws mended | 19710 | 3,133 | 3,840 | Passed. Its last reading of every node's past took 45 s, where 16 is usual. That was not traced |

| Other runs | Seeds | Result |
|---|---|---|
| The lab: `audit/restarts-in-a-crash.toml --scale 0.3`, on 4 | 19709 | No violation in 20,899 fills, of which 19,224 were by liquidation, and no stale fill. It **missed** the target of a normal last phase: 90.1% were accepted, mostly for want of margin after the falls, and 19 takers found no liquidity. No earlier release was compared |
| The adversary, at 94981c0f with the fix of 1970 | 197001 to 197040 | 39 passed. **197038 failed:** see below |
| The adversary, at 738123a4 | 197201 to 197210 | Passed |
| The same with `-extra=seats` | 197101 to 197110 | Stopped after 100 s, to free the machine, with no verdict |
| The same with `-extra=siege` | 197301 to 197306 | **197301 never ended:** see below. The rest were stopped with no verdict |

### The failures

- **Run 5** had no block for 19 s after a `ruin`, at a load of over 100. The storm's own beat stood still for 4.7 s at once and often again in that span, and one `halyard go-ahead` took 5.6 s. Run 2 measured a stall of the same length.
  The chain went on about a second after the third go-ahead. The run's other `ruin` took 4 s to its first go-ahead, as in run 3. So this was the machine. It was not run again.
- **Seed 197038** had no cut for 15 s after power cuts, since three books could not replay their blocks. The adversary's power cuts were wiping the synced log of batches, which f0e2e6bf mended.
  With only that patch added, the seed has the same first power cut, each book replays at once, and it passes. Its later faults then differ.
- **Seed 197301** spins in the adversary's `turnsFrom`, before any validator starts. That waits for f proposers, but f is a power. Give `-extra=siege` a `-validators`, as CI does. It is not mended.

## What reading did not break

| Tried | Why it holds |
|---|---|
| A fill in a cancel-only block | The ledger refuses every trade there, and liquidations, triggers and slices wait. The deleveraging that opens a block takes no quote |
| A false `cancel_only` in a header, to be exempt | Every voter's ledger works the mode out again |
| The waiver | A receipt's honest floors leave one less than the waiver's power, and that is at most a quorum |
| Naming a cut early, or many cuts | A cut names its batches and its parent by hash, so its takers already exist. Its date bounds its slices |
| A void batch, or one of a later charter | Neither is claimed, and a claimed one cannot become void |
| A forked lane, or a change of run | Floors go by number, and end with their branch. No cut leaves a run below a floor, and a new run waits 1.1 s |
| A restart, or a restored backup | Floors are read back before the first vote. One that is ahead of the ledger binds only heights that are decided |
| A floor that only one validator has after a power cut | It vetoes until blocks are cancel-only, and those earn the credit to read it |
| A change of seats | A receipt counts both sets once the decree is known. One from just before could be passed only if liars made every block of the notice |
| An edit that keeps its old order | It is no cancel, and gets no such receipt |
| Replay of a late request, across a restart, a reset or the decree | Holds are marks, and so are in every checkpoint. A reset voids every earlier ID, and none from protocol 3 has the longer window |
| The same, by a wallet that is approved again, in another slot or by another account | A binding outlasts the usual window, and the next one takes only nonces from within that window |

One small thing is left. A backup that is written into `data/` is taken into the next backup.

## New seeds of the adversary, on 4bc97414

| Run | Seeds | Failed |
|---|---|---|
| `-validators 4 -first 410000` | 200 | 410192, 410193 |
| `-validators 7 -first 710000` | 100 | None |
| `-validators 10 -first 1010000` | 50 | None |
| `-first 900000` | 200 | 900025, 900029, 900120 |
| `-extra=siege -validators 7 -first 910000` | 60 | None |

Four of the five were the adversary's own fault: its form of a batch lacked the vote for a snapshot. It now has that, and those seeds pass.

**Seed 410192 is the product's, and is not fixed.** It had ten validators, with three liars. Three honest ones restarted together and came back with no book, and one was not back within 10 s.
Two of them withheld their prevotes from a cut that left out their saved floors, and the height took 4.9 s and three rounds. The checkpoints that they had asked for were written only then. Nothing was lost, and no answer was wrong.

`make upgrade` passed its first five trials on bbba4c50, and was cut off by a time limit in the sixth. That one, `rolling-third`, passed by itself on 4bc97414.
