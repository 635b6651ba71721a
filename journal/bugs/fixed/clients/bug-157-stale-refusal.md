# Bug 157: a node that was a block behind refused for good what that block allowed

**Status: fixed.**

## How it showed

A tester of the clients and a tester of the promises both found it. A trader saw a transfer or a grant commit at one node, and sent an order or a cancel to another.
That one said `unknown_account`, `insufficient_margin` or `key_not_allowed`, which are final. It took no fault at an observer, and at a validator a pause or a cut
of under 4 s. That breaks P25, in both APIs.

## Cause

The gate judges envelopes by a ledger that it trusts for 4 s after the last evidence. Bug 22 gave queries a read index, and left the gate as it was.

## Fix

The gate marks as provisional each refusal that a later block could undo. Before a trader is told, the node confirms its height and judges the envelope again.
If the refusal no longer holds, or the height cannot be confirmed, the answer is `catching_up`. The envelope is not taken then, since it would follow later ones.
Hyperliquid's server does the same for a signer that it does not know, and does not recover the signature again.

Admission never waits for this. A stream goes on admitting while one confirmation covers all its refusals so far. If half its read-ahead fills meanwhile,
it says `catching_up` for them at once. A socket waits off its reader. Refusals count towards a stream's pause and a connection's credit as before.

What an upstream tells an observer is not reviewed, since an observer passes that on only as `unknown_outcome`.

## Cost

Such a refusal takes a round trip longer, and up to 2 s at a validator that is cut off, or 3 s at an observer. Receipts are in order, so on a stream those behind it
wait too, for at most two confirmations. A refused envelope is judged twice if a block came meanwhile. The gate's metrics count the first verdict.

## Tests

`stale_refusal_test.go` in `internal/serve/api` and in `internal/serve/hlapi`. Both testers' scripts now find no false refusal.

## Attempts to break the fix

A tester who did not write it ran four validators and an observer as separate processes. That found three holes, all now fixed: [193](../api/bug-193-receipt-height-past-its-outcome.md),
[194](../api/bug-194-cancel-behind-a-large-refusal.md) and [195](bug-195-twap-refused-by-an-old-index.md).

- **Order.** A stream sent 2,500 mixed requests to a validator, and another to an observer, while nodes were paused. Each request had one receipt, in order and as expected, before those fixes and after.
- **Floods.** A stranger used 100 streams and 100 callers for 8 s. A trader's cancels were all received, in at most 0.22 s, against 0.67 s before this fix. Blocks kept their pace.
  The node's memory reached 620 to 700 MB, against 490 MB. These are single runs on a busy machine.
- **Storms.** Two storms with pauses, cuts and observers checked P25 in 35,880 cases, and found no false refusal. The first, with very low rate limits, raised P50 twice.
  That account had sent more than its documented rate of cancels, counting those that came through the observers. The second passed.
- The first tester's script still finds no false refusal. All six tests fail with the fix undone, and `gate`, `api` and `hlapi` pass with `-race`.
