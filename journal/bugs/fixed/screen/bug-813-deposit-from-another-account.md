# Bug 813: after the wallet changes account, Deposit charges one and credits the other

**Status: fixed.** Found by the test of the trading screen.

**How it showed.** Connected as C, with the wallet switched to D, a deposit of 700 took D's tokens and credited C. The dialog named neither.

**Cause.** The payer was whichever account the wallet listed first.

**Fix.** For a connected wallet the payer is the account itself. The wallet must offer it before the approval, and again before the deposit. The form names who pays and who is credited.
A key from the command line has no wallet of its own, so any may pay for it.

**Options.** Following `accountsChanged` would log a trader out of an account with open orders, and an event can come late. Asking just before each transaction needs neither.

**Cost.** One more call of the wallet.

**Test.** `web/test/mishaps.bridge.ts`, "a wallet that has changed account".
