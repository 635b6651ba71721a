# Bug 2725: `bridge key --lock` left a key in the clear

**Status: fixed.** [A test as an operator](../../../runs/reviews/an-operators-day.md) found it on real processes. No release had it.

On a file that exists, the command printed the address and exited with 0, as it does for a new locked key. It now refuses, and names `halyard keys lock`.

**Test.** `TestAskingToLockABridgeKeyLeavesNoneInTheClear`, which failed before the fix.
