# Bug 3073: Idle sessions were sent the large makers' statements

**Status: fixed.**

## How it showed

The test of large blocks and many readers found it. Beside four makers that sent 40,000 actions a second, 1,000 idle sessions were sent 2.2 Gbit/s.

## Cause

The proof that an account has no statement is the two statements beside where it would be, and a leaf is a whole statement.

## Fix

From protocol 5 a statement of over 32 outcomes has [a fence on each side](../../../decisions/api/fences.md). The same case then took 36 Mbit/s, or 5 KB/s for each session.

## Cost

A block has up to two more leaves for each 33 outcomes. The count of statements in a header is no longer the number of accounts with outcomes. Before protocol 5 the bug remains.

## Tests

`TestAnIdleSessionIsNotSentItsNeighboursStatements` and `TestAStreamOfAllOutcomesHasEachFenceOnce` in `internal/serve/api`, and `fence_test.go` in `protocol/block`.
