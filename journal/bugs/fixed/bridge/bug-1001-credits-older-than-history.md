# Bug 1001: a credit that is older than the validators' history is never found

**Status: fixed.** A lead of the test of custody, which the test of clients and connectors showed with clocks set 31 days back.
A program that restarted never settled the deposit, so no later refund could be posted. `bridge owed` listed it, and `bridge follow` waited for it.

**Cause.** Only `ListTransfers` said which block to read.

**Fix.** If the validators say that the number is credited and no history shows it, the program and `owed` read blocks, both ways from the time of the last batch. The unsettled credits are nearly all within an hour of that.
`follow` takes a final batch's word on where an old deposit went. An index of credits by number would be quicker, but is a new format for a rare case.

**Test.** `TestCreditsThatAreOlderThanAllHistoryAreFound`.
