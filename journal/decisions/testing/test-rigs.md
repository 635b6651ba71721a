# Fewer test rigs, and a stricter storm

Status: current.

## The problem

A new rule of trading had to be written into five checkers of runs: the lab's, the storm's, the Go audit's, the simulator's and the adversary's.
CI never ran the Go audit against a network, yet it was the only outside checker that met liars. And the strictest runs in `audit/results.md` were of a
copy of the storm that had never been committed, so nobody could repeat them. None of them rolled a volume back, which [forked the chain](../../bugs/fixed/recovery/bug-270-rolled-back-volumes.md).

There are now three: the lab's, the storm's, and one that the two simulators share.

## Faults of disks

| Way | For | Against | |
|---|---|---|---|
| Cut files back to their last sync, as the adversary does | Needs no privilege | Needs a hook in the binary, and never undoes a rename | Not built |
| A FUSE file system | Any fault, for each call | A file system to write and to trust, and it must imitate inodes and times of birth | Not built |
| The device mapper's `flakey` and `delay` | Faults below the file system | Its devices are the whole machine's, and outlive a run that is killed | Not built |
| ext4 in an image, on a loop device, in a private mount namespace | The kernel's own shutdown, freeze and ENOSPC. A copy of the image is a true snapshot | Needs root. The device never tears or reorders a write | **Chosen** |

The call that shuts ext4 down takes a path, and would shut down the machine's own disk if a mount had failed. So the storm opens the folder first, checks that the descriptor's device
is backed by its own image, and passes that descriptor on.

To show that a power cut loses something, the storm makes one unsynced write itself and requires it to be gone. In the first run, two cuts took 140,560 bytes from a validator's files.

Reboots and rollbacks need no root: a hard link keeps the record's inode. `rollback` found the fork in its first bout in each of three runs. One was on a build from before the fix, and two were with the fix undone, with and without volumes.

## Liars

The storm could have joined a lab network as guests, as the Go audit did. It would then have lost its own faults, its relays and its knowledge of every order. Instead it starts f of its own
validators as `halyard-lab liar`, and the lab's guests are deleted.

At first it swapped those validators' keys for the lab's (1bf0d52e). That stopped working once `upgrade.json` was signed by the founding keys, so the plot now carries the keys.

## What only the Go audit checked

Its last commit is the parent of 94192a7c, which removed 6,200 lines. Of its 43 rows, these had no like in the storm.

| Row | Checked now by |
|---|---|
| `only_fills` | The storm (new, and for EIP-712 requests too), and the lab |
| `evidence` | The storm (new) |
| `no_slander`, among liars | The storm, which now asks every second |
| `lies_fail` | The storm (new): no block that a liar calls false may commit |
| `lies_told` | The lab's `lie_never_told`. The audit also required that an honest validator read each kind of false block. The lab and the storm only count those |
| `laggards` | The storm (new), with the orders port cut |
| `no_fork` and `same_book`, for a header's parent and a status's roots | The storm (new) |
| `committed`, for sessions | The storm (new) |
| `reasons` | The storm (new) |
| `balances`, for what may be transferred | The storm (new). It takes the initial margin from the answer |
| `receipts`, for pauses | The lab: none is paid in a pause. The storm (new): none is refused for a pause that no node reports. Neither checks that `withdrawable` is 0 in one |
| `isolated`, `fair_drops`, the margin rule of `solvent`, an early expiry, and the share of time in `cancel_only` | The lab |

## The simulators

They now share their traders, their checker of blocks, and the code that runs seeds. The adversary's crowd sent only limit orders and cancels, and its judge never held a fill against its order.
It now has brackets, replacements, payments and all the simulator's rules. For that the checker must see every batch, so the adversary's build has a hook where batches are sealed and parsed.

Each keeps its own judge of what faults excuse. I did not merge those: one knows wipes and a stand-in for consensus, and the other locks and lost records. The simulator also keeps its copy of the voting rule.
Its limit for P40 went from 30 s to 15 s.

On 526de0ff, sound validators passed 1,000 seeds of the simulator, 300 more with `-eip712`, and 160 of the adversary. The simulator caught all 20 planted bugs. The slowest to show was `reset-keeps-the-book`, at seed 502.
The adversary was run only on the scenarios that concern each patch:

| Fix undone | A seed that failed |
|---|---|
| `1-two-encodings`, `4-cached-validation`, `8-postdated-cut`, `9-spent-credit` | 90, 112, 62, 121 |
| `dripped-block`, `forgotten-lock`, `lost-disks`, `no-backfill`, `too-few-books` | 124, 186, 37, 47, 145 |
| `6-proven-height`, `7-unwitnessed-block` | **None,** in 117 and 65 seeds of `lies`. The old traders were not run beside them, so whether the new ones make these rarer is not known |
| `2-clogged-lane`, `3-relayed-height`, `5-evidence-flood` | Not run |

## What the first runs found

- The storm found [bug 315](../../bugs/fixed/recovery/bug-315-blank-book-waits.md), and the simulator [bug 316](../../bugs/fixed/consensus/bug-316-proposer-spins.md).
- **`survivor` can miss P39, and that is not fixed.** With seed 378760, four of five validators took 9 to 10 s to fetch 290 blocks from the fifth, over links of 20 ms each way on shared cores.
  No block came for 13.4 s, and for 12.7 s in a second run that traced it. The storm allows no time for catching up, and the limit was left as it is. It was [traced and fixed later](../consensus/wasted-turns.md).

The other alarms and gaps were the storm's own:

- A validator that had exited on a full disk was not counted as down, so it seemed to have lost a cancel. One on a failing disk was not allowed to answer that it had failed.
- What may be transferred was worked out with owed funding as a loss, and without regard to stale prices, and a new reason for a cancel was not known.
- Nine of 13 damaged files were the saved book's small ones. The folder is now drawn first.
- Two mistakes made runs pass too easily, and only the figures showed them. Liars repeated their first bout's lies, because they cache a spell by its place in the plot.
  And no honest validator read a false block, because the liar's own nil vote came first and was taken for giving up.
