# Bug 230: a node refused so late in a halt that a new client could not connect

**Status: fixed.**

## How it showed

A tester of other fixes saw `TestAClientsCancelsGetThrough` fail in five runs of five, on real validators. It passed in three of three before the fix of bug 223.
A client that first connected a second into a halt got `catching_up`, and could not send its order. No answer was wrong.

## Cause

That fix doubles the wait between a question's polls. The same timer had the node notice that it no longer hears a quorum, so it refused up to a second later.
The client then had too little patience left to ask for the node's own newest block.

## Fix

The node looks for a quorum every 250 ms again, by a timer of its own (`Confirm` in `readindex`). The polls still slow down.

## Cost

None.

## Tests

`TestAQuestionIsRefusedSoonAfterTheQuorumIsGivenUp` in `internal/readindex` fails without the fix. `TestAClientsCancelsGetThrough` is unchanged, and passes again.
