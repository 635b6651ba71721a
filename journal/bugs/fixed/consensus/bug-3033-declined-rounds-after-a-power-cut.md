# Bug 3033: after a power cut of all, no block came for 17 s

**Status: fixed.** That is, as far as blocks go. The runs on 60 machines found it.

**How it showed.** A validator took 4 s to start, 5 s to read its book and 7 s to replay 98 blocks. Proposers declined 13 rounds meanwhile, and the first block came 17 s after the power.

**Cause.** A proposer that cannot witness leaves its round to the next, until a third of the power has failed. Here the next was no better placed.
The rule that offers an empty block when too few have a book came after the rule that declines, and it counted a book that was still far behind.

**Fix.** A book counts only if it is within four blocks of the last cut. If under a third of the power has such a book after a stall of 3 s, nobody declines, and proposers offer empty blocks.

**What it does not do.** The first cut still waits for a third of the books to be read and replayed, and the first fill for the pause after that. That is a matter of speed. The fix has not run on 60 machines.

**Cost.** Each empty block earns its proposer a strike, as a declined round did, and there are more of them. Both are forgiven if the first cut's reports show the outage. The first cut after many empty blocks is a small one.

**Test.** The adversary's `replay`, in which every book replays for 12 s. On 13 validators the first new block came after 13.25 s, and now after 5.9 s, which is the mean of two seeds.
