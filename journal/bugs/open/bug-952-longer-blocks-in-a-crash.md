# Bug 952: a crash that fills the matcher makes longer blocks than it did in the first release

**Status: open.** The review of weakened tests found it.

**How it shows.** In a model of a matcher that can only just do the peak with a crash day's fills, db3998e8 held blocks to 1 s at the onset, and to 0.7 s later. They now take up to 1.10 s, and then 0.95 s.
The test's limits were raised when [the window](../../decisions/ordering/window-by-what-commits.md) replaced the old rule. No answer is wrong, and more orders are taken than that release had to take, but a cancel waits longer.

**The cause.** The window sheds nothing that commits well within 2 s. It cannot tell a block that is slow for its size from one that is slow for lost rounds or long links, where shedding would gain nothing.

**What was tried.** The peak is 170,000 units a second, and the model now carries 139,000.

| Change | Dear blocks | What broke |
|---|---|---|
| A fill counts as 40 units, not 20 | The same | Two tests. Blocks of 1.9 s that are slow for other reasons shed 17% of the peak |
| A window of 1.4 s | 0.71 s | Eight tests. Those blocks shed 29%, and one lost round sheds too |
| The same, and a fill counts as 28 | Within the old limits | The same eight. They shed 35% |
| What blocks carried counts for 68%, and a fill as 44 | Within the old limits | Six tests. They shed 20%, and a halt's cancels no longer drain in six blocks |

So each way to the old limit refuses orders that the network could carry, or keeps trading closed for longer. None was kept.

**The window now goes by the share of time that the book spends matching,** and the model still gives 1.10 s and 0.95 s, at 73% of the matcher's speed. Blocks of 0.7 s need a rate of at most 64% of it, and the test of the present limits requires two thirds.
So in this model no window passes both tests. One of the two limits must be given up, or a block's fixed cost must fall. [Closing a bankruptcy in one block](../../decisions/ledger/crash-in-one-block.md) does not bear on it.

[A faster ledger](../../decisions/ledger/heavy-blocks.md) does not either, since the model sets the matcher's speed by the load. With a fixed cost of 250 ms, blocks of 0.7 s leave a third of the matcher idle and shed 29% of the load.

**The test's model is out of date.** It has each match follow the vote before it, and the two now overlap. In [a model that has that](../../decisions/ordering/a-window-with-slack.md), a matcher that the load would keep 90% busy makes blocks of at most 0.62 s, and 5% is shed.
But that model has no first release to compare with, and real blocks of a crash were up to 1.3 s apart with the matcher half idle. So the test was not replaced, and the bug stays open.

**The expected failure.** `TestBlocksOfDearWorkAreAsShortAsInTheFirstRelease` has the old limits, and reads no clock. `TestDearWorkIsHeldToShortBlocks` keeps the present ones.
