# Telling a slow link from a dead one

Status: current.

## The problem

Two of the faults that Halyard must ride out look the same for their first three seconds: traffic into a validator
is delayed by 3 s, or it is lost. A delayed connection should be kept, since everything on it will arrive. A dead one
should be replaced within a second or two of the fault's end. One timeout cannot do both. Also, with 150 validators
and two meshes there are 44,700 connections, so whatever notices must be cheap.

## Options

| Option | Outcome |
|---|---|
| Close after 2 s of silence, then dial | Not built. The onset of a 3 s delay would lose what is in flight and cost a 6 s handshake. |
| One dial at a time, with a timeout long enough for that handshake | Not built. A dial begun just before an outage ends would hold the link down for the whole timeout. |
| TCP keepalive | Not built. The kernel answers for a frozen process, and a relay answers for a dead path. |
| **Keep the suspect connection, race new dials against it, keep whichever works first** | Chosen. |

The receiver answers with one byte at most every 700 ms. After 2 s without one the sender starts a dial every second and
goes on sending meanwhile. One ticker per mesh does all timed work, and write buffers are borrowed for a single write.

## Measured

One run each, on loopback, on a shared and busy 32-core Xeon. The first four are the tests of `internal/mesh`, with `-race`.

| Case | Result |
|---|---|
| From the end of a blackhole to the first delivery | 0.73 s |
| From a reset, and from the peer's restart | 0.59 s, 0.88 s |
| First delivery through 3 s of one-way delay | 6.0 s |
| Messages lost when that delay begins on a live connection | 0 of 100 |
| `go test ./internal/mesh -bench . -cpu 2`: 1 KiB to 12 peers, back to back | 11 µs a broadcast; 39 KiB of heap and stack for a connection's two ends |

That benchmark keeps the queues full, so writes are coalesced. It says little about a lone message, which costs a system
call at each end. The cost of keepalives at 150 validators was not measured.
