# Bug 71: a cancel is forgotten as a halt ends, or refused by a node that is not current

**Status: fixed.**

## How it showed

A cancel that was received in a halt of 10 s was never carried, and its order then rested. Apart from that, a node that was not current refused cancels.

## Cause

Early cancels were forgotten by the blocks' time, which leaps at the end of a halt, and with no last look for their orders. The gate refused everything
while its node was behind.

## Fix

- An early cancel is kept until 7 s after any halt, and its order is looked for once more before it is forgotten (`admission/early.go`).
- The gate takes cancels whether or not the node is current (`gate/behind.go`).

Two recorded runs, in which cancels were received and never took effect after a crash with a partition, were not traced or repeated. A lane's uncommitted
batches are only in memory, so a validator that crashes while cut off loses them. "Received" has never promised more, and clients send cancels again.

## Cost

Early cancels fill their 16 MiB for longer in a halt. Past that the validator refuses further ones, as before.

## Tests

`TestACancelThatWaitedOutAHaltIsCarriedWhenTheFirstBlockTakesItsOrder` and `TestAnEarlyCancelIsCarriedHoweverLateInItsWaitItsOrderComes`, and the gate's own.

## Attempts to break the fix

The gate took cancels in a halt, but a client that had just started often sent none. It needed a block from a validator that votes, which no observer or lone survivor is, and it asked paused validators in turn until its time ran out.
A client with a cancel now asks all nodes at once if that takes long, and starts from the best block that any proves; if all are far behind, it then replays old blocks. A screen that was loaded in a halt had no button to cancel with, and now has "Cancel all".
The tests are `TestANewClientCanCancelInAHalt`, `client/typescript/test/halt.test.ts` and `web/test/halt.spec.ts`.
