# Bug 1502: any `--give-up` turned off the check of the cold store

**Status: fixed.** Found by the third test of the fixes to signing.

Four validators at block 16 gave up a copy's blocks with `--give-up 24`. Their store was down, and held blocks up to about 99. All of those were reverted.

**Cause.** One flag meant both "up to this block" and "whatever the store has".

**Fix.** `--give-up` covers only blocks up to its height. A store that cannot be read takes `--give-up-store`, which covers no block that the search has found. That flag has no height, since nothing could check one.

**Cost.** One more flag.

**Tests.** `TestAStoredBlockIsGivenUpOnlyByItsHeight` and `TestAKeyThatMayNotListStopsAGoAheadThatDoesNotGiveTheStoreUp`.
