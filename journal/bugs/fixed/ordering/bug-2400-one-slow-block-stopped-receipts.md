# Bug 2400: one slow block could stop every cancel's receipt

**Status: fixed.** Floors were never released.

## How it showed

Seed 3 of the adversary's `-extra=busy -validators 10` failed. When matches began to take 2 s, five books of ten ended up one block behind the rest.
For 1.6 s no floor rose in any lane, so no cancel had a receipt, and a proposer declined its turn.

## Cause

A validator whose book lagged by a second parked the batches that came, to spare its cores. That rule is older than floors, when verifying served only to witness.
Nobody claims a parked batch. And when blocks are slow, a second is less than one block, so far more than f validators can park at once.

## Fix

Parking begins only once the book also has three blocks to follow. With blocks of 250 ms that changes nothing.

**Not fixed:** if more than f books trail by three blocks and a second, receipts still wait for blocks. To verify whenever receipts need it would cure that, but a slow host in a bare quorum might then never catch up. That was not measured.

## Tests

`TestABookThatIsOneSlowBlockBehindStillVerifies` failed before the fix. The seed passes with it.
