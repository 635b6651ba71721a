# Bug 3905: confirmed fills can be reverted with no timeline

**Status: open.** It was among the known issues of 76b2f28f, and had two ways in. One is narrowed, and the other has no fix.

**Every validator is restored with its second mark, or with its memory.** The chain goes on from the images, with no operator and no timeline.
Take a network whose power fails at block 100, and one that ran on to block 200 and was then put back to block 100 with all its devices. Every byte that any validator can read is the same in both.
The second mark exists so that the first goes on by itself, and so the second does too. To begin a timeline after every power cut of all would cover it, but only with a certificate, and so with the operators whom the mark is there to spare.
It would not cover an image of the memory at all. An observer or a peer that was not restored still exposes it.

**An older locked block replaces the decided one, and witnesses then appear.** A validator with a go-ahead used to drop its debt of a timeline as soon as it heard 39 intact peers, even after the locked block had committed.
Witnesses now excuse the timeline only at the go-ahead's own block. `TestWitnessesWhoComeAfterALockedBlockHasCommittedExcuseNoTimeline` was seen to fail without that. It costs a needless timeline if a validator fetches a block after its go-ahead, and then finds its witnesses.

By reasoning, what is left of that way needs liars. The locked block takes 41 prevotes, so at least 22 validators are in doubt, and at most 38 are intact. Those 38 and three liars are a quorum that needs no validator who owes a timeline.
To have intact validators demand one on a peer's word would let any liar begin a timeline in each of its turns.

**Test.** `TestValidatorsThatAreRestoredWithTheirSecondMarksBeginATimeline` is expected to fail.
