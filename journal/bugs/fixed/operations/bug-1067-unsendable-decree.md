# Bug 1067: `decree show` calls a decree sendable that validators refuse

**Status: fixed.** Found by the test of the operator's tools.

**How it showed.** A settlement beyond the band, or a payout above the treasury, was `Sendable: yes`.

**The cause.** The command made only the charters' tests, and not the ledger's.

**The fix.** The tests of the band and the treasury are now shared with the ledger, and the command asks a node whether a payee is an API wallet. `draft` and `show` say what stands in the way, and `send` sends nothing.
A draft is still written, since the index and the treasury change.

**What that left.** No API told of a wallet that is still bound after its expiry, so a payout to one was refused only when it was sent. `userRole` now adds `heldBy` for such a wallet, and the command heeds it.

**The tests.** `TestADecreeIsHeldToTheIndexAndTheTreasury`, `TestADecreeMayPayNoAPIWallet` and `TestAnExpiredWalletThatStillRefusesPaymentsNamesItsHolder`.
