# Bug 60: repair never resent a vote in a network of four, and a start on a full disk could hang

**Status: fixed.**

## How it showed

It was found by our reviews of the fault tests and of recovery.

With lost votes injected on connections that stayed open, one simulated seed in about 400 halted for good, with one validator of four down.
Apart from that, a validator that was started on a full disk hung instead of exiting, while Pebble logged megabytes of errors a second.

## Cause

A helper remembers what it has sent for as long as it goes on being asked. With three peers or fewer, one whose tenure had ended was asked again at once, so it never forgot.

At a start Pebble writes its log out as a table. It tries a failed flush again at once and for ever, and its `Open` waits for one.

## Fix

A helper whose whole tenure brought no step is left alone until its lease has run out. It then starts from a blank record.

`archive.OpenPebble` gives up at the first flush that finds no room, and returns that error, which does not count as damage. Pebble's retries are slowed.

## Cost

A validator that is stuck among three peers or fewer goes without help for about 1.2 s in every 3.2 s. In larger networks other helpers take over, as before.

## Tests

`TestRepairSendsALostVoteAgainInANetworkOfFour` timed out after 90 s, and now passes in about 5 s. `TestAStartOnAFullDiskFailsAndLosesNothing` covers the full disk, on a simulated one.

## Attempts to break the fix

With one validator of four down, the others lost every precommit, every proposal and part, or four messages in five, for 7 s. Three more blocks came within 3 s of the end of each.
A real validator was started with from nothing to 4 MiB free, and had its disk filled as it ran. It never hung, and came back with nothing set aside once there was room. Three times it ended with Pebble's panic and not with a code, as the guide now says.
