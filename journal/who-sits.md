# What a validator in doubt may conclude from the validators that it knows

## The problem

A validator with a lost record signed again once "every peer" had answered. Its peers were those that `data/` knew. The tests of seats and of restores showed that
founders who lose their disks, or go back to before a decree, hear each other and begin a second chain (bugs 800 and 801). A sole founder needed nobody at all.
And a later validator could not tell them, since they took its key for a stranger's (860, 861).

## What cannot be done

Take founders whose volumes were imaged at height h. In one world they lost power at h. In the other they went on, handed over, and were restored from the images and rebooted, while the later validators are cut off.
Every byte that the founders can read is the same in both. Only their clocks can differ. So whatever resumes by itself after a power cut of some length also forks after a restore of that age.

## The decision

Three things narrow the question, and a fourth answers it.

1. **The proof of the seats lies beside the keys too.** A handover in it counts as a decided block, so nothing below it is signed, even on a go-ahead.
2. **Later validators tell.** They call each seat that they cannot connect to, and answer its enquiry. The proof checks from the genesis.
3. **Observers show their newest commit** (bug 904).
4. **"Every peer" needs a witness** (`signguard/outside.go`). Without one the validator neither signs nor counts as current.

| Witness | Why |
|---|---|
| Intact peers with a third of the power | Every quorum has one, so if they are honest there was no handover that they do not know |
| Itself, if it has only rebooted, knows of no pending change, and started within half a notice of its newest block | A decree after that block is pending for the whole notice. Honest proposers keep blocks an interval apart, and liars have under a third of the turns. So this key was not running when a handover could first be signed. The chain goes on only if a quorum reasons so, and then none was signed |
| Any intact peer, after 3 s of listening | Not a proof; see below |
| An operator | Operators sign the decrees, and so know. A validator that has taken a go-ahead is intact, so one is enough for all |

The second row trusts that the clock has not been set back into that very half minute. A clock that is before the ledger's time gives no witness.

## Options that were set aside

| Option | Why not |
|---|---|
| Only wait some seconds for news | The later validators may be cut off for longer |
| Always ask for a go-ahead when all are in doubt | Simpler, and it would close the rest of bug 904. But every restart of all containers would need an operator, though it can be shown that no seat changed |
| Record the boot's ID, or a clean stop | A snapshot has those too |
| A second mark on another disk | An image of the whole machine has it |
| Let a copied, unused record begin a chain | That is just what an image of the founding day is |
| Require a third of the power to be intact | The only sound rule. But four restored founders beside a fifth validator with every block would then wait for operators, as would every network with one surviving disk, and that is promised to resume by itself |
| Have the stranger only name an address to ask | A stranger could make a validator dial anywhere |
| Have `join --newcomer` fetch the proof from an API | The API has no call for it. It takes the file from the published folder, and news covers the rest |

## What it costs

- One go-ahead after a reboot of every machine that lasts over half a notice (about 32 s by default), or that meets a pending change of seats.
- One go-ahead when every record is lost: after giving up blocks, after restoring all disks, and at a founding in which every home was copied, as `halyard init` has it.
- 3 s more to resume, when under a third of the power is intact.
- A node with no recent proof now hears strangers. So a quorum of retired keys need no longer hold its old addresses to mislead it. The proof in the backup is the defence.

## What is left

[Bug 1010](bug-1010-witness-missed-the-handover.md): the one intact peer may have missed the handover. [Bug 904](bug-904-rollback-of-all.md): snapshots younger than half a notice, and snapshots with memory.
