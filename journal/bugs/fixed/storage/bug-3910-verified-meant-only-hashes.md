# Bug 3910: `backup` said "verified" after checking only hashes

**Status: fixed.** It was among the known issues of 76b2f28f.

**How it showed.** A backup that could not be restored was called verified.

**Cause.** The command compared the files with the hashes that it had just taken of them.

**The fix.** It makes the checks of [bug 3002](bug-3002-the-check-passes-a-damaged-backup.md). It says "verified" only if they ran, and found the blocks and the book whole. A damaged backup is still written, since it may be the best there is.

**What it cost.** That of bug 3002.

**Test.** `TestWhatTheCheckPassesRestoresWithAnyOneFileDamagedOrMissing`, which was seen to fail without the fix.
