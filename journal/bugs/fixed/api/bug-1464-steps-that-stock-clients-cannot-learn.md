# Bug 1464: Hyperliquid's clients cannot learn every tick and lot

**Status: a stated limit.** A lead of the test of clients.

**How it showed.** On a devnet, markets were decreed with a lot of 10, with a tick of 0.25, and as in the guide, with a tick of 0.001 and a lot of 1. ccxt rounded an order for each,
and each was refused with `bad_size` or `off_tick` and the true step. With a tick of 0.000001 and a lot of 1 the order was taken. Nothing is lost, and no answer is false.

**The cause.** Hyperliquid's `meta` has only `szDecimals`. Its clients round a size to that many decimals, and a price to five figures or six decimals less that. The default markets fit this, but a decree or a genesis need not.

**What was done.** The examples of the guide and of `decree draft --help` both listed such markets. They now fit, and the guide gives the rule.

**The fix for new markets.** `decree draft` and `decree send` refuse a listing with other steps, and name steps that would do. `decree show` gives that as the obstacle.
It is no rule of the protocol, since such a market harms no ledger, and only a quorum of operators can list one.

**The cost.** The listing in the guide of 0.2.0 is refused, and the changelog has the step. A new market cannot have a coarser tick.

A founding has the same rule: `check --genesis` and `join` refuse such a market, and `check --home` warns of one.

**Why a limit stays.** A market that 0.2.0 listed, or that an edited genesis has, keeps its steps, and no `meta` can express them. For any `szDecimals`, a client's lot times its tick is $0.000001.
A valid market's is at least that. So the client's steps are multiples of the market's only if they are equal. And a node that rounded an order would trade on terms that nobody signed.
Operators can settle such a market, and list it under another name.

**The tests.** `TestAListingMustHaveStepsThatHyperliquidsClientsCanLearn`. `TestAFoundingRefusesWhatADecreeWould` has the founding, and `TestMetaTellsStockClientsTheStepsOfEveryMarketThatMayBeListed` the exact bound.
