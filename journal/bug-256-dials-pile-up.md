# Bug 256: on a starved host, dials piled up until none could finish

**Status: fixed.**

## How it showed

A developer ran `make test` on a machine with a load of over twice its cores. Two tests of `internal/gossip` gave up after a minute of waiting for their validators to connect, and a third of waiting for an order.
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
