# Bug 138: a client cancelled a stop that it did not know, when a replacement went stale

**Status: fixed.**

## How it showed

A reviewer found it by reading, and tests of both clients then showed it. A trader replaces a stop by a plain order, and another program or an earlier run had placed that stop.
That is always so for `halyard order --replace`. No block takes the replacement for 5 s, as in a halt or an overload. The client then signed a plain cancel of the stop, and sent it until a block took it.
The trader had neither order, and had never asked for that cancel.

The same happened one step later. If the client had moved another program's entry, it did not know that its own order had inherited the bracket.

## Cause

A client cancels the old order of a stale replacement, so that a maker's stale quote does not stay. It spared the orders that it knew to be guards ([bug 69](../matching/bug-69-replacement-into-a-cancel.md)), and took every order that it did not know for a quote.

## Fix

The Go and TypeScript clients cancel only an order that they know to be no guard: they sent it, and it does not descend by replacement from an order that they did not send.

## Cost

A maker that takes over its quotes after a restart, and moves them by replacements, must itself cancel one whose replacement goes stale. Quotes that it places anew are cancelled as before. No format changed.

## Tests

`TestAStaleReplacementDoesNotCancelWhatMayBeAnotherProgramsGuard` in `client`, and its twin in `client/typescript/test/outbox.test.ts`. Both fail without the fix.
`TestAReplacementAlwaysRemovesTheOldOrder` and its twin required the cancel of an unknown order. They now require it of the client's own quote.

## Attempts to break the fix

On four validators, `halyard order --replace` lost its link for 7 s, twice. It exited with 3, and the old order stayed. The clients' code was read, and no hole was found. Both new tests fail with the fix undone.
