# Bug 1232: a program locks if it starts just before a payment is due and its first validators hang

**Status: fixed.** Found by reading, in the test of the bridge's fixes.

With 20 silent validators first in its list, a program that started 12 s before an honest withdrawal was due locked the contract. It is what [bug 1141](bug-1141-restart-locks-the-bridge.md) left.

**Cause.** The client gives each validator its whole patience, one after another.

**Fix.** For a queued payment the program doubles the number of validators that it asks every 250 ms, and begins the next proof with the one that answered. It has asked all 60 after 1.5 s.

**What no fix can remove.** A program that starts with less time left than one proof takes must lock, or let a forgery fall due.

**Cost.** More calls when a validator takes over 250 ms.

**Test.** `TestARestartJustBeforeAPaymentIsDueCausesNoLock`, "the first validators hang". Refunds use the same function, and have no test of this.
