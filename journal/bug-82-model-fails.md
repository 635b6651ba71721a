# Bug 82: `make model` failed on 8% of its seeds

**Status: fixed.**

## How it showed

Of the 200 worlds from seed 900001, 16 failed: the ledger refused a probe with `order_closed`, and the model allowed it.

## Cause

The model lacked a rule, and so did `docs/trading.md`. The ledger refuses an order that was signed more than `nonce_behind` before its account was
opened, because the records of an earlier account at that address may be gone. A probe backdates a TWAP by 62 s, and sometimes drew a newer account.

## Fix

The document states the rule, and the model's accounts remember when they were opened. The probes are unchanged, and so is the ledger.

## Cost

None.

## Tests

`TestLedgerAgreesWithModelOnAnOrderOlderThanItsAccount` replays three of the seeds that failed. 100,000 blocks from seed 900001 pass.
