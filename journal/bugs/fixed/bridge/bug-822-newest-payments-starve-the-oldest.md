# Bug 822: in a long queue the newest withdrawals are paid, and the oldest starve

**Status: fixed.** Found by the test of custody. With over 128 payments waiting for the cap, later ones took its room as it refilled.

**Cause.** Claims were tried in groups, and a group with no room was passed over.

**Fix.** `lineUp` ends the line at the first payment that waits only for room. Returns need none, and still go. The line is in order of falling due, and no longer of number,
by which every refund stood behind all withdrawals, even later ones. A rate limit is also no longer taken for a revert, which made one trial into up to 255.

**Test.** `TestALongQueueIsPaidInItsOrder`.
