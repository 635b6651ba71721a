# Bug 1005: one update with a false height freezes an account's feed

**Status: fixed.**

The test of clients and connectors found it. A node sent one update dated far ahead, and fell silent. Both clients stayed with it, though three honest nodes were listed.

**Cause.** Silence is excused if another validator lacks the stream's next block too. After a false height, every validator lacks it. The feeds of books share that code.

**Fix.** There is no excuse if the stream's height is over a block above the newest that the other validator proves. The Go client also forgets that height, so that it does not hold honest nodes to it.
It costs no further call.

**Tests.** `TestAFeedLeavesAValidatorThatGaveAFalseHeightAndFellSilent`, and its namesake in `follow.test.ts`.
