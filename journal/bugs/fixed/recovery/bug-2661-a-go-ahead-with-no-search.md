# Bug 2661: a validator that had just fallen into doubt took a go-ahead with no search

**Status: fixed.** Found by reading.

**Cause.** `halyard recover` searches only if the validator's report says that it is in doubt. If it did not, the command sent the go-ahead all the same, for the validator to refuse. A peer's answer or a restart in between made it take that, whatever the copies and the store held.

**The fix.** The command sends a go-ahead only for the very height and root that it has searched for, and otherwise gives the refusal itself.

**Test.** `TestNoGoAheadIsSentWithoutASearch`, which was seen to fail without the fix.
