# Bug 828: a deposit to an API wallet that was never used is credited to it

**Status: fixed.** Found by the test of the bridge. The guide said without exception that it is refunded. The money is not lost: it opens an account that the wallet's key can spend.

**Cause.** The ledger means it. A wallet does not sign its own approval, so a stranger can approve anyone's address, and a payment ends an approval that was never used ([bug 27](../ledger/bug-27-orders-in-a-strangers-account.md)).

**A first fix.** The bridge knows the payer. If the address is a wallet of the payer's own account, the programs now refund it. That costs a call for each payer who deposits for another address.
`TestADepositToThePayersOwnUnusedAPIWalletGoesBack` shows it.

**Why it stayed open** for any other payer. The fix is one condition in `checkDeposit`, and it was tried. This bug's test then passed, and `TestTheOrdersOfAFundedAccountDoNotGoToAStranger` failed: the newcomer's order filled in the stranger's account.
No rule of the ledger can pass both. In each, an account approves an address that has signed nothing, and a deposit for that address follows. They differ only in who holds the key, which no block records.
The bridge knows the payer too, but a newcomer with an ed25519 key always pays from another address.
A deposit is public for a quarter of an hour before it is final, so a stranger could have every newcomer's first deposit refunded. Only a key that signs EIP-712 can free itself. That is worse than the bug.
A sound fix needs the wallet's consent to its approval, which Hyperliquid's clients do not send. The guide now says what happens.

**The fix.** Protocol 4 has the missing message: any key can free itself. The programs credit at once if payer and payee are one address. They hold any other deposit to an approved, unused address
until the approval has ended, and refund it after a day. A held deposit gets no attestation, since the port for peers would give one to the wallet's key too.

- **Custodians must come to agree.** A stranger can time an approval so that half have cleared a deposit and half hold it. Neither half is then a threshold, for good. So a verdict is not final: a deposit that lingers is vetted again.
- **A failure to ask no longer clears a deposit.** The first fix let it through after three turns.
- **Later credits do not wait, but later refunds do,** since the contract settles in order and cannot be changed. A day's delay of every refund would have cost a stranger $10, which comes back.
  To end the hold at once would let a stranger force a newcomer's refund. So a hold ends an hour after a refund is found behind it.

**The bound.** A stranger can cost a newcomer one signature, which must come within an hour of finality. If the holder ends the approval while a deposit is held, that is credited to the key. The programs count the day from when they first saw it, so restarts prolong it.

**Tests.** `TestADepositToAnothersUnusedAPIWalletGoesBackAfterADay`, `TestAStrangersApprovalCostsANewcomerOneSignature`, `TestAWalletThatPaysItsOwnAddressIsCreditedWhoeverHasApprovedIt`, `TestAHeldDepositDoesNotKeepALaterRefundWaitingForADay`, and those in `vet_test.go`.
