# Bug 125: A restarted validator threw away the cancels that waited in its sockets

**Status: fixed.**

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

When [all validators were killed at the peak](../../../decisions/storage/saved-book.md#all-killed-at-the-peak), up to 4% of the fills in the next minute were stale.
To trace them, a build of the validator logged its verdict on every cancel, and the entry of each into its lane. That log was joined to the clients' record.

| Four validators, killed together and started 1 s later | Stale fills that count | Excused, as their validator was down | Of all those, cancels that a restarted validator had read |
|---|---|---|---|
| The peak on 8a411e6b, in two runs. The first receipts came 1.7 to 2.5 s after the start | 173 (0.38%); 0 | 13,590; 7,856 | 0 |
| A scale of 0.15, with 3 s added to each start | 873 (14%) | 1,217 | 0 |
| The same, with the fix | 0 | 0 | |

So in these runs no cancel was lost after a receipt from a restarted validator, and cancel-only blocks did not end too soon. The cancels were never read.
[Three runs at the peak](../../../decisions/storage/saved-book.md#the-same-with-bug-125-fixed) with the fix had one stale fill in all.
The longer a start takes, the more were lost, which would explain the spread between runs.

## Cause

A validator binds its port before it reads its disk. Traders therefore connect at once, and send for seconds before it serves.
It is not yet current when it begins to. So it took the cancels in the first messages of each stream, and ended the stream, with the rest still in the socket.
That rested on the belief that a validator which has just started has nothing in its sockets. It was so in c6d6364 too.

The lab's plain clients then move, and send only their last 2 s again. A client that sends every unanswered cancel again, as the shipped ones do, should have been safe. That was not run without the fix.

## Fix

For 5 s from when it begins to serve, a validator ends no stream for being behind, and does not slow one down for its refusals (`api/patience.go`).
It answers each envelope at once. Orders get `catching_up`, and cancels are taken and get `unknown_outcome`, so a trader still learns at once to use another.
The workload and the lab's clients were not changed.

## Cost

A client that moves only when its stream ends stays up to 5 s longer at a validator that has restarted and is still behind. Its orders are refused meanwhile.
A flood of refused envelopes is not slowed in those 5 s. No format or message changed.

A validator that is still behind after the 5 s ends streams as before, and what it has not read by then must be sent again. So must whatever was sent while no port was bound.

## Tests

`TestAValidatorThatHasJustStartedTakesTheCancelsThatWaitedInItsSockets` in `internal/serve/api`, and `workloads/all-killed-at-peak.toml`.

## Attempts to break the fix

The first 5 s were read for an order that is taken on an old ledger, and for a cancel that is called received. The gate judges each lot by its own view, so neither was found. No test was added.
