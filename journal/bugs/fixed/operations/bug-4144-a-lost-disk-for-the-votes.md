# Bug 4144: losing the disk for the votes stopped every start

**Status: fixed.** Found by the test of the operator's tools, on real validators.

**How it showed.** `data/engine/wal` was a link into the home, and the home was replaced. `check` passed, and every start failed. A plain tar of such a node was refused for that link.

**Cause.** The link outlived its target.

**The fix.** A start makes the folder again if the link leads into the home. Any other link to nothing may be a disk that is not mounted, so the start and `check` refuse it and say so. A restore passes over that link in a tar.

**Test.** `TestAValidatorStartsAfterLosingTheDiskThatHadItsLog`, which was seen to fail without the fix.
