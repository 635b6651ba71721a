# Bug 146: after a short halt, a stop was sold to a stranger's far bid, or was ended

**Status: fixed.**

## How it showed

A tester of the trading rules paused two real validators of four for 3.5 s, while the index fell to a stop for $975,000. It filled at a standing bid 8.5% under the index, and its owner lost $82,000.
After a pause of 2.5 s with no such bid, it was dropped with `no_liquidity`. With no pause, or one of 8 s, it filled at the maker's quote.

## Cause

After 1.5 s of silence validators take cancels and no orders, so a maker that requotes loses its quote. But the book [reopened gently](../ordering/bug-62-stops-after-a-pause.md) only after cancel-only blocks, which take a gap of 5 s.

## The first fix

The book also reopens after any gap of over 1.5 s between cuts (`Mode.Next` in `internal/core/budget`). The ledger and the lanes share that constant. The model, `lab/judge/checker`, both audits and the thief have the rule.

**What that left.** The ledger sees gaps between cuts, and not silence. A proposer that is still running can date a cut inside a halt, which then falls across two shorter gaps.
Four real validators were paused 11 times for between 1.48 and 2.08 s, and shed orders each time. Twice no gap was over 1.5 s: once it was 1.33 s, and once there were two, of 1.15 and 0.67 s.
By arithmetic a halt of up to about 3 s can be split so. A stop that is due just then can still be harmed. These were considered, and not built:

- **A lower limit** would have to be 0.75 s. One wasted turn takes longer, as does every block of a network with an interval of 1 s. Stops would then be held near the index nearly always.
- **Reopening when a third report that they are unsettled** comes too late if the cut has a maker's cancel and not yet those reports.
- **Adding up two gaps** needs another field in the ledger's state, and holds stops for good once blocks take 0.75 s.

## Cost

A rule of the protocol has changed, and no format. A binary from before it computes another ledger after such a gap.

For 5 s after any such gap, a stop that finds no quote within 1.25% of the index stays armed instead of filling further away, and an entry with a trigger that fills in part loses its rest.
That lasts for as long as such gaps keep coming, which slow blocks or liars' wasted turns can bring about.

The thief's games with halts had a minute between one pair of blocks in five, and would have been reopening nearly always. Seven in eight of those gaps are now 1.5 s, so those seeds play other games than before.

## Tests

`TestAStopWaitsForQuotesAfterAShortHalt` failed, and passes. The tester's two pauses now leave the stop filled at the maker's quote.
`TestAStopWaitsForQuotesAfterAHaltThatFallsAcrossTwoGaps` was an expected failure until the second fix.

## Attempts to break the first fix

A tester paused two of four real validators for 1.8, 2.5, 3 and 3.5 s, once each. The stop filled at the maker's quote every time, so those runs did not meet what is left.
With the new rule taken out, `TestAStopWaitsForQuotesAfterAShortHalt` fails, and so do the thief's games. [The changes to the checks](../../../tests/changed-tests.md#the-changes-for-bugs-140-143-and-146-and-the-spenders) were read too.

## The second fix

Every guess at whether makers were shed has a hole. So under protocol 2 every stop and take-profit is held near the index for 5 s from the block in which it falls due (`match/hold.go`).
That also covers an overload that sheds quotes and leaves no gap.

The prototype counted 20 blocks instead, and would have done away with reopening. But slow blocks would then hold a stop for far longer than 5 s, and protocol 1 and slices need reopening anyway.
Time is enough: a halt that reopening misses lasts at most about 3 s.

### What stops lose under each rule

We feared that the hold would cost more in a real fall than it saves. We recorded the inputs of all 788 blocks of one run of `crash-day.toml` (4 validators, `--scale 0.03 --variety 8`),
and matched them again under each rule. The lab's traders never look at outcomes, so the comparison is exact. The variety has no stops in the markets that fall by 11%,
so we also gave the flow's longs stops for their whole positions, 1% to 10% below the index. In some rows we also withdrew the bids near the index at each fall.

A figure is the loss against the index at which a trigger fell due, in basis points of its value. It counts fees and the forced fills of the next 10 s, and values what is left at the index then.
Below 0 is a gain, from quotes that the jump left behind.

| Triggers | Bids withdrawn | No hold | Hold | Hold, unless the pool is due for liquidation |
|---|---|---|---|---|
| The variety's 1,450 stops, $715,000 | None | −96.6 | −102.3 | −102.3 |
| Its 1,162 take-profits, $679,000 | None | 77.7 | 5.2 | 5.2 |
| A tenth of the longs, $1.2 million | None | −162.6 | −162.6 | −162.6 |
| | Within 2%, for 10 s | 219.2 | 63.8 | 63.8 |
| | Within 5%, for 2 s | 398.0 | 55.4 | 55.4 |
| All the longs, $42 million | None | 0.8 | −3.0 | −4.8 |
| | Within 2%, for 10 s | 96.9 | 84.2 | 82.5 |
| | Within 5%, for 2 s | 75.1 | 65.1 | 65.0 |

The hold lost in no row, so it was not narrowed. Releasing the stops of pools that are due gains under 2 basis points, which is not worth a special case.
Our first count had the hold losing 17 points with all the longs. It had left out the liquidations that follow once a stop has been dropped unfilled.

These falls are single jumps. If the index keeps falling while no bid is within 1.25% of it, a stop loses up to 5 s of that fall. No workload has such a fall, so that was not measured.

### What else it costs

An entry with a trigger that fills in part near the index loses its rest, in any block. A slice is held only while the book reopens, so after a split halt it can trade as far as its own slippage.

The book keeps the time at which each trigger fell due. `BenchmarkHeldStops` holds 262,144, the most that a block looks at. On three busy cores such a block took about 0.23 s with no times kept,
0.70 s with a deferred note for each (commit 164f3854), and 0.39 s with one map that each block replaces, which was chosen. The last two are single runs.

`TestAStopTakesAFarBidOnceItHasBeenDueForFiveSeconds` has the end of the hold. The matcher's model, the history checker, the thief and the storm have the rule.

## Attempts to break the last fix

A reviewer who did not write it read the change, and ran nothing beyond its existing tests. Held stops that cannot fill take no steps, so it looked for a free flood. They still need $1.3 million to fill the list of due triggers, and about as many new orders a block as before.
The time to defer a note for each of 262,144 was not measured. An index that moves to and fro across a trigger starts its hold again each time, which the guide says.
