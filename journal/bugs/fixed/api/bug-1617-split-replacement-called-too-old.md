# Bug 1617: a split replacement that got `unknown_outcome` ended as `nonce_too_old`

**Status: fixed.** A lead from the fixes to cancels, found by reading and then shown by tests. The guide promises `placements_shed`, which tells a bot that its old order is gone.

**Cause.** The SDKs knew of a split only from the answer `placements_shed`. A node now says `unknown_outcome` in its place when it cannot vouch for the cancel.

**Fix.** That answer counts too. The reason is still given only if a block has ended the old order as replaced.

**Cost.** None.

**Tests.** `TestASplitReplacementWithNoAssuredReceiptEndsAsShed`, and its namesake in `outbox.test.ts`.
