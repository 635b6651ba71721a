# Bug 1207: a validator at block 218 refused a go-ahead because its store had block 144

**Status: fixed.** Found by the test of the fixes to signing.

A validator was restored from before a change of seats, and started before its peers. It caught up far past its store's newest block, and then refused each go-ahead.

**Cause.** The store is [searched once](bug-1201-go-ahead-beside-later-blocks.md), here at height 0, when that block's signers were unknown. The result was kept as text, and never compared with the validator's height again.

**Fix.** The result carries the block's height, and stops only a go-ahead below it. That costs nothing. To search again would read whole volumes each time.

**Test.** `TestAStoredBlockOfUnknownSignersStopsOnlyAGoAheadBelowIt`.
