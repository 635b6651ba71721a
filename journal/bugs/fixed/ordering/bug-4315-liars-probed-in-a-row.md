# Bug 4315: a few liars that were probed in a row made answers count as slow

**Status: fixed.** Found by the work on speed, as a test that failed once in forty runs.

**How it showed.** In `TestLiarsCannotSpoilAWaryCutWithWhatHasWaitedForABlock` the proposer's careful cut read a batch that three witnesses lacked.

**Cause.** Since [bug 3029](bug-3029-a-full-link-stays-full.md), seven open probes show a slow link. Peers are drawn at random, and three liars of ten that never answer were now and then drawn so often in a row. A validator whose answers are slow takes no careful cut.

**The fix.** Those probes must have gone to seven different peers, or to more power than liars can have.

**Cost.** A small network may need a probe or two more to see a full link, at 200 ms each. The script of bug 3029 was not run again. Where seven or more validators can lie, they can still have such luck, and it costs a round.

**Tests.** `TestAFewLiarsThatAreProbedInARowShowNoFullLink` was seen to fail without the fix, and the cases of the other test that had failed then passed 358 times of 358. The probes of `TestProbesThatAreStillOpenShowAFullLinkUnlessTheirPeersWereSilent` now go to four peers, and not all to one.
