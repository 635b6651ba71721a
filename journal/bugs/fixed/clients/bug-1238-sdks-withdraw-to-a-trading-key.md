# Bug 1238: the SDKs withdraw to the owner's own keys, and every client to another subaccount's

**Status: fixed.** Found by reading, in the test of the bridge's fixes.

A bridge pays such a withdrawal where nobody can spend it. It is what bugs [812](bug-812-withdrawal-to-a-trading-key.md), 1146 and 1147 left.

**Cause.** The screen and the command each had their own rule, for networks with a bridge. The SDKs cannot know whether there is one, and had none.

**Fix.** The rule is in the two SDKs, for every network, and the screen and the command call it. It refuses the owner unless that is a wallet, each subaccount, and the trading keys of the payer, the owner and the subaccounts in use.
The ledger has no list of those, and to look up all 65,536 would make a costly query. So they are taken from the owner's last 1,000 transfers, which works with older nodes too.

**Cost.** A withdrawal to an address waits for two or more queries, and so does whatever is sent in the same call. Where custodians pay by hand, a destination can no longer be just such an address.
The key of a subaccount that has left that history looked like a stranger's, until [bug 1660](bug-1660-payee-check-at-a-gap.md). Hyperliquid's clients check nothing.

**Tests.** `TestTheGoClientWithdrawsToNoAddressOfItsOwner`, `TestNoWithdrawalGoesToATradingKeyAcrossASubaccount`, the TypeScript client's devnet.test.ts, and web/test/payee.spec.ts.
