# Bug 221: fetched finished orders wait until unfilled ones of their age are pruned

**Status: open.**

## How it showed

A tester of the operator's tools replaced a disk with `keep_outcomes` at 10 s and `history.keep_unfilled` at a minute. The validator said `Whole past: yes`, and at first listed none of the older finished orders. It listed all of them later, by itself.
Its answers named the gap as `missed` meanwhile, so none was false.

The wait is the difference between the two settings, which are equal by default, and about a minute more, since pruning goes by whole minutes. After a halt of over two hours it can also last while the clock for pruning catches up, which a restart cuts short.
The tester saw that when `data/history` was built again across such halts.

## Cause

Outcomes are fetched only for `keep_outcomes`. Of an older block, a validator gets only the orders that had a fill, and TWAPs. The index cannot record that it lacks just the unfilled orders of some span.
So it takes such a block only once its unfilled orders would have been pruned, and the blocks below wait behind it.

## What was tried

[Bug 220](bug-220-new-disk-withholds-finished-orders.md) removed the case that default settings met. Two fixes for the rest were considered, and neither was built:

- **Pruning the unfilled orders up to that block at once** would delete older ones that the validator has, and was asked to keep.
- **A gap for the unfilled orders alone** is the right fix. It changes the index's format on disk, and how gaps are mended and rewound.

## Tests

`TestOrdersThatFilledComeBackThoughUnfilledOnesAreKeptLonger` in `internal/history` is an expected failure.
