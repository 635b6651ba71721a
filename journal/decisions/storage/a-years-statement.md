# A year's statement

Status: current.

## The problem

The history index kept 30 days by default, while the node kept every block for ever. A trader who needed a tax year found that out too late, and `halyard statement` could only refuse.

## Options

| Option | Verdict |
|---|---|
| Read the blocks when the index has no more | A year is 126 million blocks, and at the peak about 6 TB of fills, most of it in a cold store. One statement would read all of it |
| A filter of accounts for each volume, and then the blocks | A position pays funding every hour, so no volume could be passed over for anybody who holds one |
| Keep only fills, funding and transfers for longer | It saves the markets' trades and the finished orders, but needs a third retention, and bundles in the store that do not mix the two |
| **Keep the whole index as long as the blocks, unless the operator says** | Taken. The index already moves to the cold store, and a query already reads only its own account's bundles. It is one default |

At a sustained peak the index adds 16 GB a day to the blocks' 66, so a node that keeps every block grows by a quarter more after its first month.

## What is left

- A `config.toml` that an earlier release wrote names 30 days, and keeps them. An index that has been pruned must be built again from the blocks.
- With a cold store, the index's references stay on the disk for ever: one for each active account and kind in each six hours. That was not measured.
- A statement of a year reads up to 1,460 bundles for each of its three lists, one after another. It was not timed against a real bucket.
- The test is of the index alone, with a chain whose blocks span over a year. No node has run for one.
