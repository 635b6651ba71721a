# Bug 113: Blocks that keep taking over 5 s stay cancel-only

**Status: open.**

## How it showed

In [the check of the promises](../audit/results.md), other work left some networks about a third of the processor time that they needed.
In `audit/one-machine` (13 validators, seed 936003) blocks came 3.6 s apart at the median and often over 5 s. For 87 s none could trade, although at most f were faulty.
That breaks P53 and P40. Liquidations and stops waited too. No answer was wrong, and trading resumed when the hosts were faster. The check before had met it once, in `overload`.

## Cause

A gap of over `halt_gap_us` between cuts counts as a halt, and starts the 20 s of cancel-only blocks afresh (`Mode.Next` in `internal/budget`).
The next block can end the stretch only if it comes sooner than that, and brings a quorum's newer reports. The rule cannot tell slow blocks from one halt after another.

Why those blocks were so slow, although the validators shed most placements, was not traced. It may be [bug 61](bug-61-stays-slow.md).

## Fix

None was tried. To let the 20 s run on through a second gap would be one line. But the first block after a real second halt could then take quotes whose cancels are still on their way, which breaks P52 and costs makers money.
As they are worded, P52 and P53 cannot both hold while every gap is over 5 s. A fix needs evidence that cancels flowed during the gap, such as a quorum's word of it in their reports. That changes the protocol.

## Cost

None.

## Tests

`TestSlowBlocksAreNotCancelOnlyForEver` in `internal/budget` is an expected failure. Its control, with blocks 4 s apart, passes.
