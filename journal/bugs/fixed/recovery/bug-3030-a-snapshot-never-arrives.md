# Bug 3030: on a slow link, a validator with a new disk never got a book

**Status: fixed.** Found by the test of the limits.

**How it showed.** A snapshot of 91 MB took 95 s of the link. After 420 s and 414 MB the validator had no book.

**Cause.** A try of each new snapshot began beside the others. They shared the link, so none ended before its donors had dropped it.

**The fix.** A donor that is sending one snapshot is asked for no other, and it keeps a snapshot and its batches while a peer uses them. An observer gave each chunk 5 s in all, and now gives it 5 s for each 16 KiB. See [the decision](../../../decisions/recovery/fetch-by-progress.md).

**Cost.** A peer can have a donor keep 2,048 blocks and one period of batches, which by estimate is 6 GB at the peak in place of 4. A leap to a newer snapshot begins up to 10 s after the last chunk, and not 5.

**Tests.** `TestALinkOfAnySpeedCarriesOneSnapshotOnly` and `TestASnapshotIsKeptAndOfferedWhileAPeerUsesItButNotForEver`, both seen to fail without the fix. The observer's longer wait has no test of its own. The script that found it now passes, and so does its control.
