# Bug 875: a height from a query, passed to a stream, ends the bot's process

**Status: fixed.**

The test of the shipped clients found it. In plain JavaScript, `client.fills({ from: account.height + 1n })` ended the process with a `TypeError`, even inside a `try`.

**Cause.** Queries give bigints. The stream's watchdog mixed one with a number, and nothing awaited the watchdog.

**Fix.** Streams, `block`, `fill` and `pastFills` convert heights where they enter, and refuse what is no whole number with `bad_request`. `withdrawalReceipt` converts its ID.
A watchdog that throws now ends only its attempt. It costs nothing.

**Test.** "a stream takes a height from a query" in `follow.test.ts`.
