# Bug 1464: Hyperliquid's clients cannot learn every tick and lot

**Status: open.** A lead of the test of clients.

**How it showed.** On a devnet, markets were decreed with a lot of 10, with a tick of 0.25, and as in the guide, with a tick of 0.001 and a lot of 1. ccxt rounded an order for each,
and each was refused with `bad_size` or `off_tick` and the true step. With a tick of 0.000001 and a lot of 1 the order was taken. Nothing is lost, and no answer is false.

**The cause.** Hyperliquid's `meta` has only `szDecimals`. Its clients round a size to that many decimals, and a price to five figures or six decimals less that. The default markets fit this, but a decree or a genesis need not.

**What was done.** The examples of the guide and of `decree draft --help` both listed such markets. They now fit, and the guide gives the rule.

**Why it stays.** No value of `szDecimals` means a tick of 0.25, and a node that rounded an order would trade on terms that nobody signed.
What is left is for `decree draft` to refuse such steps. That was not done: it would stop the very command in the guide of 0.2.0, and help no market that is already listed.

**The test.** `TestMetaTellsStockClientsTheStepsOfEveryValidMarket`, which is expected to fail.
