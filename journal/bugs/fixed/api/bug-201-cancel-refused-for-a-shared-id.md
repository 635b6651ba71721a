# Bug 201: a cancel was refused as `replayed` if another waiting request had one of its IDs

**Status: fixed.**

## How it showed

A tester of the clients signed two different batches of cancels in one millisecond, and sent both to `/exchange` at one node, with no fault.
The second was answered `replayed` and was never gossiped. Its 15 quotes stayed open, and a taker filled them. Two batches of 15 overlap one time in ten.
That breaks P24 and P50. The same refusal met the removal of an API wallet, the cancel in a modification, and a whole batch of orders of which one had lost its ID.

## Cause

The server kept its waiting requests under their IDs, and let no two share one, lest one be told the other's outcome.
But an outcome names its envelope, and the server already read that name, since a rival can come by another validator.

## Fix

Waiting requests are kept under their fingerprints (`hlapi/answers.go`), and only the very same bytes are refused. The block decides between rivals, order by order.
A request that shares an ID with one that waits gets no early acknowledgement.

Bugs [202](bug-202-repeat-looked-up-by-its-first-id.md), [203](bug-203-used-id-said-to-change-nothing.md) and [204](bug-204-overtaken-order-called-replayed.md) have the same root: the server took an ID for a request.

## Cost

The loser of an ID now waits for a block, and is not refused at once. If its ID went to a cancel that left no outcome, it is `unknown_outcome` after 8 s.

## Tests

`TestTwoCancelsThatShareIDsBothCancel` and `TestARevocationIsNotStoppedByARequestThatWaitsOnItsID` in `internal/serve/hlapi` fail without the fix.
`TestARequestIsNotToldTheOutcomeOfAnotherWithItsID` had required the refusal, of the very request that then won the ID. It now requires that the winner is told `resting`.
The tester's script was run again on four validators, and no quote stayed open.

## Attempts to break the fix

Another tester ran the first script again, and no quote stayed open. Then 72 pairs of requests with shared IDs went to four real validators: orders, modifications, payments, revocations,
both kinds of cancel and `scheduleCancel`, together or 150 ms apart, at one node or two. Each answer was compared with the account afterwards. Every cancel and revocation worked, and no answer was found wrong.
Three answers of `ok` to a `scheduleCancel` could not be checked, since the account does not show its switch. The tests fail with the fix undone.
