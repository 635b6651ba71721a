# Bug 2480: slow clocks could date a block too early for a received cancel

**Status: fixed.** Floors were never released.

## How it showed

Seed 600402 of the adversary, on 163a0057, was one of 500 new ones. The clocks of three validators in seven stepped back by 7.2 s, and no block committed for 8 s.
One of the three then proposed, the other two witnessed, and the rest followed their prevotes. That block was dated 7.2 s early, so it read a cancel and found it too far ahead to act.
The next block filled the quote, for an order that was signed 1.86 s after the cancel's receipt.

## Cause

[Bug 1970](bug-1970-received-cancel-found-too-soon.md) had the origin work out the earliest date that a block could have: the last cut's, plus the time since, less 4 s. That is true only while at most f clocks are wrong, and floors promise to need no agreed clock.

## Fix

This was the third bug of that estimate and its kin, after 1312 and 1970, so the estimate is gone. The one bound that holds whatever any clock says is the last cut's date, and a receipt now goes by that alone.

| Option | Why not |
|---|---|
| A cancel of one order acts whatever its own ID | It keeps those receipts in a stall, but not those of replacements or of cancels of many orders, and it is one more rule in the matcher, its model and two checkers |
| Witnesses refuse a cut that is dated before its batches' stamps | A lane whose clock had been a year ahead could not be read, so floors would need a clock too |
| The book keeps an early cancel until its time | A taker may backdate its own ID, and so pass it meanwhile |

**What it costs.** A cancel that is signed over 5 s into a stall is answered `unknown_outcome`, where 40 running validators had given it a receipt. It is still carried, floors still hold it, and the blocks after such a stall are cancel-only. Nothing changes for the first 4 s after a commit.

## Tests

The seed passes with the fix, with the same blocks up to the failure. In `TestFloorsGiveNoReceiptForACancelThatItsBlockMayFindTooSoon`, the case of a stall of a minute required a receipt. It now requires none, and failed so before the fix. A new case requires one after a stall of 4 s.
