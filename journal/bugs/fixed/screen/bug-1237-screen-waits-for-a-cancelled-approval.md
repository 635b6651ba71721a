# Bug 1237: the screen waits for ever if the wallet cancels the approval

**Status: fixed.** Found by reading, in the test of the bridge's fixes.

The dialog stayed at "Approve", with no form, until the page was reloaded.

**Cause.** It waited for a receipt or an allowance, and a cancelled transaction brings neither.

**Fix.** It also watches the approval's nonce, as it does a deposit's.

**Cost.** A few more calls of the wallet's node.

**Test.** web/test/mishaps.bridge.ts, "an approval that the wallet cancels".
