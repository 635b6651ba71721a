# Bug 3059: The node closed a socket on a held answer, and the order then rested

**Status: fixed.**

## How it showed

The test of bots on Hyperliquid's API found it. A bot watched a book on the socket of its orders. After 10 s of a stall the socket was closed, and the order's call failed with `NetworkError`.

## Cause

The answers of waiting actions were queued only after the socket's writer had ended.

## Fix

Whatever ends a socket, it takes no further action, and first writes the answer to each one that it has taken. One that is undecided gets `unknown_outcome`, with its ids.

## Cost

The closing of a socket can take up to 4 s longer if its client does not read.

## Tests

`TestASocketAnswersItsHeldActionsBeforeItIsClosed` in `internal/serve/hlapi`.
