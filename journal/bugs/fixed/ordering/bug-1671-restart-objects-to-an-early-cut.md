# Bug 1671: a restarted validator objected to a cut from before the cancel

**Status: fixed.** It came with the fix of [bug 1492](bug-1492-restarted-holder-gives-its-word.md). The third test of the fixes to cancels found it.

**How it showed.** With one of four down and cancels flowing, 5 of 15 restarts of another stopped fills for about 7 s, and not 1.5 s.

**The cause.** The block that awaited the restarted validator's vote had a cut that trailed the lanes, and lacked the cancels of its last moments. It had no taker late enough to matter, but the holder's objection had no test of age.

**The fix.** A holder saves, along with cancels, the hashes of recent batches and when each came. It does not object to a cut that it had whole within `LevelTolerance` of the cancel. A cut with any batch that it cannot date is judged as before.

**What failed.** The first guess was that the block had been prepared early, so the holder was to keep its word for one that it had witnessed. Then 4 of 15 restarts still lost a round: in the one that was traced, the cut was made after the kill, and trailed the lanes.
The batches' own stamps would have needed nothing saved, but a liar could backdate a taker.

**Cost.** The file of cancels, which no release has yet, gains a time in each entry. It also gains about 70 bytes for each batch without cancels, written only when cancels are, so there is no further sync. That was not measured among 60.
The test of the last fixes showed that a file from an earlier unreleased build does not parse: the node warns, and its saved cancels are lost. We left that, since no release wrote such a file.

**Tests.** In 45 restarts of real validators no prevote was withheld, and fills stopped for 1.8 s at most. The real cases of bugs 1470 and 1490 to 1492 passed again, with none of 168 received cancels passed.
`TestARestartedHolderObjectsOnlyToACutThatCanHoldALaterTaker` fails without the fix, and holds its bounds.
