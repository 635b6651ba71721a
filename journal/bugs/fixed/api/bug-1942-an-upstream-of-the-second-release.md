# Bug 1942: an observer called cancels received on the word of an upstream of 0.2.0

**Status: fixed.**

**How it showed.** By reading, and it was not reproduced. Such an upstream cannot be asked what has become of a cancel, so the observer went by the blocks alone. It could then call a protected order's split replacement assured.

**Fix.** An observer takes an upstream for down if its status lacks the last field, as only that of 0.2.0 does. It then makes no call to it but for its status, so it notices an upgrade.

**Rejected.** A new version of the follow protocol. That would part this release from a55afadd too.

**Cost.** Observers are upgraded after their upstreams, which was the advice already. An observer of a55afadd that follows 0.2.0 keeps the fault, and passes it on.

**Test.** `TestAnUpstreamOfTheSecondReleaseIsGivenNothingUntilItIsUpgraded` failed before.
