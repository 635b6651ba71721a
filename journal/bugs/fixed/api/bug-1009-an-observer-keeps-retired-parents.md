# Bug 1009: an observer keeps parents that have retired, and passes on no order or cancel

**Status: fixed.** The check of the record against the promises and the test of the operator's tools each found it. Both parents of an observer retired, and stayed up as the guide asks.
Every order and cancel then got `unknown_outcome`, and none committed, while the observer said that it was ready.

**Cause.** A leaver said that it was current, and refused each call with orders. The refusal marked it down, and the next poll marked it up again before the observer looked for another.

**Fix** (`internal/serve/follow/closed.go`). A status has a new last field, which says that the node takes no orders. Such an upstream is *closed*: it still serves blocks, but it is replaced, and offers no place.
An observer with only closed upstreams is not ready, and is itself closed to those below it. A leaver of the last release sends no such field.
So an upstream also counts as closed for 10 s once it has refused three calls in a row, each after it claimed to be current at a new height. The new height keeps a halt from closing every upstream.

**Options.** A leaver could say that it is not current. But its observers would then stop getting read indexes and batches from it too.

**Cost.** One byte in each status, which the last release ignores.

**Shown by** `TestAParentThatTakesNoOrdersIsReplaced` and `TestAnUpstreamThatKeepsRefusingIsClosedUnlessTheChainHasHalted`.
