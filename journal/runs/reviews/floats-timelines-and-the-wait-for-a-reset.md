# A second reading of the floats, the engine's timelines and the wait for a reset

[The last review](../../tests/review-of-recovery-and-speed.md) read the first two only through their tests, and nobody had checked the longer wait. This is the project's own reading of 16bb9f75, by a model that wrote none of the three. Nothing was run for it.

## The floats of `edwards8`

They are sound.

| Checked | Result |
|---|---|
| Each column stays where its rounder rounds | The second is the largest: 2 + 4 × 19 = 78 times 2^126, and 13 × 78 = 1,014 is under 1,024. The first reaches 878 |
| No sum of low parts and carries loses a bit | The largest is the top column's carry times 19, at 2^51.6 |
| Every product keeps within `maxSpread` | Doubling has the largest, 3 × 4. An addition has 3 × 3, and a decoded point times a sum 4 × 2 |
| The assembly's columns are the twin's | Term by term, for the product and the square |
| A fault cannot refuse a good signature | Only the curve library refuses one |
| A hint cannot change a verdict | It must solve the curve's equation, and have the encoding's parity. Otherwise the point is decoded without it |

One comment is slightly off. The test says that the second carry adds at most 2^9 to a limb, but the lowest can get 1,667. That is one part in 2^31 of the limb, where the margin is one in a hundred.

## The engine's timelines

Nothing was found beyond [what the decision lists as left](../../decisions/recovery/timelines.md#what-is-left). These ways were tried, by reading:

- A block with the placeholder and transactions skips the hold on unfair blocks. But `checkEvidence` then judges the placeholder as a double vote, and refuses it.
- An empty block with real evidence would pass for an opening block. No honest validator offers one to its engine.
- A replayed go-ahead names another hash, or is over 30 s old.

## The wait for a reset

**The proof covers the download, and not the 2 s for each block.** A liar with the true book can send just what the last honest holder would on a slow link. So any design must wait for the snapshot and the batches since, at the slowest speed that it allows.
The 2 s is the time in which gossip finds one honest holder among liars, asking a few at a time. A design that asked all at once would not need it, and would fetch each batch up to 20 times. So that term is a choice, and the guarantees now say so.
It costs only time, and only once every honest book is lost.
