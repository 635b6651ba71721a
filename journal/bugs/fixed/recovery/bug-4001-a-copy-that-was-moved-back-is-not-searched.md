# Bug 4001: a copy that was moved out of `data/` and back was not searched

**Status: fixed.** The test of restores suspected it by reading, and it was then shown on a simulated validator.

**How it showed.** A folder `data/earlier-*` had later blocks. It was away during one start, and was then put back. The go-ahead was taken with no `--give-up`.

**Cause.** The manifest drops a copy that is not there, and the search read only the manifest's copies.

**The fix.** The search also reads any folder beside the stores that has an archive or an engine. The backfill still takes blocks only from the manifest's copies.

**Test.** `TestACopyThatWasMovedAwayAndBackIsStillSearched`, which was seen to fail without the fix.
