# Bug 1673: a holder gives up on a received cancel after a restart

**Status: fixed.** The fix is in protocol 4. It breaks P51. It is what the fix of [bug 1491](bug-1491-origins-restart-releases-holders.md) left, and was first listed as a bound on that promise. It was found by reading, and has not been run on real validators.

**How it shows.** A taker passes a received cancel after a restart in three cases.

- A holder objects for 20 s. If its lane still has not got through, trading goes on.
- An origin's fourth takeover in a row waits for a pause of 5 s a seat. If the origin does not carry those cancels itself, nobody does.
- With a `halt_gap_us` of 0, no block after a restart is cancel-only. If no one block can take all the saved cancels, blocks are empty for the 20 s, and then trade.

**Cause.** The bounds keep P40. Without the first, one dead link could stop trading while f are down. Without the second a liar could, since a holder cannot tell its restarts from an honest validator's.

**The fix.** [Floors](../../../decisions/ordering/claims-and-floors.md) are on disk and never lapse, and nobody carries another's cancels. So all three bounds are gone.

**Test.** `TestAReceivedCancelWinsHoweverOftenItsOriginRestarts` in internal/node has four whole validators, one of them a liar. It shows the second case: founded with protocol 3, the quote was filled at the third restart in one run, and at the sixth in another.
The first and third cases were not reproduced on whole validators. The rule on which they turn is not used in protocol 4.
