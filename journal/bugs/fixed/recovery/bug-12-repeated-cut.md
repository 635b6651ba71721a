# Bug 12: a cut that was asked for again and again pushed committed ones off the disk

**Status: fixed.**

## How it showed

It was found by our review of catching up.

A lying proposer asked a witness for one large cut eight times, and then committed it. After a restart the witness lacked an earlier block, of which it was the only honest holder.

## Cause

Each request was saved in a file of its own, and all eight counted as the winner. They filled the room for decided cuts, so the oldest was freed.

## Fix

A request saves only the batches that are not yet on disk for that cut and height. A file from before a restart counts only once it has been read whole, since it may be torn.
Besides, no cut since the validator's [checkpoint](../../../decisions/storage/saved-book.md) is freed for lack of room.

A liar that asks for eight different cuts of the largest size can still fill the room for open heights. That loses nothing, and clears with the next block.

## Cost

The list of each file's batches is kept in memory, at about 150 bytes a batch. The files' format changed.

## Tests

`TestACutThatIsAskedForRepeatedlyDoesNotPushOutACommittedOne`, `TestATornCutIsSavedAgain` and `TestTheCutsSinceTheCheckpointAreKeptWhateverTheirSize`.

## Attempts to break the fix

The cut log was read for a cut that is freed or written over while a checkpoint, an anchor or a peer needs it, and for files that pile up. Neither was found, and no new test was run.
