# Bug 1293: the command reports success for an order of another account

**Status: fixed.**

The test of clients found it. With `--account` left out, `cancel`, `shrink` and `order --replace` exited with 0, and the orders then filled in full.

**Cause.** A block takes an unknown, recent ID for an order on its way. Its outcome looks like that of a true cancel.

**Fix.** `cancel` and `shrink` still send at once. Afterwards they ask whether the account has had that order, unless the outcome or the ID's age proves it. If not, they fail with `order_unseen`.
The status is 4 and not 1, since the cancel is in force and the lookup is one validator's word. If no validator can tell, they exit with 0 and say so.
A replacement is dropped by the book from protocol 3 on ([bug 1290](../matching/bug-1290-replacement-of-an-unseen-order.md)).

**Other options.** To ask first would hold up a cancel, most of all in a halt. A reason in the outcome would be proved, but would change the outcome of every cancel that overtakes, and not help a shrink.

**Cost.** One query for each order that is under 35 s old.

**Test.** `TestACommandDoesNotSucceedOnAnOrderOfAnotherAccount`.
