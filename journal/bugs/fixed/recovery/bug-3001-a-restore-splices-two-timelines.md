# Bug 3001: `restore --archive` joined two timelines

**Status: fixed.** Found by the test of restores, on real validators.

**How it showed.** After a rollback, operators restored the backup with the highest block, which had been given up. Validators kept their own later blocks under its ledger, served different blocks at heights 18 to 66, and said `Whole past: yes`.

**Cause.** The restore moved the node's stores aside only if they were the given-up ones, and the graft compared only heights. It also looked only at the archive, and not at the engine.

**The fix.** Both of the node's stores are compared with the backup's newest block. The restore refuses a backup that they show to be given up, and one of which it cannot tell. It sets them aside if they were given up themselves, or cannot be read. Every graft makes the same comparison, so an archive that was copied in by hand cannot splice either. See [the decision](../../../decisions/recovery/places-and-not-heights.md).

**What it cost.** Under protocol 3, a validator that has given-up blocks must now move `data/` away before `restore --archive`, as the runbook already said for a start.

**What is left.** An archive that 76b2f28f has already spliced is not mended, though the check of its backup now names the join. The history's index is still replaced without a pause for as long as it is unfit. The splice was the only known cause of that.

**Test.** `TestNoRestoreSplicesTwoTimelinesOrLosesABlockUnnamed` makes five timelines, and tries four kinds of restore between each pair of ten places. It was seen to fail without the fix.
