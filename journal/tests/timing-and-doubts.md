# Tests that changed with the timing of cuts and the lab's cancels in doubt

[They have been reviewed](review-of-recovery-and-speed.md). [The decision](../decisions/consensus/timing-and-words.md) says why.

| Test | What changed | Why it is as strict |
|---|---|---|
| `TestTheNextCutIsTimedToBeMatchedAsItsParentCommits` | Rewritten, since a cut is now timed from its parent's proposal and no longer from the commit before | It still requires exact times, no wait with nothing to go by, and that one stalled vote is ignored. It adds a stalled match, regions, and a parent that has yet to be proposed |
| `TestAnOldCancelInDoubtIsSentAgainWhenItsValidatorGoes` (lab) | Its cancels name their orders, since doubts are now kept by order | The same one is dropped and the same one sent again. It now also requires the right line |
| `TestAValidatorThatTrailsHasWordsAndTheBodyBeforeTheProposal` | `NoteProposed` takes the proposer | Nothing else changed |
