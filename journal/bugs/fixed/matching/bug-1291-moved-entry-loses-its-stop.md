# Bug 1291: a moved entry loses its stop, and opens an unguarded position

**Status: fixed.** It takes protocol 3.

The test of clients found it. Entry A rested with its TP/SL orders. Its replacement B was lost, and C replaced B. C was placed outside the bracket, and the fix of bug 1163 then had the client cancel A, and so the exits.

**Cause and fix.** Those of [bug 1290](bug-1290-replacement-of-an-unseen-order.md). C is dropped, and A stays with its exits. An entry that was moved in its own block lost its exits too, and is covered by the same rule.

**Test.** `TestAnEntryKeepsItsStopHoweverItsMovesArrive`. The tester's script sold to C, so a copy of it sells at A's price. Both exits are then armed.
