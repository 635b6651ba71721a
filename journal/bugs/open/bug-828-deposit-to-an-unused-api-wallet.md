# Bug 828: a deposit to an API wallet that was never used is credited to it

**Status: open.** Found by the test of the bridge. The guide said without exception that it is refunded. The money is not lost: it opens an account that the wallet's key can spend.

**Cause.** The ledger means it. A wallet does not sign its own approval, so a stranger can approve anyone's address, and a payment ends an approval that was never used ([bug 27](../fixed/ledger/bug-27-orders-in-a-strangers-account.md)).

**Fixed in part.** The bridge knows the payer. If the address is a wallet of the payer's own account, the programs now refund it. That costs a call for each payer who deposits for another address.
`TestADepositToThePayersOwnUnusedAPIWalletGoesBack` shows it.

**Why it is open** for any other payer. The fix is one condition in `checkDeposit`, and it was tried. This bug's test then passed, and `TestTheOrdersOfAFundedAccountDoNotGoToAStranger` failed: the newcomer's order filled in the stranger's account.
No rule of the ledger can pass both. In each, an account approves an address that has signed nothing, and a deposit for that address follows. They differ only in who holds the key, which no block records.
The bridge knows the payer too, but a newcomer with an ed25519 key always pays from another address.
A deposit is public for a quarter of an hour before it is final, so a stranger could have every newcomer's first deposit refunded. Only a key that signs EIP-712 can free itself. That is worse than the bug.
A sound fix needs the wallet's consent to its approval, which Hyperliquid's clients do not send. The guide now says what happens.

`TestADepositToAnUnusedAPIWalletIsRefused` shows it.
