# Bug 3002: `restore --check` passed a backup whose old blocks were gone

**Status: fixed.** Found by the test of restores, on real validators.

**How it showed.** A node had lost one file of blocks. Its backup was called verified, and the check said that every block survived. After a disaster, blocks 1 to 43 were gone for good.

**Cause.** The manifest's hashes are of the bytes as they were read, so they vouch for damage. The check read only the newest block.

**The fix.** `backup` and `restore --check` lay the backup out in a scratch folder, and make a restore's checks there. They then read every key of the four databases, every value in a volume, and the book's snapshot. Each record must match its header, and each header its parent. Damage gives the exit status 1. See [the decision](../../../decisions/recovery/checks-that-run-the-real-thing.md).

**What it cost.** For 26 MiB, a backup took 440 to 474 ms where it had taken 125 to 209, and a check 367 to 425 ms where it had taken 151 to 196.

**Test.** `TestWhatTheCheckPassesRestoresWithAnyOneFileDamagedOrMissing` and `TestTheCheckReadsTheSnapshotAndFallsBackOnIt`. Each was seen to fail without the fix.
