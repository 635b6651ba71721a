# Bug 1462: after a fast clock is put right, every cancel of many fails

**Status: fixed.** Found by the third test of clients. The fix of bug 1294 caused it, and no release had it.

**How it showed.** One order was signed with the clock an hour ahead. For that hour each cancel of many ended with `no_outcome`, though its block said `done` and nothing was open.

**The cause.** Both SDKs held each such cancel to the odd order, which no block could yet place and no validator would let a cancel name.
In a rehearsal the Go client offered that hopeless cancel 1,794 times. It could share an envelope with sound ones.

**The fix.** The client cancels an order by its ID only once validators would take that: 10 s before the ID, and so 5 s before a block could place it.
The present is the later of the clock and the last block, so a clock that falls behind delays nothing. An order does not count against a cancel of many if it was too far ahead to name and that cancel's block could not have taken it.
To fail only the first cancel was the other option, but a second would then be `done` while the order rested.

**The cost.** If the program ends before that time, a liar that kept the order could still place it until it expires, as in 0.2.0. No cancel can prevent that, and the order's own ticket stays open to say so.

**The tests.** `TestAnOrderFromAClockFarAheadFailsNoCancelAndIsCancelledInTime` fails without the fix. `TestAClockThatFallsFarBehindStillCancelsAnOrderAtOnce` guards the other side. Both have namesakes in outbox.test.ts.
