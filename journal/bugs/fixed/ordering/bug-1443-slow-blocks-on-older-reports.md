# Bug 1443: a slow block traded on reports up to 5 s old, which narrowed P52

**Status: fixed.** No release had it.

The review of changed tests found it. For bugs [127](../../open/bug-127-starved-hosts.md#a-halt-goes-by-the-reports) and [742](../../open/bug-742-liars-that-stop-voting.md), protocol 3 took a further long gap for no halt if a quorum's reports were at most 5 s old, and not 2 s.
A quote whose cancel was received in the 3 s between could then be taken, by a taker that P51 allows.

**Fix.** The bound is 2 s in every protocol, in the ledger and in the three checkers.

We expected bug 742 to come back, since its first fix had needed the older reports. It did not: seeds 11 to 58 of `deserted` passed on 10 validators. On later code [one seed does fail](../../open/bug-742-liars-that-stop-voting.md#a-worse-draw).

**Cost.** Blocks that come over 5 s apart, and leave 2 to 5 s of the lanes unread, are all cancel-only, as in the last release. That is part of bug 127, whose first case the rule had not cured.

**Test.** `TestOnlyAQuorumsFreshAndSettledReportsTellASlowBlockFromAHalt` pins 2 s to the microsecond.
