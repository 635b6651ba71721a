# Bug 1012: the last copy of the book is refused if it needs a leaver's signature

**Status: fixed.** Protocol 4 closes it by [recording snapshots in the ledger](../../../decisions/recovery/recorded-snapshots.md). The rest of this entry is about the rule of protocol 3, which fixed most of it and still serves that protocol. The project's own review of changed tests found it. It broke P92. The fix of [bug 734](bug-734-a-validators-book-on-retired-keys.md) caused it, and had deleted its test.

**It took** the loss of every book but one, whose anchor had only f+1 signatures, and the retirement of one of those signers. An anchor has so few if it was just fetched, or if 4c3007b0 wrote it.
By reading, a decree that retires most seats did the same to an anchor with every signature. The book was then reset.

**Cause.** Such a copy has the same signers as a false one from f liars and a retired key, and nothing in the chain told the two apart.

| Option | Why not, or why |
|---|---|
| The sitting validators sign the anchor afresh | Only those that have the book can. The case is that they have none |
| Every block holds a digest that cannot be forged | A hash of a multiset, on every order, ID and mark that changes, would slow every match for a case that comes only with a decree. Not built |
| A later block holds the anchor's root | A fetched book's anchor is at any of the checkpoints' heights, and a match cannot know a root that is worked out in the background |
| The decree's block holds a hash of the book | The notice is as long as the time between anchors, so most anchors would be later |
| Only the new seats' first block does | They may have too few books to make one |
| **The blocks of the last 8 heights before the change do, and the first after it** | Chosen. A reader matches every block since the anchor anyway, so it checks the hash by getting the header |

**The fix.** That hash rides in the body's `closed` bits, which released clients pass over. A copy that rests on a retired key is taken if such a block follows its anchor.
If trading stopped before those heights, there is no such block, but the holder has been offering its copy. So an offer names its certificate by hash, and one that was named while its signers sat stays good.
No anchor is written in those 8 heights, since no hash might follow it.

**What neither proof covers.** The copy is refused if no block from 8 heights before the change follows its anchor, and the asker did not hear it offered before the change, or has restarted since.
That takes a last book which was fetched at the last cut before the change, with the others lost at that moment, or a restart of every asker in that stall. The asker then knows nothing that a forger could not show.
Under protocol 2 only the second proof exists: its blocks cannot change.

**No rule of the asker's can close that.** The expected failure and the first case of `TestRetiredKeysGiveAValidatorNoBookThoughNoOtherComes` run the same chain, and offer copies with the same signers.
One has the true book and one a false book, and each gives every header since its anchor. Had the trader sent the other order that it signed, the two would change places, so whatever takes one takes the other. The holder's word cannot decide, since it may be a liar's.

The chain would have to differ. Any cut of the notice may turn out to be the last, and the empty blocks after it say nothing. So every block from the decree on would have to hold the book's hash, which takes 0.92 s at the peak,
or a digest that cannot be forged. That is the second row of the table, a change to every match, and it could not help protocol 2. To keep the names of offers on disk would cover only the askers that restart with their disks. Neither was built.

**Cost.** With 3 million orders the hash takes 0.92 s on three busy cores (`BenchmarkCheckpoint`, two runs), in up to nine blocks for each change of seats. Gaps of that length can delay TWAPs' slices. It was not run on a network at the peak.
A copy on retired keys is now downloaded and matched before it is refused, as in 4c3007b0.

**The tests.** `TestTheLastCopyIsTakenThoughALeaverSignedIt` passes with its body unchanged. Its chain had never enacted the retirement that its seats claimed, and now does.
`TestRetiredKeysGiveAValidatorNoBookThoughNoOtherComes` runs on the same chain, and fails if the match leaves out the hash.
Also `TestASignerMayRetireWhileTheLastCopyIsWritten`, `TestOnlyTheBlocksAroundAChangeOfSeatsHoldTheBooksHash`, `TestTheBooksHashDependsOnlyOnItsBlocks` and `TestNoOtherCheckpointHasTheBooksHash`.
What neither proof covers was an expected failure. `TestTheLastCopyIsTakenThoughItsVoterRetiredDuringTheStall` is that case under protocol 4, and passes.
