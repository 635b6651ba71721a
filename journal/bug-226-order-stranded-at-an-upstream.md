# Bug 226: an observer lost the orders of an upstream that was cut off before it went down

**Status: partly fixed.**

## How it showed

A tester of the clients had the lead, and a tester of fixes confirmed it, on four validators and an observer with two upstreams.
One upstream was cut off from the other validators, but not from the observer, and was killed 6 s later. Each run did that to both upstreams in turn.
In two runs, 177 and 188 orders that the observer had called `received` never reached a block. That breaks P81.
None was lost if the cut healed instead, or if the upstream was killed with no cut before it.

## Cause

The observer forgot an order once a cut that was 2 s later had not taken it. So it had nothing left to send again when the upstream went down.

## Fix

An order that an upstream has received is kept for 35 s, which is longer than a block can take it under the default rules (`heldFor` in `follow/tracker.go`).
It still counts against that upstream after 2 s.

That first fix left out envelopes that have both a cancel and a placement. Once the cancel was 750 ms late it went to another upstream alone, and the observer kept only that.
Now the whole envelope is also kept, as a remainder, just as a plain order is (`split` in the same file). It is forgotten when a block takes it whole.

## What is still open

Late orders are given up after 2 s, as before, while over half of the observer's room for them is in use. That takes over 32,768 of them, or 16 MiB.
To keep them would leave no room for new orders, which would then have to be refused. That has not been tried.

## Cost

An observer can hold up to 32,768 lost orders, or 16 MiB of them, for longer. Remainders share that room. An order can be placed up to 30 s late, as it could be when such a cut healed.

## Tests

`TestAnOrderIsSentAgainIfItsUpstreamGoesDownLongAfterItWasCutOff` in `internal/follow` fails without the fix. The script was run again, and lost none of 9,202 received orders under five kinds of fault.
`TestTheNewOrderOfAReplacementOutlastsItsUpstream` fails without the second fix. `TestAnOrderOutlastsItsUpstreamThoughManyAreWaiting` is the expected failure.

## Attempts to break the fix

A tester of fixes sent plain orders, replacements, cancels, and batches of an order and a cancel through an observer of two of four validators. Each upstream in turn was cut off from its peers.

| Then | Code | Received | Of those, lost |
|---|---|---|---|
| Killed after 6 s | First fix | 2,207 | 30 replacements, and the orders of 23 batches |
| Killed after 18 s | First fix | 4,546 | 44 replacements, and the orders of 29 batches |
| Killed after 6 s | Second fix | 2,452 | None |
| Stopped after 18 s | Second fix | 4,998 | None |
| Healed after 6 s | Second fix | 2,439 | None |

No plain order that was received was lost, none rested twice, and none stayed open after a cancel that was received. The loss of batches had not been known.
That tester wrote the second fix, and nobody else has yet tried to break it.
