# Bug 248: a repeat of a request that had taken effect got a plain `rate_limited`

**Status: fixed.**

## How it showed

A tester of the clients suspected it, and a tester of fixes showed it on four validators with no fault. An `updateLeverage` took effect through one validator.
The account then used up its rate at another, and sent the same bytes there. The answer was `rate_limited`, with HTTP status 200. That breaks P85.

## Cause

The server looks for a first copy before it gives a refusal that a repeat can meet, and says `unknown_outcome` if it cannot rule one out. Its list of those refusals lacked `rate_limited`.
So an action that history cannot find was plainly refused, and so was an order beyond the 50 lookups a second that other refusals share.

## Fix

`rate_limited` is on that list (`canMeetARepeat` in `hlapi/replay.go`).

## Cost

A request that is beyond its account's rate now waits for the node to confirm its height and for a lookup, as one that lacks margin does. That was not measured.
A new order still gets `rate_limited`. A new action that history cannot find, such as a cancel or a change of leverage, gets `unknown_outcome` with the refusal quoted.

## Tests

`TestARepeatIsNotPlainlyRefusedForItsAccountsRate` in `internal/hlapi` fails without the fix. The tester's script was run again. The repeat got `unknown_outcome`, and new orders `rate_limited`.
Nobody else has tried to break the fix.
