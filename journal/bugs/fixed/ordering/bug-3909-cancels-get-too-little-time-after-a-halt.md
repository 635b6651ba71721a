# Bug 3909: after a halt, cancels got too little time, and forced orders met far bids

**Status: fixed.** The reading of the project's own record found it, with the adversary's seed 631037.

**How it showed.** All four validators crashed. One came back with an empty disk, and took a cancel while the others were away. It was still at block 0 when the pause ended, 5 s after their return, and the quote filled.

**Causes.** We traced the seed, and pinned it as the scenario `wiped`. That failed in 7 seeds of 12.

1. The others had pruned the first blocks, and all had said so. The validator still waited 5 s for block 1 before it asked for a ledger, unless the chain stood still. Without that wait, 1 seed of 12 failed.
2. A donor offered only ledgers of every 32nd height. Just after a restart it has none, so the asker waited for the next such height.
3. Since protocol 4 the pause depended on the gap alone, so it could end while a lane still said that its cancels were backed up.

**Fix.** A validator with no orders to lose jumps as soon as every peer lacks its next block. A donor that has no other ledger offers its head's. None of the 12 seeds then fails.

From protocol 5 the pause goes on while any lane reports a backlog, or is read without coming to a report from after the halt. It still ends 10 s after the halt.
That holds only if a third of the power says that it was out of touch. Liars can make a gap with their turns and feign a backlog, and the two together would break the 15 s of the guarantees.

**One limit for forced orders.** Stops and slices stayed near the index while the book reopened, and liquidations, the backstop's sales and vaults' closings did not. From protocol 5 all go through `ForcedLimit`.
The grace runs on meanwhile, so a pool that finds no bid so near is deleveraged when it would have been with an empty book.

**Cost.** After a true halt, one liar can stretch the pause to its 10 s. For 5 s after any gap of over 1.5 s, a pool may be deleveraged at the index where a bid between half of the maintenance margin and all of it would have taken it.

**What is left.** The pause does not wait for a lane that says nothing, since its validator may be down. So a validator that needs longer than the pause to fetch a ledger still loses the race, as the guarantees say.
A restart of all that takes under 5 s is no halt, and has no pause.

**Tests.** The adversary's `wiped`, `TestAValidatorDoesNotWaitForABlockThatNobodyHasWhileTheChainGoesOn`, `TestAPauseWaitsUpToTenSecondsForTheCancelsOfOneLane` and `TestNoForcedOrderGoesToAFarBidWhileTheBookReopens`.
`TestProtocol4SendsLiquidationsAndClosingsToAFarBid` plays the same stories under the old rule.
