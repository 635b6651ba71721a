# Bug 877: a bucket with Object Lock took no volume

**Status: fixed.** The test of custody found it, against a mock of such a bucket.

**The cause.** S3 refuses an upload under a retention period that has no checksum.

**The fix.** Each upload carries its MD5. It has not been tried against Amazon itself.

**The cost.** A volume is read once more before it moves.

**The tests.** `TestABucketWithObjectLockTakesAFile`.
