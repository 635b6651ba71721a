# Bug 1971: `halyard backup` replaced any file that it was given

**Status: fixed.** [The first check of protocol 4](../../../runs/reviews/first-check-of-protocol-4.md) found it by hand. No release had it.

**How it showed.** `halyard backup --keys FILE` reads like "back up this file of keys". Given `validator.key`, or an operator's key, which the backup leaves out, it wrote the tar over that and exited 0.
Given `last-signature.json` it stopped the running validator. A backup of data would likewise replace the only backup of the keys.

**Fix.** It replaces only an empty file, or a tar whose first member shows it to be of the same kind. The plain tars of the earlier guides count.

**Cost.** A backup whose first block is damaged must be removed by hand.

**Test.** `TestABackupReplacesOnlyAnotherOfItsKind`, which failed before the fix.
