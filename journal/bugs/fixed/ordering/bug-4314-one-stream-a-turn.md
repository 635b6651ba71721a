# Bug 4314: a busy validator's gate served one stream in each turn of the lane's lock

**Status: fixed.** Found by the work on speed, at five times the peak on 16 machines.

**How it showed.** On the slower hosts the gate passed 2,000 to 6,000 envelopes a second, 2 to 4 s late, on a tenth of a core. It shed the rest, which was nearly all that the run refused.

**Cause.** A stream held the gate's lock while it waited for the lane's. The book and gossip hold that for a millisecond or more at a time, and each gap between them served one of dozens of streams, for one of its several steps.

**The fix.** The lane's lock comes first, and up to 16 streams wait for it together. A lot needs it three times. See [the decision](../../../decisions/ordering/the-lanes-lock.md).

**Cost.** A commit or a seal can wait behind 16 streams, for about half a millisecond each.

**Tests.** `TestManyStreamsButNoCrowdWaitForTheLaneAtOnce` was seen to fail without the fix. `TestManyEnvelopesWaitForTheLanesLockTogether` allows three waits, where it allowed five.
