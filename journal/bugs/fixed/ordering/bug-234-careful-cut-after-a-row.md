# Bug 234: an honest proposer was passed over for a careful cut that it took as a row ended

**Status: fixed.**

## How it showed

A developer ran the adversary with 19 liars in a row, ten seeds of `make adversary ARGS='-row=60 -spoil'`, on 975edba. In seed 4 an honest validator was suspected by 59, and so was passed over for 15 s.

## Cause

It is a hole in the fix of [bug 44](../consensus/bug-44-turns-in-a-row.md). In a row a proposer reads only what has spread, and the others allow for that by letting its cut be a second older.
But it takes its cut while the block before is still being voted on. If that block ended the row, the cut was judged with no allowance. Here it was 1.05 s old.

## Fix

The first block after a row has the allowance too (`isBlamedForStaleness` in `conduct/turn.go`). Its cut still begins a new row if it is over a second old.

## Cost

A liar whose turn follows a row can commit one cut of up to 2 s without a penalty, as it can within a row. No format changed.

## Tests

`TestACarefulCutFromTheEndOfARowIsNotBlamed` fails without the fix.

## Attempts to break the fix

A tester who did not write it found no hole, and reran the first case, `make adversary SEED=4 ARGS='-row=60 -spoil'`, once each way.

| Code | Result |
|---|---|
| 4b0581d1 | It passed, with 54 blocks in 33 simulated seconds. The longest stall was 12.9 s, where 15 s are allowed |
| The same, with only the new allowance taken out | It failed at 26.5 s: the honest v35 was suspected by 59 |

So the seed still reaches the bug, and the fix is what lets it pass. `TestACarefulCutFromTheEndOfARowIsNotBlamed` also fails with the fix undone.
By the code, the allowance lasts for one block, and a liar who uses it begins a new row. The other nine seeds were not rerun, and the case was not tried on real processes.
