# Bug 234: an honest proposer was passed over for a careful cut that it took as a row ended

**Status: fixed.**

## How it showed

A developer ran the adversary with 19 liars in a row, ten seeds of `make adversary ARGS='-row=60 -spoil'`, on 975edba. In seed 4 an honest validator was suspected by 59, and so was passed over for 15 s.

## Cause

It is a hole in the fix of [bug 44](bug-44-turns-in-a-row.md). In a row a proposer reads only what has spread, and the others allow for that by letting its cut be a second older.
But it takes its cut while the block before is still being voted on. If that block ended the row, the cut was judged with no allowance. Here it was 1.05 s old.

## Fix

The first block after a row has the allowance too (`isBlamedForStaleness` in `conduct/turn.go`). Its cut still begins a new row if it is over a second old.

## Cost

A liar whose turn follows a row can commit one cut of up to 2 s without a penalty, as it can within a row. No format changed.

## Tests

`TestACarefulCutFromTheEndOfARowIsNotBlamed` fails without the fix.
