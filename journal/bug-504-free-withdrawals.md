# Bug 504: withdrawals cost a trader nothing, and custodians gas

**Status: open.** Found by reading, in [an attempt to break the bridge](attempt-on-the-bridge.md). No flood was run.

A flood of tiny withdrawals costs custodians about 100,000 gas each, and delays honest ones. One to text that is no address also comes back as a deposit. If its account has closed, it stays
queued, and each program reads it again at every step. No small rule is sound:

| Rule | Why not |
|---|---|
| A minimum on the ledger | The money comes back, so the same capital goes round. It also breaks programs that withdraw less |
| Programs do not claim dust | Numbers have no gaps, so it must still be posted, and it would then stay queued for ever |
| The contract keeps a fee | Dust cannot pay it, and still needs its record, or else a forged batch could call a real withdrawal dust unseen |

The cure is a fee on the ledger, as a term of the charter. That reaches the models, both APIs and the screen. Until then, programs keep the gas for a lock (bug 501), so no money is at risk.
