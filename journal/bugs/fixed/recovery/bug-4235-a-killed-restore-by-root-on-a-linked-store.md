# Bug 4235: a killed restore by root locked the node out of a linked store

**Status: fixed.** Found by the second test of restores, on real validators. 76b2f28f has it too.

**How it showed.** Every start ended with `open data/archive/aside-unsettled: permission denied`, and a `chown -R` of the home did not follow the link. Nothing was lost.

**Cause.** A move within a linked store goes through that folder, which root made for itself alone.

**The fix.** The folder is given to the owner of `data/` before anything moves into it. A kill before that leaves it empty, and a start removes an empty one without reading it.

**Test.** `TestAMoveThatRootLeftUnfinishedLocksNobodyOut`. It checks the first half only when root runs it, and the second only when another user does. The first was seen to fail without the fix.
