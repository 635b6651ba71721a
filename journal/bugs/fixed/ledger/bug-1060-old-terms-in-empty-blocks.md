# Bug 1060: in empty blocks, nodes serve the old charter's terms

**Status: fixed.** Found by the check of the record against the promises.

**How it showed.** A market was in force from height 30. `GetMarkets` at heights 30 and 31 lacked it, and an order there got `unknown_market`.

**The cause.** Only a block that is not empty enters a charter, and answers paired the ledger's terms with the chain's height.

**The fix.** `State.AsOf` gives a view with the terms of a height. The node hands that to both APIs and the gate, and `Admit` judges by the next block's terms. Proofs still come from the committed state.

**The cost.** The view is made anew for each call, but only while the ledger trails a charter. A settled market's index moves only with the first block that is not empty.

**The tests.** `TestAChartersTermsHoldFromItsHeightThoughItsFirstBlocksAreEmpty`.
