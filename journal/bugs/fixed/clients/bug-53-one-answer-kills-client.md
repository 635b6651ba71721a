# Bug 53: one answer kills a bot

**Status: fixed.**

## How it showed

It was found by our review of the clients.

4 MiB of empty elements took 520 MiB in the Go client, and aborted a Node process.

## Cause

Both clients decoded an answer before they counted anything, and the TypeScript client had no bound on its size.

## Fix

Both count an answer's nested messages and list items on the wire, by its schema, and refuse over 300,000. The fullest block has about 262,000.
Answers have at most 64 MiB, and the JSON of an error at most 64 KiB. In Node, sessions always use `ws`, which bounds a message.

## Cost

One more pass over each answer; not measured. A TypeScript caller that brings its own transport must bound that itself. A browser's WebSocket holds a whole message before the client sees its size.

## Tests

`client/decode_test.go` and `client/typescript/test/answer-size.test.ts`.

## Attempts to break the fix

Both counts were read against unknown fields, groups, wrong wire types, compressed bodies and long errors, and no single answer got past them.
Many answers together did: see the empty pages under [bug 28](bug-28-past-fills-repeat-and-loop.md).
