# Bug 2666: one lying node could crash a Go client that knew of a change of seats

**Status: fixed.** Found by reading. No release had it.

**Cause.** A header that names no validators passes CometBFT's checks, and has no hash. The client judges a header against its newest handover before it checks the commit, and `timeline.PlaceOf` panicked on the missing hash.
A validator did the same with a peer's header, where CometBFT caught the panic and dropped the peer.

**The fix.** `PlaceOf` takes any header. The commit is then refused.

**Test.** `TestAHeaderWithNoHashIsJudgedWithoutAPanic`, which was seen to fail without the fix.
