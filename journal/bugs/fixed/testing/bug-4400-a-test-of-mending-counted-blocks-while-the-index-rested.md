# Bug 4400: a test of mending counted blocks while the index rested

**Status: fixed.** The CI run found it, under `-race` on a loaded machine: `TestTheFillsOfAJumpAreIndexedWhenTheyCome` lacked every trade of the jump.

**The cause.** It is in the test. A step of mending that takes over 250 ms and mends nothing is followed by a rest of ten times as long, so that new blocks do not wait for a cold store. The test gave the index 50 blocks, which can pass within that rest. It then went on although a gap was still reported, and compared the trades before the gaps.

**The evidence.** One stall of 400 ms, put into such a step, gave CI's failure (item 14, height 56 for 17), with the gap rightly reported. CI's log does not show the gaps, so the stall there is inferred.

**The fix.** The test waits until the index says that it is mended. It then requires whole answers with no gap, before the restart as well as after it. It passes with the same stall.
