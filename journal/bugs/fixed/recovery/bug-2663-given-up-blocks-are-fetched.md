# Bug 2663: a validator that fetched the chain took given-up blocks from a peer that still had them

**Status: fixed.** Found on real validators, as a leaver that exited with "wrong Block.Header.LastBlockID".

**How it showed.** Any validator with an empty disk, or one that had just set its blocks aside, believed the commits of a peer that was left on an earlier timeline. One liar would do.
It served given-up fills until it set them aside again, or exited when the two chains met. Or it took the given-up commit for the chain's height, and neither answered nor voted until the chain had passed that.

**Cause.** It judged commits and blocks by the timelines of its own newest block, which had none yet. Its peers showed it the newest header in every answer, and it used that only to judge its own block.

**The fix.** It keeps the latest timeline that a peer has proved, for as long as the process runs, and judges votes, commits and blocks by that (`engine/givenup.go`). A fetched block is judged when its turn comes, and not when it arrives.
If it has believed a commit that turns out to be given up, it starts its parts again. That also frees a validator to which a liar has shown one before the opening block, if the others can commit that block without it.

**What is left.** A node that hears only the stale peer takes its blocks, until it hears another. [The guarantees](../../../../docs/guarantees.md#crashes-and-lost-disks) say so.

**Test.** `TestAValidatorThatFetchesTheChainKeepsNoGivenUpBlock`, which was seen to fail without the fix.
