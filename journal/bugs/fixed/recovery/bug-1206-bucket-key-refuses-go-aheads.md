# Bug 1206: with the documented key for a bucket, every go-ahead was refused

**Status: fixed.** Found by the test of the fixes to signing.

Four validators with healthy buckets rebooted and lost nothing. Each refused its go-ahead with `AccessDenied`, so the chain stayed halted.

**Cause.** The fix of [bug 1201](bug-1201-go-ahead-beside-later-blocks.md) lists the store, and refused on any error. The manual asked only for `s3:PutObject` and `s3:GetObject`.

**Fix.** The manual and the upgrade steps ask for `s3:ListBucket`. A refusal names that right, and both ways on: grant it and try again, with no restart, or add `--give-up`.

**The first fix was wrong.** It logged the denial and took any go-ahead but one for block 0, lest an operator who had missed the step be halted at the next power cut.
But if every validator had an old disk, and only such a bucket had the later blocks, go-aheads reverted them unasked. Where safety and availability conflict, a validator stops and says why.

**Options.** A file's name has its hash, so later files cannot be guessed.
Files with foreseeable names could tell the store's height to any key. That was not tried: it changes what is stored, and older stores have none.

**Cost.** An operator who missed the upgrade step has one more thing to do in a halt.

**Test.** `TestAKeyThatMayNotListStopsAGoAheadThatDoesNotGiveTheStoreUp`.
