# Bug 1862: a new disk, and a rebuilt book, synced once for each block

**Status: fixed.** Found by a trial on slow disks.

**How it showed.** With syncs of 50 ms, a validator with a new disk voted 58 s after missing 430 blocks, and 121 s after 1,100. With none it took 2.6 s for 600.

**Cause.** The backfill stored each block's terms in a write of its own. The reader of a copy of the book did the same with each block's batches, and with each step that it lacked.

**The fix.** A page's terms take one write. A copy's batches are synced at its end, before its book is used, and its steps are written 128 at a time.

**Tests.** `TestTheTermsOfAPageAreStoredInOneWrite` and `TestStagedCutsSurviveALossOfPowerOnlyOnceTheyAreSynced`.
