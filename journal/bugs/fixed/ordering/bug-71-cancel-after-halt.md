# Bug 71: a cancel is forgotten as a halt ends, or refused by a node that is not current

**Status: fixed.**

## How it showed

It was found by our reviews of the promises from outside and of the project's own records.

A cancel that was received in a halt of 10 s was never carried, and its order then rested. Apart from that, a node that was not current refused cancels.

## Cause

Early cancels were forgotten by the blocks' time, which leaps at the end of a halt, and with no last look for their orders. The gate refused everything
while its node was behind.

## Fix

- An early cancel is kept until 7 s after any halt, and its order is looked for once more before it is forgotten (`admission/early.go`).
- The gate takes cancels whether or not the node is current (`gate/behind.go`).

Two recorded runs had cancels that were received and never took effect, after a crash with a partition. The first (`drawn-4.toml`, seed 117081) was run again, with no promise broken and
4 stale fills of 4,174. The report traces three cancels, and a validator that was cut off had received each, within the 4 s before it could know that. The other three validators traded again before it was back.
The lab's plain clients send only their last requests again when they move, and the shipped ones send a cancel until it has an outcome. "Received" has never promised more.

## Cost

Early cancels fill their 16 MiB for longer in a halt. Past that the validator refuses further ones, as before.

## Tests

`TestACancelThatWaitedOutAHaltIsCarriedWhenTheFirstBlockTakesItsOrder` and `TestAnEarlyCancelIsCarriedHoweverLateInItsWaitItsOrderComes`, and the gate's own.

## Attempts to break the fix

The gate took cancels in a halt, but a client that had just started often sent none. It needed a block from a validator that votes, which no observer or lone survivor is, and it asked paused validators in turn until its time ran out.
A client with a cancel now asks all nodes at once if that takes long, and starts from the best block that any proves; if all are far behind, it then replays old blocks. A screen that was loaded in a halt had no button to cancel with, and now has "Cancel all".
The tests are `TestANewClientCanCancelInAHalt`, `client/typescript/test/halt.test.ts` and `web/test/halt.spec.ts`.

An early cancel was still forgotten 7 s after a halt, though a validator that stays cut off can bring its order up to 30 s late. Early cancels are now kept for 35 s while they take under a quarter of their room,
and `TestACancelOutlastsAPartitionThatOutlastsTheHalt` failed before. A validator that has more than that, as in an overload, still forgets the oldest after 7 s.

The TypeScript client gave the old blocks that it replays after such a start to `onFills` and `onOutcomes` as new, so one liar could have a bot count old fills. Listeners now hear no block that was committed over two spans of patience before such a start (`halt.test.ts`).
Once a client has started, it still tries paused endpoints one at a time, for 2 s each. That costs time, and no right answer.
