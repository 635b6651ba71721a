# Bug 255: an observer lost the orders of an upstream that was restarted at once

**Status: fixed.**

## How it showed

A tester of fixes ran four validators and an observer of two of them. One upstream's connections to the others' order ports were cut. It was killed 4 s later, and started again at once.
In one of four runs, 7 of 16 orders that the observer had called `received`, and that nobody had cancelled, had no outcome 9 s later. That breaks P81.
With the observer paused for 1.2 s across the restart, 8 and 10 of 16 had none in two runs. With one upstream, all 16 were missing in several runs, as late as 22 s after the restart.

## Cause

The observer asks each upstream how it is every 500 ms. A validator with a small book can be back and current in less. If no orders were sent to it in between, the observer never saw it down, and took it to have what it had lost.

## Fix

A node draws a random name for its run when it starts, and sends that with its status, in the header `Halyard-Run`.
If the name has changed since the last poll, the upstream counts as down until the next (`poll` in `follow/upstreams.go`). So all that it had is sent again.

## Cost

After such a restart the upstream is passed over for another half second. The link has one more header. An older observer ignores it, and an older upstream does not send it, so the fix needs both ends to be new.

## Tests

`TestAnOrderIsSentAgainIfItsUpstreamIsRestartedBetweenTwoPolls` in `internal/serve/follow` fails without either end's part.
The script was run again with the pause, twice with two upstreams and twice with one. Each time the observer logged the restart, and lost nothing. Nor did it in eight runs without the pause.

The tester who found this wrote the fix.

## Attempts to break the fix

A tester who did not write it saw the test fail without either end's part. The script with the pause lost nothing in one more run.
A new order can overtake the lost ones before the restart is noticed, which is [bug 257](bug-257-order-overtakes-after-a-quick-restart.md).

A proxy rewrote `Halyard-Run` while eight accounts traded and read. It gave a new name of 3,000 bytes at every poll, or changed between two names at every second poll while the observer had an honest upstream too.
The observer took the upstream to be down about once a second. Yet in three runs, all 746 orders were received and placed, and every read was answered. In one of those the validator was also cut off and restarted.
By reading, a liar gains nothing new, since it could already say that it is catching up. One that hides its restart by keeping its name was not tried. It is like one that drops orders.

Two validators were also put behind one address, with connections given to each in turn. Under load the observer logged a restart about every 2 s though there was none, and lost none of 360 orders in two runs, in one of which a validator was killed.
Then single orders were sent, and each time one of the two was cut off first and killed just afterwards. None of 34 was lost. But by reading, that is not assured.
The observer cannot tell which node took an order, so it would miss the death of one if its polls before and after both reached the other. Each node should have its own address.
