# Bug 1163: a halt of a few seconds leaves a bot with two stops, and both fire

**Status: fixed.** The fix below caused bug 1291 and left bug 1292. It was deleted, with its tests, when [a rule of protocol 3](bug-1290-replacement-of-an-unseen-order.md) took its place.

The test of the fixes to cancels and clients found it. A bot moved its stop every 0.5 s through a halt of 3 s. B replaced A and was refused as held up. C replaced B, and was armed beside A.

**Cause.** The clients never cancelled an order that might be protected. They sent B again, which no validator would take any more. Of several refused in a row, only the last owed its cancel.

**Fix.** When a block places a replacement, both clients walk back through the replacements before it that no block has read, and cancel the old order of each. The newest has taken their place.
If C is dropped, or the bot only cancels B, A still stays, since it may be the only guard. The walk ends at a ticket that has been dropped as too old, which has told the bot that its chain is broken.

**A wrong guess.** The first try waited for C to be armed, and the case still failed: after a halt, one block reads C and its successor, so C ends as `replaced` at once. That counts too.

**Cost.** A cancel for each unread link. Both stops are armed until a block takes those cancels.

**Tests.** `TestAnOldStopIsCancelledOnlyOnceALaterOneInItsChainIsArmed`, and its namesake in `outbox.test.ts`.
