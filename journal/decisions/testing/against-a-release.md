# The release itself as the oracle

Status: current.

## The problem

The ledger and the book change their layout, with one implementation of the rules, and protocol 3 must give the very blocks that a55afadd does.
The matcher's model shares the ledger, and the recorded chains have only 1,320 blocks of a few dozen accounts.

## What was built

`make differ` builds two programs inside a55afadd. One writes tapes of random signed traffic. The other is `lab/differ` itself, which plays a tape and prints five hashes for each block: its fills, its outcomes, some accounts before and after it, the book, and the header.
This build then plays the same tape with lost votes, stacked blocks, shadows, a voter's check and restarts from disk, and must print the same.

| Option | Why not |
|---|---|
| One generator, compiled in both trees | It would be a second copy of the tests' traffic, and both sides would pay for signing on every run |
| Keeping the old ledger in the tree | The issue forbids it, and it would be edited along with the new |
| More recorded chains | A million blocks are 7 GB |

The tapes draw on the release's own traffic, which is frozen with it, and add up to 120,000 accounts in up to 400 markets, with a crash every eight blocks.
Seventeen seeds reach 85% of the statements of `book`, `match` and `ledger`.

**It does not reach** the bounds of a block that take over 100,000 orders, such as deferred sweeps, nor deltas of checkpoints. The model has those, with small bounds.

## A million blocks

On 668e8d0d, which has the flat ledger and book, `make differ ARGS="-first 1000 -seeds 1344"` found no difference in 1,016,820 blocks. It took eight minutes of 32 cores, and none of those seeds had been run before.
They had 343 million outcomes, 28.6 million trades, 505,152 liquidations, 3.5 million fills by deleveraging, 1,176 decrees, 14,556 blocks of a settlement and 38,052 cancel-only blocks.
With two bounds of a block lowered on purpose (`steps` and `namesakes`), all of the first eight seeds differed.

Later work on speed changed a digest in about one seed of 130. [The release's checks](../../runs/reviews/release-0-3-0.md#after-the-freeze) found that, and have the runs on the final code. Run many new seeds after any change to the core.
