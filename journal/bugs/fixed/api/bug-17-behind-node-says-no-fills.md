# Bug 17: A node that was behind said that there were no fills

**Status: fixed.**

## How it showed

It was found by our reviews of recovery, of the clients, of the APIs and of the promises from outside.

A validator that had come back on an old or empty disk answered `ListFills` and `ListOutcomes` with no pages and `more: false`, even from the height of a confirmed fill.
A stream with no cursor played old fills as new. A list with no cursor passed over the blocks that the node had jumped.

## Cause

The lists took the node's own newest block for the present. They also said `more: false` when only a block's outcomes had yet to come.

## Fix

In the node, every question about the present goes through `confirmCurrent` (`internal/serve/api/current.go`), in both APIs. A list says `more: false` only once it has passed the height
that this confirmed. A node that is behind still serves the blocks that it has, with `more: true`, and refuses with `catching_up` when it has nothing to give.
It refuses a list, stream or session that has no cursor. A list that begins in a gap is refused with `not_kept`, with or without a cursor.
`GetOrder`, and a refusal that tells of the present, now carry a `height`.

In the clients, `PastFills` is whole only when a validator's cursor has passed the last height asked for. It keeps what a validator that is behind has given, goes on at the next,
and fails with `catching_up` if none reaches the end. A page of history with a gap of one validator's own is asked of up to two more. A liar can still leave fills out of one account's list,
so the command holds an order's fills against its proved total, and reads whole blocks if they differ.

## Cost

`ListOutcomes` may wait up to 2 s for its first block's outcomes. A node that keeps fewer than 256 blocks refuses a list with no cursor, and gives `keptFrom`. Two fields were added to the protocol. Nothing was measured.

## Tests

`TestAValidatorThatIsCatchingUpDoesNotSayThatThereAreNoMoreFills` and `TestAListOfTheLatestFillsDoesNotPassOverAJumpInSilence` in `internal/serve/api`.
`TestAValidatorThatIsBehindDoesNotCallItsLastBlockThePresent` and `TestAStreamWithNoCursorDoesNotReplayWhatAValidatorCatchesUpOn` in `internal/serve/hlapi`.
`TestAWipedValidatorDoesNotSayThatThereWereNoFills` in `internal/node`. On real processes, the case `old-disk-answers` of `audit/storm/reproduce.mjs`.
The clients' part: `cmd/halyard/short_fills_slow_test.go`, `client/query_test.go` and `client/typescript/test/short-fills.test.ts`.

## Attempts to break the fix

The node's lists, streams and sessions were read for a cursor in a gap, beyond the head, and at a node that is behind, and no false `more` was found. A session with no `from` is refused by a node that is not current before it reads a cancel. That was left, since the refusal is plain and both clients always give `from`.
