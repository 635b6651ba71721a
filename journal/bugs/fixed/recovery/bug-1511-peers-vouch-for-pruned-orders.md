# Bug 1511: a pruning observer's list of orders had a silent hole

**Status: fixed.** Found by the third test of the fixes to signing. The fix of [bug 1452](../api/bug-1452-lists-cut-at-a-gap.md) brought it in.

**How it showed.** An observer had a longer `history.keep_unfilled` than the validators. A trader cancelled three orders before its outage, three during it and three after. Once the validators had pruned that time, its `historicalOrders` gave only the first and the last three.

**Cause.** `answerReferral` ignored its own `UnfilledPruned` gap, as if every node had the same, and vouched for an empty list. The asker has already cut its question at its own floor, so that gap always covers a time that the asker claims to keep.

**Fix.** A node does not vouch for a time whose unfilled orders it has pruned. The list is then refused with `not_kept`.

**Not chosen.** The answer could carry the floor. But the asker would then keep less than it is set to, and validators with different floors would sign different answers.

**Cost.** Such an observer refuses the lists of orders that reach its gap, until the gap is older than its own `history.keep_unfilled`: under a day. With equal settings it can do so only in the moment between the validators' pruning and its own.

**Test.** `TestAPeerDoesNotVouchForUnfilledOrdersThatItHasPruned`.
