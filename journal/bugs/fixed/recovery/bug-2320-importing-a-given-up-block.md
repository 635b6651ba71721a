# Bug 2320: an import of a given-up block was taken in a second round

**Status: fixed.** Found by the first test of the backfill with timelines.

An operator imported a block that the node knew to be given up. The node refused it, and went down to the true block below.
To trace that one it trusted every imported hash above it. In the next round the given-up blocks were tied by that hash, and were stored.

**Cause.** The timelines, and protocol 3's pauses, were asked only about a block that nothing tied.

**Fix.** They are asked first, about every block.

**Test.** `TestABlockThatATimelineGaveUpIsNeitherOfferedNorImported`.
