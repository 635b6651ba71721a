# Bug 906: with a small `keep_blocks`, the book was dropped though one disk had it

**Status: fixed.** A run of the storm showed it, and the check of the promises repeated it. Only a devnet accepts such a setting.

**The cause.** A copy of the book is checked against the records of the blocks since its anchor. The holder had pruned them, and the others would not have fetched them.

**The fix.** Such an archive keeps a spare of each record for as long as its step, and gives those to peers alone. A validator that is offered a copy fetches down to its anchor. Simply keeping the blocks would have changed what `keep_blocks` means to clients. Trusting the steps because they lead to the present ledger is unsound: other cuts could lead there with another book.

**The cost.** Up to 2,048 more records on such a devnet, or as many more as its blocks are faster.

**The tests.** `TestASmallKeepBlocksLeavesWhatACopyOfTheBookNeeds`.
