# Bug 2230: a validator that had restarted took the orders of a halt

**Status: fixed.** The storm's probe `ordering` found it.

**How it showed.** All four validators were paused for 10 s. Takers that were signed meanwhile, each in an envelope with a cancel, were shed for as long as their owners sent them again.
Two validators then restarted, and eight of those takers filled, up to 18 s after they were signed. That was within their deadlines, but [the manual](../../../../docs/trading/overload.md#when-placements-wait-and-when-they-are-refused) says that such an order is refused.

**Cause.** Admission remembers the last halt only in memory.

**Fix.** An order that was signed before the validator started is refused once it is 5 s old, as one from a pause is (`admission/trouble.go`). So a failover to a validator that has just started still works.

**Test.** `TestAnOldOrderFromBeforeTheStartIsRefused` fails without it. On real nodes, `FAULTS=restart-after-a-halt` with seed 4 had three such fills before it. With it, the oldest taker to fill was 2.6 s old.
