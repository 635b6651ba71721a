# Bug 2502: a validator that came back after a rollback was told to have the whole network stopped

**Status: fixed.** Found on four real validators.

**How it showed.** It had signed at height 168, and the restarted chain was at 154. It set its blocks aside and followed the chain, but neither voted nor answered.
`status` said that it waited for a peer with the rest. `halyard recover` said to restore a backup, or else to have all operators stop their validators and run `--forget`. That would halt a healthy venue, and need go-aheads.

**Cause.** The advice knew one reason for a signature above the blocks: that the blocks are lost.

**The fix.** If the chain has been restarted, and a quorum votes at the validator's own height, both say to stop this one and run `--forget`.

**Since then** a validator with no remote signer [forgets them by itself](bug-3951-recovery-has-traps-that-need-a-person.md).

**Test.** The end of `TestTheAdviceNamesAllThatWouldBeGivenUp` now has the assertions that were seen to fail without the fix.
