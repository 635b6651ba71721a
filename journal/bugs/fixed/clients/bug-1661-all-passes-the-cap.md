# Bug 1661: a withdrawal of all was not held to the bridge's cap

**Status: fixed.** Found by the fourth test of the clients.

With a cap of 1,000, `halyard bridge withdraw all` debited 1,500. The payee got nothing, and the money came back only as a returned payment. It broke N74.

**Cause.** "All" is signed as the largest amount, so the command and the screen left it out of the comparison.

**Fix.** Both compare the account's `withdrawable` with the cap, and refuse. To withdraw the cap instead would do what was not asked.

**Cost.** The command makes one more query. Money that arrives between the check and the block can still lift the amount over the cap, and that payment is returned as before.

**Tests.** `TestAWithdrawalOfAllIsHeldToTheCap`, and web/test/cap.bridge.ts.
