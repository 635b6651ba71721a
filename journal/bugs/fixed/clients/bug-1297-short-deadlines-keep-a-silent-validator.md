# Bug 1297: calls with a deadline under 2 s never leave a silent validator

**Status: fixed.**

It was a lead of the test of clients. A call that its caller gave up did not count against the validator, so the next went to the same one. Both clients did that.

**Fix.** They add up the time that abandoned calls have waited since a call last ran to its end, and move on when that reaches the patience.
To move at the first would let any impatient caller drive a client off a sound validator.

**Cost.** Many calls that are abandoned together can move a client off a sound validator.

**Tests.** `TestCallsWithShortDeadlinesLeaveASilentValidator` and `pool.test.ts`.
