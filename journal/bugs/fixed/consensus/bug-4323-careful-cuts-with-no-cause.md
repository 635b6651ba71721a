# Bug 4323: careful cuts went on for minutes or hours with no cause

**Status: fixed.** The study of speed found it, in a run on separate machines.

**How it showed.** For 85 s after the last lie, fills waited about 150 ms longer for a cut. Nine of 16 validators had a recent strike and no rest, and each of their cuts left about 260 ms of orders to the next block.

**Cause.** Any strike called for two minutes of careful cuts, and a second for up to four hours. Most honest strikes are for turns that were declined or late, which care cannot prevent.

**Fix.** A strike calls for care only once two blocks that the validator has proposed have failed, within four hours. Care right after anyone's wasted turn is unchanged.

**Cost.** Liars can spoil one more turn of each validator, and two after it has restarted. In the adversary's `framing` they made 255 of 2,717 blocks, against 251 of 2,711. No stall of `-row=13 -spoil` grew, in 12 seeds.

**Tests.** `TestAStrikeAloneCallsForNoCarefulCut` and `TestAProposerLosesCutsOnceTwoOfItsBlocksHaveFailed`.
