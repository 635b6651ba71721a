# Bug 4237: forgetting removed the link to the engine's log

**Status: fixed.** Found by the second test of restores, in a validator's log.

**How it showed.** An operator may keep `data/engine/wal` on a disk of its own, behind a link. Both `recover --forget` and a validator's own forgetting removed that link, so its votes went back to the bulk disk with no word of that.

**The fix.** A linked folder is emptied, and the link stays.

**Test.** `TestForgettingEmptiesALinkedLogAndKeepsTheLink`, which was seen to fail without the fix.
