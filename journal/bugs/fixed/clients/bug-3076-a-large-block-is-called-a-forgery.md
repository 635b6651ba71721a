# Bug 3076: The TypeScript client called a large true block a forgery

**Status: fixed.**

## How it showed

The test of large blocks and many readers found it. `getBlock` for a block of 105,000 fills ended with `bad_proof`, so the screen could not list it.

## Cause

The client's bound on an answer's elements suited 65,536 fills, and a block may now have five times as many.

## Fix

No answer has more than that now: see [bug 3072](../api/bug-3072-readers-of-a-large-block.md). The screen asks for the 100 fills that it shows.

## Cost

The screen shows one page at a time, in place of a list that grows.

## Tests

`TestABlockComesInPages` in `internal/serve/api`, and the screen's `long-records.spec.ts`.
