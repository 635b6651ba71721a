# Bug 3075: Slow readers of `l4Book` at one address held up all others

**Status: fixed.**

## How it showed

The test of large blocks and many readers found it. One address had 100 sockets that did not read. Another waited 49 s for the book of an empty market.

## Cause

Snapshots had one line for all addresses, and a reader that was stuck kept its turn for 2 s.

## Fix

They use the turns that go by address, and a write that waits 100 ms gives the turn up. The other address then waited 9 ms.

## Cost

One address's snapshots are begun one after another.

## Tests

`TestAStuckReaderGivesUpItsSnapshotsTurn` in `internal/serve/hlapi`.
