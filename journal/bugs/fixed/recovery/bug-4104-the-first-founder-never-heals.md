# Bug 4104: the first founder of a network that had grown never healed a damaged disk

**Status: fixed.** Found by the test of the core, on real validators.

**How it showed.** A network of one grew to four. With one wrong byte, the founder exited with `damaged_data` at every start, and advised a restore.

**Cause.** Whether it was a quorum alone was worked out from the genesis.

**The fix.** It goes by the newest validators that the node knows to have taken over. So a survivor that has become a quorum alone now keeps its data, too.

**Test.** `TestDamagedDataIsKeptOnlyByTheValidatorThatIsNowAQuorumAlone`, which was seen to fail without the fix.
