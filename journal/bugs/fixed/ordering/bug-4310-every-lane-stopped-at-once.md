# Bug 4310: every lane stopped at once, eight seconds into an overload

**Status: fixed.** Found by the work on speed, in the traces of `five-times-the-peak.toml` on 16 machines.

**How it showed.** Nearly every validator sealed nothing for 0.5 to 0.75 s, within one second of the others. A block took 2 s, and gates shed orders. 76b2f28f did the same.

**Cause.** Admission's table of orders doubled in one go, under the lane's lock: five million keys, into 128 MiB of memory that had never been touched. All validators hold the same keys, so all did so together.

**The fix.** The table moves a few buckets with each key that is put. See [the decision](../../../decisions/ordering/the-lanes-lock.md). The next run on 16 machines had no such gap.

**Test.** `TestAKeySetGrowsByDegrees` was seen to fail without the fix.
