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

## What is still open

A replacement whose cancel is 750 ms late goes to another upstream as a cancel alone, and the observer keeps only that. If the first upstream then goes down, the old order
is cancelled and the new one is lost. That met 77 replacements in one real run. The trader's own copy of the bytes can still be sent to a validator.
A fix must track the two halves of such an envelope apart, and has not been tried.

Late orders are also given up after 2 s, as before, while over half of the observer's room for them is in use.

## Cost

An observer can hold up to 32,768 lost orders, or 16 MiB of them, for longer. An order can be placed up to 30 s late, as it could be when such a cut healed.

## Tests

`TestAnOrderIsSentAgainIfItsUpstreamGoesDownLongAfterItWasCutOff` in `internal/follow` fails without the fix. The script was run again, and lost none of 9,202 received orders under five kinds of fault.
`TestTheNewOrderOfAReplacementOutlastsItsUpstream` is the expected failure.
