# Bug 1296: the TypeScript client sends a switch's deadline in milliseconds, which guards nothing

**Status: fixed.**

It was a lead of the test of clients. `Date.now() + 5000` is a time in 1970 when read as microseconds. By the book's code the action is `done`, and the switch fires at once, reaches no order and is off.

**Fix.** `send` refuses a deadline of either switch that is under a hundredth of the clock, before anything is signed. The Go client takes a `time.Time`.

**Test.** In `sender.test.ts`.
