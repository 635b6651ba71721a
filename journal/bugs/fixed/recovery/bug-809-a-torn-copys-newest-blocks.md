# Bug 809: a torn copy's newest blocks were given up in silence

**Status: fixed.** The test of restores saw it twice. The copy's engine had blocks up to 380, and after the manual's steps the chain went on from 288, or 320.

**The cause.** With a cold store the engine keeps few blocks. It had pruned those that follow the copy's ledger, so it was set aside, and nothing looked at it again.

**The fix.** At a start the validator shows its own engine the newest commit of each copy in `data/`, as an observer would. One that is in doubt then signs nothing, says which blocks are at stake, and needs a go-ahead with `--give-up`. The blocks themselves cannot be applied, since those before them are not in the copy. Fetching those from the cold store, where some may be, was not built.

**The cost.** Each start opens the engines of those copies.

**The tests.** `TestATornCopysNewestBlocksAreNotGivenUpUnasked`.
