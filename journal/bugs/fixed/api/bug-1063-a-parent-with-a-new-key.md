# Bug 1063: an observer never follows a parent again once that has a new key

**Status: fixed.** The test of the operator's tools found it. Two hubs were rebuilt in turn at their old addresses, and the observer below them was left with no parent until it was restarted.

**Cause.** `adopt` refused a node with the key or the address of any upstream, and counted the very place that it was refilling.

**Fix.** While that place is down, it rules out only the same key at the same address. The other places still rule out either, so no node can hold two. It costs nothing.

**Shown by** `TestAParentThatReturnsWithANewKeyIsFollowedAgain`.
