# Bug 1491: a restart of a cancel's origin releases its holders

**Status: fixed.** It broke P51. The second test of the fixes to cancels found it, on four real validators.

**How it showed.** Two validators lost their outgoing links for orders, as in [bug 1164](bug-1164-a-third-assures-a-cancel.md), and the origin was restarted. All 12 takers, sent 1.5 to 4.3 s after the receipt, filled the quotes, in 2 runs of 2. With no restart none did.
When the origin came back with an empty disk, the cancels were lost for good in 3 rounds of 8.

**The cause.** `Store.Omissions` excuses a batch once its lane has a later incarnation, and `isHeldWidely` counted only adverts of the same one. And `unsettled.settle` forgot a batch that a cut had passed over, so no holder carried its cancels.

## The fix

One rule covers this and bugs [1490](bug-1490-saved-cancels-with-no-halt-gap.md) and [1492](bug-1492-restarted-holder-gives-its-word.md). Where a restart has ended the insistence on a batch, a holder carries its cancels in its own lane.
It neither witnesses nor gives its word for an ordinary block until some lane's copy is read. Every f+2 voters include a holder, which has the cancel on disk since [bug 1470](bug-1470-cancel-only-on-its-origins-disk.md).

A holder takes over a restarted origin's cancels only when a cut leaves them out or a block skips them, so the usual restart costs nothing.

The same mistake was in the count of holders. One holder's restart took it out of the others' count, and so released them all. A peer now counts for the furthest that it has advertised, and the origin always does.

**What the first version got wrong.** It failed seed 14 of the adversary: a restarted validator, whose vote was needed, objected for 10 s. That had two causes.

- The cancels were a liar's, in an incarnation that no block had reached. None of those can have been called received, so a holder now only carries them.
- Its copy lay behind its own earlier incarnation, which the refused block had to read first. Only the halt would have ended that, and with a `halt_gap_us` of 0 nothing. Its peers now take such a copy over after a second.

**Set aside, unbuilt.**

- To insist on the old batch itself. Honest cuts read little or nothing of a forked lane, and a liar can fork its own at will, so holders would refuse every cut.
- To take over only what was held widely. A holder can miss those adverts, and would then lose the cancel for good.

## Cost

No format or verdict on a block changes. A takeover may cost a round, and up to two quotas of each holder's lane. A liar can cause that three times, and then all liars together once in 15 s.
If a restarted validator's vote is needed, a cut that lacks its saved cancels loses its round. That takes about 4 s, and so is likely to make a halt.
A witness walks each cut twice more, which was not measured.

## What is left

- The bounds on objections and takeovers break P51, and are [bug 1673](bug-1673-holders-give-up.md).
- A holder that has lost its disk is no holder. With the origin's disk wiped and the only other holder's orders cut off, which is two faults of four, the other three traded: takers passed 36 of 36 cancels. They cannot tell that from one validator being down.

## Tests

Four real validators ran three rounds of 12 received cancels in each case. The orders of the origin and of one holder did not reach the other two, and the origin was killed.

| The origin came back | Before | After |
|---|---|---|
| With its disk | 23 of 36 filled | None |
| With an empty disk | 12 of 36 filled | None |
| With an empty disk and sound links, and no taker came | 36 of 36 lost | None |

`TestAHolderObjectsThoughTheOriginHasRestarted` was the expected failure. `TestAHolderCarriesACancelThatABlockHasPassedOver` shows the loss, and `TestAHolderObjectsThoughAnotherHolderHasRestarted` the count.
`TestALiarThatKeepsRestartingHasFewOfItsCancelsCarried` and `TestARestartedHolderObjectsNoLongerThanItMust` hold the bounds.
