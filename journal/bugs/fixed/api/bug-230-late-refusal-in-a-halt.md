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

`TestAQuestionIsRefusedSoonAfterTheQuorumIsGivenUp` in `internal/serve/readindex` fails without the fix. `TestAClientsCancelsGetThrough` is unchanged, and passes again.

## Attempts to break the fix

A tester who did not write it found no hole, on 4b0581d1.

- Two of four real validators were paused, three times. A third was asked for the depth at nine moments from 0 to 3 s into each halt.
  Every question of the first 1.5 s got `catching_up` 2.0 s into the halt, and each later one within 255 ms.
- A validator was paused for 0.5 to 2.6 s, eight times, and woke to five questions. Of the 40, one failed, and none was answered from before a height that another validator had already given.
- `TestAClientsCancelsGetThrough` passed in three runs of three. The new test fails with the fix undone.

Observers, lost messages and larger networks were not tried.
