# Bug 1091: a busy account cannot export a statement over a slow link

**Status: fixed.**

The test of the shipped clients found it by reading. It was not run on a real link.

**Cause.** A statement asked for pages of 5,000 entries, and each call has 2 s.

**Fix.** When every validator has run out of time, the list asks again for half as many, down to 156. So with silent validators, a statement that has begun fails up to five rounds later.

**Test.** `TestAListAsksForSmallerPagesOnASlowLink`.
