# Bug 1710: a TWAP's slice passes received cancels while blocks come and read nothing

**Status: fixed.** [The last section](#closed) says how. The rest is as it stood while the bug was open.

The last check of the promises found it. No fix has been tried, since the release's code was by then frozen.

## How it showed

The storm `--schedule lies --seconds 45 --seed 884652` broke P51 on c7c14bc3, on a busy machine. Of four validators, 0 was lying (`stall_split`, `false_prices` and `twin`), and 2 was cut off at 23.96 s.
Validators 1 and 3 each called a cancel received, at 24.24 and 24.18 s. The run was not repeated. Its record has these blocks, all from honest proposers, and none cancel-only:

| Block | Round | Proposer | Cut's time, s | Gap, s | Its cut reads | Fills |
|---|---|---|---|---|---|---|
| 93 | 0 | 3 | 23.95 | 0.25 | Three lanes | 4 |
| 94 | 1 | 3 | 24.55 | 0.60 | Nothing | |
| 95 | 1 | 3 | 25.63 | 1.07 | Nothing | A slice, 1.38 and 1.44 s after the receipts |
| 96 | 0 | 3 | 25.88 | 0.25 | Nothing | |
| 97 | 2 | 3 | 26.85 | 0.98 | Nothing | Another TWAP's slice, 2.61 and 2.67 s after them |
| 98, 99 | 0 | 1, 3 | 27.10, 27.35 | 0.25 | Nothing | |
| 100 | 1 | 3 | 27.60 | 0.25 | Three lanes, with both cancels | 68 |

Neither slice filled the cancelled quotes, but no rule kept it from them.

## Cause

It is what the fix of [bug 633](bug-633-slices-passed-cancels.md) left. `Judge` and `PassesAssured` compare a cancel with the freshest batch that a cut reads, so a cut that reads nothing passes both.
A slice needs no batch, as it goes by the cut's time. Its only guard is `Draft.SlicesWait`, which looks at the age of the reports only while the book reopens: after cancel-only blocks, or after a gap of over 1.5 s **between two blocks**.
Here no gap was over 1.07 s. So the lanes went unread for 3.65 s, and the ledger saw no stall.

**Why honest proposers read nothing** is inferred, since no log holds the adverts or a cut's credits.

- Block 94 followed a failed turn. A careful cut (`OnlySpread`) reads what three of four hold, or what is 750 ms old, and the oldest unread batch of an honest lane was 600 ms old.
- From block 95 on, those batches were over 1.5 s old, so a validator that had not advertised them lagged. `OnlyHeld` then stops at what three of four hold, for up to 4 s.
  Validator 2 was cut off. Validator 0 seems to have lost its connections for orders to its twin: no block from 93 to 99 read its lane, and it refused validator 1's cut in round 0 of block 95 for lacking its batch 52. Block 100 read 24 batches of that lane.

A trial of those two functions, with such adverts and ages, gave empty cuts at 0.6, 1.67 and 3.4 s. It gave a full one at 0.85 s, as in that round 0, and at the later ages if validator 0 kept up.

So this run had two faulty validators of four, which is over f. The storm holds a validator to its receipts while it stays well itself. But by reading, the bug needs no more than f:
liars with turns in a row may propose cuts that read nothing, under 1.5 s apart, and their own TWAPs then trade. One gap of 1.25 to 1.5 s before such a cut is enough too. Neither was run on real processes.

It is not [bug 67](../../open/bug-67-kept-cut.md), since each block committed within 60 ms of its cut, nor [131](bug-131-late-witness.md), since no arrival time was compared. No honest validator had restarted, as in [1673](bug-1673-holders-give-up.md).
[Bug 940](../matching/bug-940-slices-wait.md) is the opposite fault of the same guard. Nor is it recent: the test fails alike on a337579a, and `SlicesWait`, `OnlyHeld` and `OnlySpread` have not changed since.

## What to try

From protocol 3, have `SlicesWait` ask for fresh reports in every block. That would widen bug 940, so the two are best fixed together.
It also changes the first case of `TestASliceWaitsForTheCancelsOfAStall`, which expects a slice after a gap of 1.5 s with no report.

## Test

`TestASliceWaitsForCancelsWhileBlocksComeAndReadNothing`, in `internal/core/match`, is expected to fail. Blocks come 0.5 s apart and read nothing, and slices trade 2 and 3 s after the last cut that read a lane.

## Closed

From protocol 4, by [floors](../../../decisions/consensus/voting-by-floors.md), which bind a cut that reads nothing like any other. A cut counts as heard of no sooner than its date, by which slices fall due.

The test is the adversary's `-extra=siege -validators 19 -seeds 1`, of whole validators. With `-protocol=3` a slice takes the quote 1.86 s after the receipt.
The expected failure tested the matcher alone, which no longer has a rule for this, and is deleted.
