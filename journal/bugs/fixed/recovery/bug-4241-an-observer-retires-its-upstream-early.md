# Bug 4241: an observer stopped sending orders to a validator once its retirement was announced

**Status: fixed.** The second test of consensus and observers found it on real processes. No release had it.

**How it showed.** A decree that retires a seat committed at block 8, and began at 264. An observer that followed only that validator sent it nothing from block 8 on. Ten cancels were answered `unknown_outcome`, and the quote filled.

**Cause.** The fix of bug 3016 keeps orders from a retired key. It asked the newest charter, which may not have begun.

**Fix.** It asks who sits after the observer's newest block. The newest charter still says which keys are known.

**Test.** `TestARetiredSeatsKeyIsSentNoOrder` now has such a decree pending, and failed before the fix. The tester's case passes, with its control.
