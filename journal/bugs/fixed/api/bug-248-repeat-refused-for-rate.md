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

A request that is beyond its account's rate now waits for the node to confirm its height and for a lookup, as one that lacks margin does. Its cost under a flood is [below](#attempts-to-break-the-fix).
A new order still gets `rate_limited`. A new action that history cannot find, such as a cancel or a change of leverage, gets `unknown_outcome` with the refusal quoted.

## Tests

`TestARepeatIsNotPlainlyRefusedForItsAccountsRate` in `internal/serve/hlapi` fails without the fix. The tester's script was run again. The repeat got `unknown_outcome`, and new orders `rate_limited`.

## Attempts to break the fix

A tester who did not write it ran the script again on four validators. Repeats of an order, a batch and a modification got `replayed`, and that of a change of leverage `unknown_outcome`. The test fails with the fix undone.

An account that was beyond its rate then flooded one validator for 7 s, twice, with batches of 20 orders on 200 connections. Another trader placed, cancelled and asked for its orders there. The machine was busy with other work.

| | No flood | Flood, fix undone | Flood, with the fix |
|---|---|---|---|
| That validator's processor time | 1 s | 11.2 and 11.3 s | 12.1 and 12.2 s |
| Requests refused as `rate_limited` | | 3,710 and 2,055 | 3,711 and 2,044 |
| The other trader's median order | 246 ms | 251 and 240 ms | 240 and 237 ms |
| Its median cancel | 242 ms | 247 and 257 ms | 261 and 251 ms |
| Its median query | 2 ms | 69 and 64 ms | 62 and 58 ms |

That trader was never refused, and the chain kept its pace. Nine tenths of the flood got `overloaded`, since a refusal spends its connection's credit, and that bounds the lookups.
A flood of nonces that are too old, which were always looked up, took 12.8 s with the fix undone and 11.9 s with it. So the fix gives an attacker no new cost to impose.
No hole was found. Sockets, observers, and a flood from an account with very many open orders were not tried.
