# Bug 2020: the book could forget IDs that a late request had just used

**Status: fixed.** It was in protocol 4 only, which no release has.

## How it showed

It was found by reading, while the book's lists of IDs were rewritten. No run had shown it.

A wallet that counts its nonces can lower its account's horizon, by a hold, in the block that reads its request. If that block then used nine or more of the
account's IDs, the book forgot the earlier ones that were not open orders. A replay of those actions acted again. Whether it did depended on when a validator
had last compacted that account's list, so books could also drift apart. A commit beneath such a block could drop the whole account.

## Cause

The book let history go by the account's horizon in the committed book, on the ground that a horizon only rises. Holds had made that untrue.

## Fix

`Book.safeHorizon` is the lowest of the horizons in the committed book and in each speculation. Everything that lets go of IDs or of client IDs' marks asks it.

## Tests

`TestIDsThatAHoldHasJustReachedAreRemembered`, with and without a stacked block. On the commit before the flat book, it remembers 2 of 50 IDs, and then none.
