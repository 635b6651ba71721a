# Bug 1491: a restart of a cancel's origin releases its holders

**Status: open.** It breaks P51. The second test of the fixes to cancels found it, on four real validators.

**How it showed.** Two validators lost their outgoing links for orders, as in [bug 1164](bug-1164-a-third-assures-a-cancel.md), and the origin was restarted. All 12 takers, sent 1.5 to 4.3 s after the receipt, filled the quotes, in 2 runs of 2. With no restart none did.
When the origin came back with an empty disk, the cancels were lost for good in 3 rounds of 8.

**The cause,** from reading. `Store.Omissions` excuses a batch once its lane has a later incarnation, and `isHeldWidely` counts only adverts of the same one. And `unsettled.settle` forgets a batch that a cut has passed over, so no holder carries its cancels.

**A fix to try.** It has not been built, for lack of time. A holder could remember that a batch was held widely, and insist on it or carry its cancels across incarnations.

**The test.** `TestAHolderObjectsThoughTheOriginHasRestarted` is the expected failure. It shows the holder's verdict, and neither the fill nor the loss.
