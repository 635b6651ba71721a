# Bug 1282: an observer keeps its place at a parent that it has left

**Status: fixed.** Found by the check of the record.

**How it showed.** After a validator's restart two observers followed each other, and one rightly left the other. A third never found a parent, though nobody used that place. That breaks P155.

**The cause.** The observer went on polling the parent that had sunk, and every call renews a stranger's place.

**The fix.** It does not call such a parent while it has another. It polls it again if it loses the other, and a search may find it again once it has risen.
To forget its address was simpler, but would have left an observer with no parent while its seeds are down.

**The cost.** A parent that has risen is taken back at the next search, within 8 s, and only if its place is still free.

**The test.** `TestAnObserverGivesUpItsPlaceAtAParentThatHasSunk`.
