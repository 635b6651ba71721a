# Bug 916: a copy's old blocks could be believed on their commits alone

**Status: open.** It is fixed for retired keys, and open for blocks that were given up. It was known from [the work on rescues](rescuing-the-past.md), and stated as a limit.

**The cause.** A restored archive checked each record against its commit, which retired keys can forge. And a rescue takes a copy's block on its commit as a last resort.

**What was done.** A restored block or receipt whose signers have retired is served only once it is tied by hashes to the newest handover (`archive/outlived.go`). A false one is set aside. One that cannot be traced is kept, not served, and sought from peers. An observer now distrusts a restored archive as a validator does.

**What is left.** If a network has given blocks up, and has then lost the true blocks of those heights and the next, a rescue can take the given-up ones from an old copy. Nothing that is left tells them apart. Without the last resort, true blocks below any loss would be lost for good, which takes one disaster and not two. A record of each go-ahead's height and time, kept beside the keys, might tell them apart, and was not built.
A whole copy, with its engine, is still trusted as the validator's own disk is.

**The cost.** The first read of such a block takes some tens of headers. Under protocol 1 it takes one for each block, and is refused with `catching_up` until that is done.

**The tests.** `TestRetiredKeysCannotForgeARestoredCopysPast`, and the expected failure `TestGivenUpBlocksAreNotRescuedAsALastResort`.
