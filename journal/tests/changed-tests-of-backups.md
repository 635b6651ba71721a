# Changed tests of backups

[Bug 2720](../bugs/fixed/operations/bug-2720-a-backup-replaces-a-better-one.md) removed the replacing of one backup by another.

| Test | Was | Is |
|---|---|---|
| `TestABackupReplacesOnlyAnotherOfItsKind` | Required that a backup of keys replace another, and no other file | `TestABackupReplacesNoFile`, which requires that no file with contents is replaced |
| The runbook's test, and the storm's `restores` and `ruin` | Wrote each backup over the last | Remove the last first |
| `TestARestoreSaysWhatSurvivesAndKeepsWhatTheDiskHad` | | Also requires that the backup has every block from the first |
