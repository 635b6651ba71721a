# Bug 4161: a deposit to a wallet of the payer's own subaccount was held for a day

**Status: fixed.** A lead of the test of custody, by reading. It was shown only in a unit test.

**How it showed.** The manual says that a deposit to the payer's own API wallet is refunded. One to an unused `sub:N` wallet was held first, and so also delayed later refunds.

**Cause.** The ledger names the subaccount as that wallet's holder, and the program compared it only with the payer.

**Fix.** The ten subaccounts that a wallet's messages reach count as the payer's too.

**Test.** `TestADepositToAWalletOfThePayersSubaccountIsTurnedBackAndNotHeld`, which failed before the fix.
