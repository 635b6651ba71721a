# Bug 633: after a short stall, a TWAP's slice took quotes whose cancels were waiting

**Status: fixed.** Two storms broke P51 alike, with seeds 693497 and 411057. An earlier check had seen it once (seed 139064), and had blamed a split of the network.

Two validators of four were away for about 3 s, which is no halt. A proposer reads only what the laggards hold too, so the next cut read no order at all. Such a cut is level, since it has no taker to favour.
But its time was fresh, and a slice goes by the clock. One took a quote whose cancel the proposer itself had held for 2.9 s. The next block read that cancel.

| Option | Why not |
|---|---|
| Have the judge date a slice by when it fell due | P51's words allow it, but the maker loses all the same |
| Witnesses refuse a cut that is much older than its time | A cut that reads nothing must stay valid, or nothing ends some stalls |
| Cancel-only blocks after every gap of 1.5 s | Liars' turns in a row make such gaps, and would then drop takers' orders too |
| No slice in a block that reads no envelope | One old envelope would undo it |
| No slice in the one block after a gap, unless it has a quorum's fresh reports | Tried in 97a4f508. Both seeds passed, but a new one (205941) failed: after a failed turn the second cut is careful, and may read nothing too |
| **While the book reopens, no slice until a third of the power has reports from the last second** | Chosen. A cut that reads a fresh batch must be level, so it has read the old cancels |

It costs a slice a block or two after a stall, and nothing otherwise. `TestASliceWaitsForTheCancelsOfAStall` has the rule.

A later review found a further cost, which was not measured. Slices go on waiting, though other orders trade, for as long as gaps of over 1.5 s recur and the reports that cuts read are over 1 s old.

The rule misses a stall in which blocks keep coming and read nothing. That is [bug 1710](bug-1710-slices-in-blocks-that-read-nothing.md).
