# Bug 28: `PastFills` repeats fills, or asks for ever

**Status: fixed.**

## How it showed

It was found by our review of the clients.

A liar that gave its pages the height 0 had fills of other ranges counted again. One that answered with nothing and a slightly later cursor kept both clients asking for ever.

## Cause

The range was checked against an unsigned field, and any rise of the cursor counted as progress.

## Fix

The proved height of each fill is checked against the range. Within a height only a proved fill moves the list on. A validator that lists under 256 heights
in a span of patience gives way to the next, which goes on from there.

## Cost

A long list of busy blocks is now read from several validators in turn. Not measured.

## Tests

`client/pastfills_test.go`, `cmd/halyard/repeated_fills_test.go` and `client/typescript/test/past-fills-loop.test.ts`.

## Attempts to break the fix

Both clients' checks were read against false heights, cursors and pages, and no repeat or endless list was found.
But the Go client kept a liar's empty pages, 300,000 from each answer, until the list was whole. It now keeps none (`TestAListOfFillsKeepsNoEmptyPages`).
