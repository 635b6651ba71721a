# Bug 10: committed outcomes were lost, even one that a client was told

**Status: fixed.**

## How it showed

It was found by our reviews of recovery, of the promises from outside and of the project's own records.

All validators crashed at once. A transfer had moved money, and its outcome was `not_kept` everywhere. After a power cut, so was a `cancelled` that a client had been given.

## Cause

Only a book works outcomes out, and it showed them before they were written. The crash took every book, so nobody could work them out again.

## Fix

[The book outlives the crash](../../../decisions/storage/saved-book.md), and its replay gives the outcomes again. Three orders of events make that hold:

1. A witness syncs a cut's batches before it signs, so a block that commits during the crash can be followed afterwards.
2. A book shows a block's outcomes only once that block's batches are synced on its own disk.
3. A checkpoint frees the batches before it only once their outcomes are synced.

That still lost outcomes if every validator stopped at once and the saved books were lost too, which was [bug 91](bug-91-outcomes-lost-with-every-book.md).

## Cost

That of [bug 9](bug-09-restart-drops-orders.md). A validator that did not witness a block now waits for one sync, beside its match, before it shows the outcomes. That was not timed.

## Tests

`TestACommittedTransferHasAnOutcomeAfterEveryValidatorCrashes`, `TestAnOutcomeThatAClientWasToldSurvivesAPowerCut`, `TestOutcomesAreShownOnlyOnceTheirCutIsOnDisk` and
`TestACheckpointWaitsForItsOutcomesAndTheBookDoesNotRunFarAhead`. The simulator, the lab's checker and the audit refuse a block with no outcomes unless a disk was harmed.
Twenty rounds of killing four real processes during a stream of transfers lost none. Before, the first round did.

## Attempts to break the fix

The paths by which a checkpoint frees batches were read for one that does so before their outcomes are synced. None was found, and no new test was run.
