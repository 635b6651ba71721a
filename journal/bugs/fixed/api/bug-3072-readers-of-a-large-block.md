# Bug 3072: Readers of a large block piled up outside the budget

**Status: fixed.**

## How it showed

The test of large blocks and many readers found it. Four addresses called `GetBlock` for a block of 262,000 fills, and the validator grew by over 8 GiB.

## Cause

`GetBlock` had no pages. Its answer was built in a turn, but was encoded after the turn, and counted only as it was written. `GetGenesis`, `GetEvidence`, `GetMarkets` and Hyperliquid's queries had the same fault, and the follow port had no bound across strangers.

## Fix

[One lease for each answer](../../../decisions/api/leases.md), which every query takes before it leaves its turn. `GetBlock` has `from_sequence` and `limit`, and with no limit refuses a block of over 65,536 fills. The same case then added 85 MiB.
Strangers at the follow port share one budget of 1 GiB, and Hyperliquid's feed has its letters counted after each 4 MiB.

## Cost

A program that read a block of over 65,536 fills whole must use pages. `GetMarkets` and `GetEvidence` now wait for a turn.

## Tests

`TestABlockComesInPages` and `TestAnAnswerIsHeldUntilItIsReleasedAndHoldsNoTurn` in `internal/serve/api`, `TestEveryWayOfReadingStaysWithinTheBudgetAndKeepsOutNoCancel` in `internal/serve/hlapi`, and `strangers_room_test.go` in `internal/serve/follow`.
