# Bug 256: on a starved host, dials piled up until none could finish

**Status: fixed.**

## How it showed

A developer ran `make test` on a machine with a load of over twice its cores. Two tests of `internal/orders/gossip` gave up after a minute of waiting for their validators to connect, and a third of waiting for an order.
That package runs about 30 networks at once. Given one busy core and the race detector, 29 of its tests failed to connect, though they used over two minutes of processor time.
It has not been seen with validators as separate processes.

## Cause

A link starts a dial every second without waiting for the last, since the path may be dead. Each costs both ends a TLS handshake. Once the processors could not finish one round of handshakes in a second,
more rounds queued behind it, until each took longer than its 15 s and was thrown away. That did not end by itself.

## Fix

A host counts as busy for 2 s after the mesh's timer has run over 250 ms late. A busy host starts no dial to a peer while one is under way (`isDueToDial` in `mesh/link.go`).

The tests of gossip also get the machine to themselves in `make test`, as those of the engine do. They run in real time, and used to share it with every other package. No test, limit or seed changed.

## Cost

While a host stays busy, a dial that has met a dead path can keep it from that peer for up to 15 s after the path has healed, where it took 1 s. A host whose timer keeps time dials as before.

## Tests

`TestABusyHostHasOneDialUnderWayForEachPeer` in `internal/mesh` fails without the fix.

On that one core, every network connected in each of two runs of a first form of the fix. `TestRestartedValidatorPicksUpEveryLane` still failed in both, and `TestWithheldBatchSurvivesItsOnlyWitness` in one.
Each waited for something that is sent only once, in a process that stalled for seconds at a time. Where it was dropped was not traced.

## Attempts to break the fix

A tester who did not write it ran four real validators with no orders, on a busy machine. It dropped the packets of all their links, and let them through again.
The table gives the time from the fault's end until all four had three peers in `/status`, in each run. The control was a build from before the fix.

| Fault | Before the fix | With it |
|---|---|---|
| One paused for 10 s | 0.1 and 0.2 s | 0.2 and 0.2 s |
| All cut off for 10 s | 0.6 and 0.7 s | 0.5 and 0.5 s |
| Cut off for 12 s, and one paused for the last 3 s | 0.8 s | 0.7 and 0.7 s |
| Cut off for 10 to 27 s, while one is paused for 0.7 s of every second, also afterwards | 0.5 and 0.8 s | 1.7, 1.8, 1.8, 2.4 and 3.6 s |
| Cut off for 14 s, while one has a low priority on a core with three spinning programs | 0.8 s | 0.3 and 1.2 s |

No hole was found, and each network traded afterwards. The fourth row is the cost named above, and only the busy validator paid it. It is under 15 s because the kernel repeats a lost first packet.
A path that dies in the middle of a handshake was not tried, nor were many validators, load, or the annex. Two runs of the control were spoiled part of the way through: the tester removed the folders of one, and a validator of the other stopped cleanly after its pause, for a reason that was not found.

The test fails with the fix undone. It still passes if the mesh's timer never calls `noteTick`, since it makes that call itself.
