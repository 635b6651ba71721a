# Bug 3070: One address's sessions took a validator's memory

**Status: fixed.**

## How it showed

The test of large blocks and many readers found it. 200 sessions followed the account that took the other side of 120,000 bankruptcies. The validator went from 0.3 to 14.8 GiB, and other traders' cancels failed for 40 s.

## Cause

A filter of a few accounts was called cheap whatever they had done. Each session built all of the account's fills with their proofs, with no turn, and the budget counted them only after they were encoded.

## Fix

[One lease for each answer](../../../decisions/api/leases.md): a session reserves the size of its fills and statements before it makes them, takes a turn if that is over 32 KiB, and waits for room. The same case then added 373 MiB, and all 82 cancels were received. Its sessions are now ended before that block, which is [bug 3071](bug-3071-the-winner-of-a-crash-is-stuck.md).

## Cost

Answers have a budget of their own, so the API's bounds are 256 MiB higher in all. An update of over 32 KiB waits for a turn.

## Tests

`TestNothingIsBuiltUntilThereIsRoomForIt` in `internal/serve/api`, and `TestEveryWayOfReadingStaysWithinTheBudgetAndKeepsOutNoCancel` in `internal/serve/hlapi`.
