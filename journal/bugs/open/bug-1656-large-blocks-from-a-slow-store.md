# Bug 1656: a new disk fills slowly, or never, from peers with large blocks or very slow stores

**Status: open.** Found by the fourth test of the operator's tools.

**How it shows.** At 1,500 ms a request, which a store is allowed, a wiped validator got no stored block at all. By the code, blocks of over about half a MiB still come at two or three a second at 60 ms.

**Cause.** A block takes up to four reads, one after the other, and its asker waits 4 s. One page is in flight, and a peer works for at most half of the time, its waits included.

**Tried.** The read-ahead of [bug 1654](../fixed/storage/bug-1654-a-round-trip-for-each-value.md) begins only with the third block, and holds a MiB. To read a block's values at once, keep a late page for its asker, and ask several peers together were not tried.

**Test.** `TestABlockFromASlowStoreIsSentBeforeItsAskerGivesUp` in internal/catchup/backfill.
