# Bug 82: `make model` failed on 8% of its seeds

**Status: fixed.**

## How it showed

It was found by our review of the fault tests.

Of the 200 worlds from seed 900001, 16 failed: the ledger refused a probe with `order_closed`, and the model allowed it.

## Cause

The model lacked a rule, and so did `docs/trading`. The ledger refuses an order that was signed more than `nonce_behind` before its account was
opened, because the records of an earlier account at that address may be gone. A probe backdates a TWAP by 62 s, and sometimes drew a newer account.

## Fix

The document states the rule, and the model's accounts remember when they were opened. The probes are unchanged, and so is the ledger.

A later run of `make model` then failed in 4 of its 1,000 worlds, on the same probe. Its ID lay in a span that the ledger had folded, which is also right. When that happens
depends on the ledger's review of its records. So the model accepts that refusal, but only for an ID between two filled orders of that account which are too old to arrive.

## Cost

None.

## Tests

`TestLedgerAgreesWithModelOnAnOrderOlderThanItsAccount` replays three of the seeds that failed. `TestLedgerAgreesWithModelOnAnOrderInAFoldedSpan` replays the later four.
Since then `make model` has passed from seed 1799152181000, and so have the 100,000 blocks of the run that failed.

## Attempts to break the fix

`make model` was run again with new seeds, from 1799173363000, and passed its 100,000 blocks.
