# Bug 4130: in a halt the command could not cancel in a listed market, nor shrink

**Status: fixed.** The test of the clients found it.

## How it showed

Six seconds into a halt, `halyard cancel --market KITE` failed with `catching_up`, and the quote filled afterwards. `halyard shrink` failed so in any market.

## Cause

A market that a decree has listed is known only from the charters, and a node gave those only if it could confirm its height. `shrink` first asked for the order's market, which is also a question about the present.

## Fix

A market's number and steps never change, so any proved charters will do. `GetCharters` has a field `unconfirmed`. The command and Go's `Market` ask with it first, and ask for current charters only before they say that there is no such market.
TypeScript's `updateTerms` falls back on it. A node of an earlier release ignores the field, and answers as it did.

`shrink` waits 3 s for its check, and otherwise sends and checks afterwards. It exits with 4 if the order then turns out to be in another market. That caused [bug 4287](bug-4287-a-shrink-in-a-halt-names-the-wrong-market.md), and has been replaced.

## Tests

`TestWhatACancelOrAShrinkNeedsIsKnownInAHalt`, and "a new client learns the terms in a halt" in `halt.test.ts`.
