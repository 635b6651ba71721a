# Bug 854: a received cancel is lost if its validator is killed at once

**Status: fixed.**

**How it showed.** In the records of the test under load and faults, 20 fills met quotes whose cancels had been called received. Each of those validators had been killed within 0.3 s.

**The cause.** The receipt came before the batch was sealed. The promise, and the storm, excused a validator that did not stay up.

**The fix.** [A cancel is received only once f+1 validators hold it](../../../decisions/ordering/assured-cancels.md), which also has the cost. Writing it to the disk would not help, since takers do not wait for the restart.

**Tests.** `TestACancelIsAssuredOnceMoreHoldItThanCanFail`. The storm no longer excuses the node that gave a receipt, unless over f validators fail.
