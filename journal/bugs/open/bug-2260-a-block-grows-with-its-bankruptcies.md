# Bug 2260: one block's work grows with the pools that its move bankrupts

**Status: open.** It costs time, and gives no wrong answer. The project's own [review of changed tests](../../tests/review-of-flat-state-and-vaults.md) found it.

**How it shows.** `TestABlocksWorkIsBoundedHoweverManyPoolsAreBankrupt` allows a block half as much again for four times the pools. The first block of a settlement allocates 131 MiB for 32,768 pools, and 481 MiB for four times as many.

**The cause.** [The fix of bug 936](../fixed/ledger/bug-936-planning-stops-trading.md) makes the whole plan in the block of the move. That holds under protocols 1 to 3 too, whose planning blocks now only idle.
The test was then replaced by one that allows the growth. The choice was made with open eyes, and is the better one at the target's size. But the bound is gone, so it is a bug and the test is back.

**Its reach.** [The decision](../../decisions/ledger/crash-in-one-block.md#together) measured the ledger alone, once, on four busy cores: the longest block took 0.76 s for 100,000 pools and 5.6 s for a million, where it had taken 0.49 and 1.38.
The proposer does that work, and then the voters. So at about a million pools the gap may pass the 10 s of P39. No network has been run at that size.
It takes a real move, and `2 × min_margin` for each pool.

Protocol 4 also drops every stranded order in the block of a jump, where a block had dropped 131,072. That work is bounded only by the size of the book. It was 190 ms of CPU for 250,000 orders.

**It has been halved.** [On 8 idle cores](../../decisions/ledger/heavy-blocks.md#together) that block now takes 3.4 to 3.6 s, where it took 6.0 to 11.8. The benchmark is the worst shape: one chain of refunds, and addresses that crowd one section.
The turns, the refunds, the table of waiting fills, and closing and hashing that one section are each still on one goroutine. The work still grows with the pools, so the test still fails.

**A fix that was not tried.** Plan at once up to a size that one block can afford, and spread only larger plans. That needs the planner that kept its state between blocks, which was deleted, and brings bug 936 back above that size.
