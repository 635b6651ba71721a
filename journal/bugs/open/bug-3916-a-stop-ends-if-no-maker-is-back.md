# Bug 3916: a stop ends unfilled if no maker is back within 5 s

**Status: open.** A review of the project's own record found it.

**How it shows.** A stop falls due while the book has no bids, as after a halt. After 5 s it is dropped with `no_liquidity`, and its position has no guard when the makers return. P55 states that bound.

**The cause.** A due stop is held for 5 s, and is then an ordinary order.

**What was tried.** The hold itself is the fix of [bug 146](../fixed/matching/bug-146-stop-after-a-short-halt.md), which also covers a halt that falls across two gaps. Keeping a stop armed for as long as it finds no bid was not tried. It changes outcomes, so it needs a new protocol.

**The test.** `TestAStopOutlastsMakersWhoAreAwayForOverFiveSeconds` is the expected failure.
