# Bug 2720: a backup replaced the only good one

**Status: fixed.** [A test as an operator](../../../runs/reviews/an-operators-day.md) found it on real processes. No release had it.

**How it showed.** The runbook's command, as a nightly job would repeat it, exited with 0 in each of these cases:

| The file held | It was replaced by |
|---|---|
| The only copy of 474 blocks, after every validator had lost `data/` | The backup of a validator that had started on an empty disk, as the runbook says to. That had no block |
| The same | The backup of a validator that had been put back to block 434 |
| A validator's keys | Those of the observer beside it, since the manual gives both the same variables |
| A remote signer's `validator.key` | The keys of its validator, which lack that one |

**Cause.** The command replaced any backup "of its kind". That was the mechanism's third bug, after [153](bug-153-backup-destroys-the-last.md) and [1971](bug-1971-backup-replaces-any-file.md).

| Option | |
|---|---|
| Compare the manifests: genesis, node, timeline, height, oldest block, book, files | Seven rules, and none sees a damaged block or a plain tar's contents |
| **Replace nothing but an empty file** | Chosen. The code that told kinds apart is gone |

**Cost.** A job must put the date in the name, and delete old files itself.

**Test.** `TestABackupReplacesNoFile`, which failed before the fix. It takes the place of `TestABackupReplacesOnlyAnotherOfItsKind`, and refuses all that that did.
