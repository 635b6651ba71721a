# Bug 2640: under protocols 1 to 3, the book's digest could differ from the release's

**Status: fixed.** No release had it. `make differ` found it, in one of 133 new seeds (5020, at height 140).

## How it showed

A block had the same fills, outcomes and ledger as a55afadd's, and another digest of the book. In a network of both releases the new validators would have stopped for drift, as would a replay of such a block.

## Cause

An account whose last order ends late in a block keeps its deadline for keys. The next block that takes the account up clears it, and deadlines are in the digest.
a55afadd takes up every party to a forced fill. To shorten a crash, [this build passed over those with no orders](../../../decisions/ledger/heavy-blocks.md), in every protocol.

## Fix

Before protocol 4 a block takes up every such party, as a55afadd does (`needsParty`). Protocol 4 is unchanged.

For the whole kind, both builds were made to list the accounts that each block takes up. The lists are now the same in every block of nine tapes, which have every scene.

## Tests

`TestBeforeProtocol4AForcedFillClearsTheKeyDeadlineOfAPartyWithNoOrders` fails without the fix, for each of the three kinds of party. So does `make differ ARGS='-first 5020 -seeds 1'`.
