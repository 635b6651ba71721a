# Bug 54: a client never hears an outcome again

**Status: fixed.**

## How it showed

It was found by our review of the clients.

A client that was away for longer than `keep_blocks` asked for its next height for ever, while its new payments were carried out.

## Cause

To pass over a block the session needed its header, which was gone.

## Fix

If no endpoint gives the header and over a third say `not_kept`, the session starts again a little above the oldest block that is kept. Its open tickets become doubtful,
so nothing is inferred across the gap. Every other stream ends with `not_kept`.

## Cost

A reset in the gap is missed, so the tickets of the orders that it ended stay open until their expiry or a cancel. Streams have one more way to end.

## Tests

`cmd/halyard/pruned_session_slow_test.go`, `client/start_test.go`, and "a session goes on past pruned blocks" in `client/typescript/test/devnet.test.ts`.

## Attempts to break the fix

By reading, a liar's `keptFrom` cannot carry a session beyond the blocks that were already proved, and a gap makes tickets doubtful and never refused.
The seeded liar sends false `not_kept`, also as a client's only endpoint. The one wrong answer that came of it is [bug 104](../ordering/bug-104-cancel-refused-by-its-own-copy.md).
