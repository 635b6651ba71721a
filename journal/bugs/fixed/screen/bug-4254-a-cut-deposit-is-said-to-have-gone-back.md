# Bug 4254: the screen said that a deposit had gone back, when nearly all of it had bought shares

**Status: fixed.** It was never released: the fix of bug 3056 caused it. The second test of the ledger found it.

## How it showed

A trader deposited $9,000, and the vault lost $3 while that waited. The screen said "It gave the money back", and the holding was $8,975.89, locked for a day.

## Cause

The screen took any refund for a refund of the whole, as it had been before a deposit could be cut.

## Fix

The screen compares the refund with the amount, and names both parts. The comments on `Transfer` say that a deposit can end in two records.

## Tests

"a deposit in a vault that came back in part is said to have bought shares with the rest", in `web/test/words.spec.ts`.
