# Bug 2724: `halyard recover` reported on another home's node

**Status: fixed.** [A test as an operator](../../../runs/reviews/an-operators-day.md) found it by reading. No release had it.

All homes have the same admin port by default. Given the home of a stopped rehearsal, the command printed the height and root of whichever node answered there, and searched the rehearsal's folders for later blocks. [Bug 151](bug-151-status-of-another-node.md) was the same in `halyard status`, whose check it now makes.

**Test.** `TestADeployedValidator`, which failed before the fix.
