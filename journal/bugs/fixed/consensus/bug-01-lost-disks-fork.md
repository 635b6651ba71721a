# Bug 01: validators on old or empty disks forked the chain

**Status: fixed.**

## How it showed

It was found by our reviews of recovery, of the promises from outside and of the project's own records.

Two validators of four came back from backups, a third had been down, and the one with the newest blocks was a second late. The three decided
the old heights again. A confirmed fill vanished, and two withdrawal receipts got one number. Nobody lied.

## Cause

The sign guard took any quorum's answers for how far the chain had come, though those who answered had forgotten too. It could do no
better, since nothing told an old disk from an intact one, or an empty disk from a new network.

## Fix

- **The record of signatures moved out of `data/`, beside the keys** (`internal/consensus/signrecord`). So the usual accident, a wiped or restored `data/`, forgets no
  signature. A validator whose record is ahead of its blocks signs and answers nothing until it has them.
- **The record is made with the keys.** That is the one moment at which nothing can have been signed, so founding needs no go-ahead, and leaves none
  lying about for a backup to bring back.
- **Each version names its own file,** by inode number and time of birth, so any copy is known for one. A missing, damaged or copied record puts the validator
  in doubt, and so does a vote of its own that the record lacks. The doubt is saved.
- **A validator in doubt is no witness.** It signs once a quorum of *other*, intact validators has answered, or every peer has. Otherwise it waits for `halyard go-ahead`,
  which names a height and a root. Being current rests on the same witnesses. Over a third of intact peers would do against crashes, but f of those could be liars.

A snapshot of the volume or machine that holds the record cannot be told from a power cut, and nor can a return to a home that the key had left.
[recovery.md](../../../../docs/internals/recovery.md#never-signing-twice-and-timelines) has the argument, and the guide has the operator remove the record after such a restore.

## Cost

- Availability. A validator that has lost its record waits while the chain is halted and any peer is away. Before, it went on. That is more than f faults.
- If the newest block is lost everywhere while some record remembers it, the chain halts until operators give that block up. Before, it was reverted silently.
  Wiping `data/` on every validator, or on a network of one, no longer begins a new chain.
- Homes that are copied after `halyard init` begin only when all have started, or on a go-ahead.
- The home folder must be writable, and on a disk that syncs fast. A signature costs the same two syncs as before. The time was not measured.
- The record has a new format and place, and an answer to the status poll has one more field.

## Tests

`TestValidatorsThatLostTheirDisksDoNotRevertAFill` failed in three variants, and passes. `TestOnlyALostRecordNeedsAGoAhead` runs real processes with one of four gone for good:
a restart of all and a wiped `data/` resume unaided, and a copied home waits for the right go-ahead. `TestEveryKindOfRestoreLeavesDoubt`, `TestWhoseWordALostRecordTakes` and
`TestOnlyIntactDisksMakeAValidatorCurrent` hold the rules. The outside cases `old-disks` and `empty-disks` keep their promises, and `workloads/disasters` neither fork nor sign twice.

The adversary's disasters now lose any number of disks while the survivors are out of reach. With `UNDO=lost-disks ARGS=-disasters` it found a validator signing at a long-decided height within 16 seeds.

## Attempts to break the fix

The rules for doubt, the go-ahead and the service's sandbox were read, and the one fork that was found is in [bug 4](bug-04-wiped-validator-signs-twice.md).
`TestBlocksThatNobodyHasAreGivenUpOnlyByOperators` follows the guide's steps for giving up blocks on four engines, without ledgers or books, and they work.
A snapshot whose record looks true is now a case of `TestLostDiskInMidHeightSignsNothingTwice`, and passes.

A second attempt found four gaps, each with a test that failed before its fix:

- A snapshot was exposed only by votes that a peer held in memory or in the open height's log. A peer now also hands back the asker's signature in its newest
  commit, which outlasts a restart (`TestACommitShowsThatASnapshotIsOld`). That costs one read of a commit for each question from a validator in doubt.
  A rollback of which no peer in reach has any sign still cannot be told from a power cut.
- Without times of birth, a copy that got its original's inode number was believed. The file's handle now stands in (`TestACopyIsKnownWithoutTimesOfBirth`, which hides the times of a real file system).
- A process that was killed between the record's rename and the folder's sync left a version that the next one used, and that a power cut could still take back.
  The folder is now synced at the start (`TestOpenSyncsTheFolderThatAKilledProcessMayNotHave`).
- A home that could not be written failed only at the first signature. It now stops the start (`TestAFolderThatCannotBeWrittenIsFoundAtTheStart`).
The guide's steps for a restore, a go-ahead and giving up blocks were followed on four real processes with books, and work.

The guide was then followed on four real processes from `enrol` on, with deposits but no prices. A go-ahead was needed, refused and taken exactly where it says.
But it let a validator that had been away start again on its old disk. After blocks had been given up, that stopped all three others, which were shown a second chain. The guide now has such a validator move its `data/` away first.
