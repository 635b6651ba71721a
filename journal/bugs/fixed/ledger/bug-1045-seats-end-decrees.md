# Bug 1045: a change of seats can leave too few to sign any decree

**Status: fixed.** The fix is part of protocol 3, so a running network has it from its decree on. Found by reading, in the test of changes of validators.

**How it showed.** A decree that added the 360th equal seat was admitted. So was one that retired a seat with an operator key, where the others with keys were no quorum.

**The cause.** A decree holds 240 signatures, and nothing held a change of seats to that.

**The fix.** It is refused unless the 240 strongest seats that have keys are a quorum afterwards.

**The cost.** None. A network could still be founded with over 359 equal seats, which was [bug 1471](../operations/bug-1471-too-many-founders-for-a-decree.md).

**The tests.** `TestNoChangeOfSeatsMayEndAllDecrees`.
