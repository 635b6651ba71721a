# Bug 241: an observer lost received orders if the upstream to which it sent them again refused once

**Status: fixed.**

## How it showed

A tester of the clients ran seven validators and an observer of three of them. The first upstream was cut off from its peers, and the second 2 s later. Both were killed 6 s after that.
The third was healthy throughout. In each of five runs, 7 to 27 of about 600 orders that the observer had called `received` never had an outcome. That breaks P81.

## Cause

An order was sent again only at the moment when its last holder was found to be down. The second upstream still counted as up, but had no quorum, and so refused the order. The third was never offered it.

## Fix

The third fix of [bug 226](../api/bug-226-order-stranded-at-an-upstream.md), which was made while this was being found, covers it. An order that was called received and has no holder is offered again
whenever it is overdue, first to the upstreams that have not refused it, until one receives it or 35 s have passed (`sweep` in `follow/tracker.go`).

## Cost

Each refusal delays the order by 1.5 to 3 s. The load of the further offers was not measured.

## Tests

`TestAnOrderThatTheSecondUpstreamRefusesGoesToTheThird` in `internal/serve/follow` fails with that rule taken out.
The tester's script lost none of 1,144 received orders in two runs with that fix, and none of 1,244 in two more with the fix of [bug 242](bug-242-resent-out-of-order.md) as well.

## Attempts to break the fix

A tester who did not write it saw the test fail with the rule taken out, and ran the first script once more, with the fixes of bugs 254 and 255. None of 456 received orders was lost.
That tester's other runs are under [bug 226](../api/bug-226-order-stranded-at-an-upstream.md#attempts-to-break-the-fix). A resend that is refused because the lane is full was not tried on real nodes.
