# Bug 4325: a proposer with two turns in a row got no time for its second match

**Status: fixed.** The adversary's new scenario `abandoned` found it, in seed 10 among 7 validators.

**How it showed.** A liar wasted round 0. The honest proposer of round 1 was given up as overdue while every book was still matching its cut. That happened twice, each cut was larger than the last, and nothing filled for 15 s.

**Cause.** A witness stops its clock only for a proposer's first cut of a round, and counted the cuts of two heights together. That proposer also opened the next height, and had already asked for that on top of the liar's block.
Its request for the open height came before the round had changed, and so was its second. One that had a later round and then opened the next height lost the time for that second block in the same way.

**Fix.** A witness counts and times a proposer's cuts for each of the two heights, and only a match for the open height stops its clock. So a liar gains no time by it.
[Bug 4320](bug-4320-the-next-request-hides-a-cuts-age.md) was the same mistake, and one record now serves for both.

**Test.** `TestAProposersCutForTheNextHeightDoesNotUseUpTheTimeForItsMatchAtThisOne`. Seeds 1 to 16 of `abandoned` then passed.
