# Bug 3017: data that was set aside stayed on a mounted store for ever

**Status: fixed.** Found by the test of restores, on real validators.

**How it showed.** Removing `data/earlier-*` freed nothing on the archive's own disk, and `status` warned of damage from the restore on.

**Cause.** On such a store the copy is only a link to `aside-*`. Nothing removed that folder, and the warning counted it.

**The fix.** A node deletes such a folder once no link in `data/` leads to it, but only while it is current and has the whole past. An operator who moved the copy elsewhere has moved only its links, and must not lose blocks by that. The warning counts only damage, and the runbook names the folders for a disk that is too full to start.

**What it cost.** The node lists its six stores' folders once a second.

**Test.** `TestRemovingACopyFreesItsRoomOnALinkedStore`, which was seen to fail without the fix.
