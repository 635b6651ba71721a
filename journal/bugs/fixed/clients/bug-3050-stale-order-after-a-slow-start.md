# Bug 3050: the TypeScript client placed an order 20 s after `send`

**Status: fixed.** The test of the native clients found it on real processes.

**How it showed.** A bot had been idle for 30 s, and its link was down for 19 s. `send` took 20 s, and its IOC order then filled.

**Cause.** An idle client asks for the newest block before it signs, and started the order's 5 s only afterwards. Go's first `SendAsync` and `Post` did the same.

**Fix.** In both clients a parcel's time runs from the call. A call of nothing but new orders that has waited that long fails with `unreachable`, and nothing is signed. If the call also cancels, its cancels go, and its orders never leave.
TypeScript's call fails as soon as the time is up, while the search for a block goes on for the next. Go's is bounded by its context, so that a slow link still connects.

**A wrong first try.** Only calls with no cancel raced against a timer. They then took a few more turns of the event loop than the others, so a cancel of all that was called after an order would have been signed before it. It was found by reading. Every call now waits in the same way, and "calls that are not awaited are signed in their order" holds that.

**Cost.** A first order that needs over 5 s to reach any validator now fails, where it was placed late.

**Tests.** `TestAnOrderGrowsStaleWhileItsCallWaitsToConnect`, and TypeScript's "an order grows stale while its call waits for the newest block". Both failed before the fix. The tester's case passes, with its control.
