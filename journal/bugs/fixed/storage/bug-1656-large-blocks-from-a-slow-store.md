# Bug 1656: a new disk fills slowly, or never, from peers with large blocks or very slow stores

**Status: fixed.** Found by the fourth test of the operator's tools.

**How it shows.** At 1,500 ms a request, which a store is allowed, a wiped validator got no stored block at all. By the code, blocks of over about half a MiB still come at two or three a second at 60 ms.

**Cause.** A block takes up to four reads, one after the other, and its asker waits 4 s. One page is in flight, and a peer works for at most half of the time, its waits included.

**Tried.** The read-ahead of [bug 1654](bug-1654-a-round-trip-for-each-value.md) begins only with the third block, and holds a MiB.

**The fix.** A block's record, notes and transactions are read side by side, so it takes one round trip, which a store must answer within the asker's 4 s unless it is large.
A page that came too late, or that takes several pieces, is kept for a minute (`backfill/kept.go`). Its asker comes back with the same request, so no new kind of answer was needed.

**Not built.** One page is still in flight at a time, and a peer works for at most half of the time. By arithmetic, blocks of half a MiB now come at about eight a second from a store at 60 ms, where the chain makes four.

**Tests.** `TestABlockFromASlowStoreIsSentBeforeItsAskerGivesUp` and `TestALatePageIsKeptForItsAsker`.
