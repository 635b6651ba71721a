# Bug 217: an observer forgot a received cancel if its other upstream was down just then

**Status: fixed.**

## How it showed

A tester of the core showed it on four validators and an observer of two of them. The observer's link to the second was cut for 9 s. It called a cancel received, and gave it to the first,
which could not pass it on and was killed 5 s later. The second was back by then, but was never sent the cancel, and the order filled. This broke P81.
It also showed with no kill, when the first upstream was a liar that drops orders and the second was restarting.

## Cause

The observer gives a cancel up after 2 s if every upstream has it, since validators do not carry a cancel that ends nothing. But it counted only the upstreams that were up.

## Fix

It gives a cancel up that early only if all of its upstreams have it, whether they are up or not. Otherwise it keeps the cancel for 128 blocks with a cut, and sends it to each upstream that comes back.
The envelope's placements are still dropped after 2 s, and it counts against its upstream as before.

## Cost

While an upstream is down, cancels that end nothing are kept longer, and that upstream is sent them when it returns.
If over half of the room for cancels is in use, one that a single upstream has is still dropped, after 10 s in place of 2 s.
So with one upstream left, about 6,500 such cancels a second fill the room, where it took five times as many. Further cancels are then forwarded, but answered with `unknown_outcome`.
These figures are calculated, not measured.

## Tests

`TestACancelIsKeptForAnUpstreamThatIsDownJustThen` fails without the fix. `TestACancelIsNotKeptForEverForAnUpstreamThatStaysDown` checks the bound.
The tester's script, which did not fail every time before, was run three times, and the order was cancelled in each.

## Attempts to break the fix

A tester of fixes ran the first script again, and the order was cancelled. In the five runs of [bug 226](bug-226-order-stranded-at-an-upstream.md#attempts-to-break-the-fix), none of 2,944 received cancels left its order open.
The test fails with the fix undone. Reading found no hole. A flood of cancels while an upstream is down was not tried.
