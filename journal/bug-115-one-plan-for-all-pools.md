# Bug 115: a gap that bankrupts very many pools stops blocks for over 10 s

**Status: open.**

## How it showed

The fix of [bug 100](bug-100-unbounded-plans-and-counts.md) left it as a cost, worked out from 40,000 pools. The ledger was then run alone on that bug's chain of pools of $8, once for each size, on three cores of a busy machine.

| Bankrupt pools | To open the block, which makes the plan | To open and seal it |
|---|---|---|
| 100,000 | 2.3 s | 3.9 s |
| 1,000,000 | 14.3 s | 21.3 s |

Quiet cores would be faster, but the time grows with the pools, and nothing bounds those. It takes $8 million in such pools and a real gap of 20%, or a crash among as many honest traders. No validator need be faulty.

That breaks P39. By the rules of [overtime](bug-35-slow-block.md), the first proposer gives up after 10 s and offers an empty block, and the next may take 18 s.
The limit doubles until the block fits, so trading resumes by itself, and no answer is wrong. No network was run with so many pools.

## Cause

A block makes at most 65,536 fills of a settlement, and leaves the rest to later blocks. But the first one finds and ranks every bankrupt pool, plans all their fills, and puts those that must wait in the state
(`dueHandovers` in `internal/ledger`). Every witness and every voter repeats that, and no smaller cut lessens it.

## Fix

None was tried. No fill's amount is final until the plan's last step has refunded the surpluses, so a block cannot plan only its own fills.
Planning over several blocks needs the unfinished plan in the ledger's state, which changes its format and the rules that the checkers model.

## Cost

None.

## Tests

`TestABlocksWorkIsBoundedHoweverManyPoolsAreBankrupt` in `internal/ledger` is an expected failure. It counts the bytes that the first block allocates, and not seconds, so that no machine's speed decides it.
Those are 166 MiB for pools that just fill a block, and 532 MiB for four times as many.
