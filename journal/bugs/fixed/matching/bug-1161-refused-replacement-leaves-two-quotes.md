# Bug 1161: a replacement that is refused and then overtaken leaves both quotes open

**Status: fixed.**

The test of the fixes to cancels and clients found it. A rests. B replaces A, and validators refuse B's envelope. C replaces B. A and C stayed open, and one taker filled both.

**Cause.** The fix of bug 1008 paid B's cancel of A only while B was still being sent. Two refusals had ended that.

**Fix.** In both clients the tracker lists A as left over when a block cancels B unread, and the outbox cancels what is listed.
Doing the same when a refused B merely expires was set aside: nothing has taken A's place then, and a refused change would end the order some time later.

**Cost.** One cancel.

**Tests.** `TestARefusedReplacementThatIsThenCancelledRemovesTheOldQuote`, and its namesake in `outbox.test.ts`.
