# Bug 830: two moves in one block fill more than the order had left

**Status: fixed.** The fix is part of protocol 3, so a running network has it from its decree on. Found by the test of the trading core.

**How it showed.** 9,000 of 10,000 lots had filled. A move with a value out of bounds, and a move of that move, filled 10,000 more.

**The cause.** `lowerSize` leaves the size of an order that is signed too large, so that it is dropped. Before that, `leftOf` gave this size to the next move.

**The fix.** A placement keeps what it has beyond what was left, and `leftOf` takes that off. This covers every reason for which `lowerSize` declines: the value, the size and the market.
Dropping the bad move among the cancels would also have ended the second move, which was sound.

**The cost.** None.

**The tests.** `TestAMoveOfAMoveThatIsOutOfBoundsHasOnlyWhatWasLeft`. Random blocks find it too: `TestEdgesAgreeWithModel`.
