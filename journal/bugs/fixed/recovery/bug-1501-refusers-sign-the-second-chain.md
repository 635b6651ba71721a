# Bug 1501: validators that refused a go-ahead signed the second chain anyway

**Status: fixed.** Found by the third test of the fixes to signing.

Five validators went back. Two had a cold store, which was down, and refused their go-aheads. The other three are no quorum, but the two followed them, and every later block was replaced. Among 60, 39 go-aheads would draw in 21 refusers.

**Cause.** Only a validator's own go-ahead was checked against its store and its copies. A peer that had taken one looked like a peer that had never been in doubt.

**Fix.** Rule 10 of package `signguard`. A validator whose doubt ended just below its open height answers `Vouched` in place of `Intact`. One in doubt that needs such witnesses signs only after
the check of [bug 1500](bug-1500-store-mounted-after-the-start.md). With enough other witnesses it needs no store.

Two other ways were weighed and not built. To watch peers turn from doubted to intact fails if the refuser starts later, or restarts. To search after every doubt would keep a validator from a sound network while its store is down.

**Cost.** A follower signs up to a second and one search later. A peer whose doubt ended by itself one block before, or that is at the first height, also says `Vouched`.
Release 4c3007b0 does not know that value, and does not count such a peer as intact at that one height.

If a quorum takes go-aheads, it needs no refuser, and those then follow its chain.

**Tests.** `TestPeersGoAheadsCountOnlyAfterASearch`. One height was not enough: see [bug 1630](bug-1630-refusers-sign-after-a-kept-lock.md).
