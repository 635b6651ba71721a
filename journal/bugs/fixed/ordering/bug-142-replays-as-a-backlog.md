# Bug 142: replays of wide cancels counted as a backlog

**Status: fixed.**

## How it showed

A reviewer found it by reading, and it was then run on admission alone. After a halt, one replay of an old cancel of everything made a lane report that its cancels were backed up.
A stranger who sent two a second to a third of the validators could so keep blocks cancel-only for the whole 20 s that P53 allows. No real network has been seen to do it.

The same replays used up the priority of an account's wide cancels. In a full lane its next true one then waited for up to 5 s.

## Cause

A wide cancel is one by client ID, of a market or of everything. Admission took any such cancel for useful if its account, or its client ID, had an open order.
A useful cancel that was signed before a halt ended is the sign that the sockets still hold a backlog. But a wide cancel reaches only orders that are older than it, and a replay has ended those.

## Fix

Admission now knows [the oldest order that a wide cancel could reach](bug-135-late-cancels.md). A cancel that reaches none is no sign of a backlog, and if it is from before the nonce window it has no priority either.

A younger cancel is still believed while its account has orders on their way, whose IDs admission does not keep. That ends within seconds, since lanes take no placements while blocks are cancel-only.

A trader can still cancel its own open orders slowly, with old nonces. No validator can tell those from cancels that waited in its sockets, and P52 needs it to wait for those. The bounds of P53 hold.

## Cost

None beyond that of bug 135. The renewal of a dead-man switch ends no order, so by itself it no longer counts as a backlog.

## Tests

`TestReplaysOfWideCancelsAreNoBacklog` and `TestReplaysDoNotUseUpThePriorityOfAnAccountsWideCancels`, in `internal/orders/admission`, fail without the fix. The first also holds that a true cancel from the halt still counts.

## Attempts to break the fix

After a halt of 12 s on four real validators, a tester replayed old cancels of everything to all four, three times a second for 15 s, while their account had a newer order open. Orders were taken again 1.7 s after the halt.
No run was made without the fix. With the old test of a useful cancel put back, `TestReplaysOfWideCancelsAreNoBacklog` fails.
