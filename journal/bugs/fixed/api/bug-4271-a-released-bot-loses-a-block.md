# Bug 4271: A released bot lost a block that it could have read

**Status: fixed.**

## How it showed

The second test of the API found it. A crash gave one account 95,000 fills. The TypeScript client of 76b2f28f heard them all from its own release's nodes, and none from these. The fix of bug 3071 caused it.

## Cause

A session refused a block with over 90,000 of the account's fills. That count was for fills with the largest numbers, and usual ones are shorter.

## Fix

A session refuses a block only if its leaves really take more than the 64 MiB that clients read, less 64 KiB for the block's proof. Where the estimate leaves that in doubt, they are measured one at a time, and none is kept.
Such a block's statement follows in the next update.

## Cost

A block with about 102,000 to 131,072 of the account's fills is walked once more for each try at sending it, in a turn. That was not timed.

## Tests

`TestASessionBringsABlockIfAndOnlyIfAClientCanReadIt` in `internal/serve/api`, which fails without the fix.
