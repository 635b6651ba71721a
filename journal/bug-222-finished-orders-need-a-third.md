# Bug 222: finished orders that few validators keep are lost when those replace their disks

**Status: open.**

## How it showed

A tester of the operator's tools had two of four validators keep all blocks, and two prune. The first two replaced their disks in turn, by the guide. Each said `Whole past: yes`, with no warning.
Every trade survived, but of 73 old finished orders that had a fill, no node listed any. Answers named the gap. That breaks P96, since a peer had them when the first disk was replaced.

## Cause

No header commits to an order's terms. So a block's finished orders are believed only once over a third of the power has given the same hash, and are given up if too few have them.

## What was tried

- **A warning** was added, which is not a fix. `status` says that too few peers vouch for some finished orders, until the next start. The guide now says how many must keep them, and that a copy of `data/` saves the rest.
- **Taking them on fewer peers' word** was not built. One liar could then have a validator list false orders, which is worse than a named gap.
- **Having each header commit to them** would let one peer do. It changes the protocol and the work of every block, and was not built.

## Tests

`TestFinishedOrdersThatOnePeerKeepsAreFetched` in `internal/recovery` is an expected failure. `TestFinishedOrdersThatTooFewVouchForAreReported` tests the warning's source. With the tester's script, both replaced validators now warn.
