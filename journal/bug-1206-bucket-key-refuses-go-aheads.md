# Bug 1206: with the documented key for a bucket, every go-ahead was refused

**Status: fixed.** Found by the test of the fixes to signing.

Four validators with healthy buckets rebooted and lost nothing. Each refused its go-ahead with `AccessDenied`, so the chain stayed halted.

**Cause.** The fix of [bug 1201](bug-1201-go-ahead-beside-later-blocks.md) lists the store, and refused on any error. The manual asks only for `s3:PutObject` and `s3:GetObject`.

**Fix.** A bucket's denial of a list is now an error of its own. The validator logs it and takes the go-ahead. It still refuses one for block 0, which would revert the whole chain,
and it still refuses if the store is down or the key is unknown.

**Options.** To demand `s3:ListBucket` would halt whoever missed that step, and only at the next power cut. A file's name has its hash, so later files cannot be guessed.
Files with foreseeable names could tell the store's height to any key. That was not tried: it changes what is stored, and older stores have none.

**Cost.** With such a key the store is not searched, as in the last release. If every validator has an old disk, and only such a bucket has the later blocks, go-aheads revert them unasked.

**Test.** `TestAKeyThatMayNotListStopsOnlyTheGoAheadOfAnEmptyDisk`.
