# Bug 1142: two commands both report one deposit as theirs

**Status: fixed.** Found by the test of the bridge's fixes.

Two `bridge deposit 500` at once, from one wallet, both said "Credited 500", and one deposit was made. The fix of 821 and 1006 brought this; no release had it.

**Cause.** Both read the same nonce and fees, and signed the same bytes. Each took the node's having that hash for its own success.

**Fix.** A command adds under 2^24 wei, by lot, to the most that it offers for gas. The one that loses the nonce exits with 3.
Locks and the program's own calls are left alone, since it does not matter who made them.

**Cost.** The offer is up to 0.017 gwei higher. A block still charges only its base fee and the tip.

**Test.** `TestCommandsThatMakeTheSameCallSignDifferentTransactions` in internal/bridge/evm.
