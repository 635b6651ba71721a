# Bug 212: the TypeScript client passed over a liquidation in a block that it did not mark lost

**Status: fixed.**

## How it showed

A tester of the clients cut a client off for longer than `keep_outcomes`, and had its account liquidated meanwhile. When it was back, `onFills` never heard the fill,
and `onOutcomes` gave its block with `lost: false`, in two tries of two. A bot that reads `pastFills` for the lost blocks, as it is told to, still believed in its position. This broke P68.

## Cause

A session passes over the blocks whose outcomes are no longer kept, and so over their fills. It marked such a block lost only if it had statements.
But a forced fill has no outcome, so on a quiet network its block may have none.

## Fix

A block that the session passes over is lost if it has statements or fills (`sessionSource` in `client/typescript/src/sender.ts`).

## Cost

After such an absence, a ticket may end with `no_outcome` because of a block that had only fills. `onFills` still does not fetch the fills of lost blocks.

## Tests

`client/typescript/test/lost-fills.test.ts` fails without the fix. The tester's script was run again, and the liquidation's block was marked lost.

## Attempts to break the fix

A tester who did not write the fix ran the first script again on four real validators, and the liquidation's block was marked lost. The test fails with the fix undone, and waits for nothing.
The rest was by reading, and showed no hole. A session passes over blocks in only two ways, and both now mark one with fills. The Go client has no listener for a session's fills.
