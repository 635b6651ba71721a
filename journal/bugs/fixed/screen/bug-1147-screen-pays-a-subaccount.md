# Bug 1147: the screen withdraws to the address of the trader's own subaccount

**Status: fixed.** Found by the test of the bridge's fixes.

A withdrawal to a subaccount's address was paid on the EVM chain, where nobody can spend from it. It is what was left of bug 812.

**Cause.** `readBridgePayee` compared the payee only with the account and its owner.

**Fix.** It refuses each of the owner's subaccounts, as the command does.

**Cost.** 65,536 hashes, once for each owner, when the first payee is read.

**Test.** web/test/payee.spec.ts, in a browser. [Bug 1238](../clients/bug-1238-sdks-withdraw-to-a-trading-key.md) moved the rule into the SDK.
