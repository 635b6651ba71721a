# Bug 1430: one damaged or unfinished file hid a whole cold store from a go-ahead

**Status: fixed.** Found by the test of the operators' tools.

All validators went back to old snapshots, while their cold store had many later blocks. If one bit of its newest file was wrong, or a kill had left the draft of an upload, their go-aheads were taken with no `--give-up`, and fills were reverted.

**Cause.** The search of [bug 1201](bug-1201-go-ahead-beside-later-blocks.md) reads only the file whose trailer is highest. If that could not be read, it found no block, and took that for an empty store.

**Fix.** The search now also says which height the store reaches, by the trailers of all its files, which have checksums of their own. A go-ahead below that height needs `--give-up`, whatever kept the block from being shown.
A draft is never chosen as the file to read. If a last file is damaged and has no trailer, the validator cannot tell, and refuses.

**Cost.** Such a file stops go-aheads even after a plain power cut, until it is replaced or the operator adds `--give-up`.

**What was left.** A file with no trailer was read only if it was begun after the highest one that has a trailer. That is [bug 1601](bug-1601-a-file-with-no-trailer-is-hidden.md).

**Tests.** `TestADraftThatACrashLeftHidesNoStoredBlock`, `TestADamagedLastFileIsNotTakenForAnEmptyStore`, and the end of `TestTheColdStoreStopsAGoAhead`.
