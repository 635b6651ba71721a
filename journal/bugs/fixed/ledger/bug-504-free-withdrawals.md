# Bug 504: withdrawals cost a trader nothing, and custodians gas

**Status: fixed.** Found by reading, in [an attempt to break the bridge](../../../runs/reviews/attempt-on-the-bridge.md). No flood was run.

A flood of tiny withdrawals costs custodians about 100,000 gas each, and delays honest ones. One to text that is no address also comes back as a deposit. If its account has closed, it stays
queued, and each program reads it again at every step. No small rule is sound:

| Rule | Why not |
|---|---|
| A minimum on the ledger | The money comes back, so the same capital goes round. It also breaks programs that withdraw less |
| Programs do not claim dust | Numbers have no gaps, so it must still be posted, and it would then stay queued for ever |
| The contract keeps a fee | Dust cannot pay it, and still needs its record, or else a forged batch could call a real withdrawal dust unseen |

The cure is a fee on the ledger, as a term of the charter, which setting up a bridge now includes. It has no default, since only the operators know what their chain's gas costs.
Hyperliquid takes its fee out of the amount. Here it comes on top, so that a receipt still equals what was signed. It is a separate transfer in the history, so every program that adds those up stays right.
`TestAWithdrawalPaysItsFeeOnTop` has the rule, as do the ledger's model and the lab's checker.
