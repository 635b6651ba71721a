# Changing seats inside a node

Status: current.

**The problem.** The validators were fixed at genesis, so a leaked key was a faulty seat for good. Lanes, cuts, reports, the mesh and the engine all index by a validator's number and count a quorum of one set.
Trading could stop for under 5 s at a change, and better not at all. [The result](../../../internal/store/seating/doc.go) is in the docs. Options that have no figure here were turned down by reading, and were not built.

## What restarts

| Option | Verdict |
|---|---|
| Every part of the node, as was planned | It ends streams, loses orders that were accepted, and every validator does so at once |
| Nothing: CometBFT's live updates | Our relay of votes, the guard, the rota and the deadlines each count among a fixed set. Each would need two at once |
| **The engine alone, on its open stores** | 2 to 5 ms. The boundary's block came about 90 ms late, with four validators and blocks of 100 ms. Each part keeps its proof for a fixed set |

A network that changes nothing pays a few comparisons a block. Run side by side at a fifth of the peak, a validator used 0.45 cores before this work and 0.44 after, and the new functions were 0.2% of its profile.
Three runs of each in turn, at 0.3 of the peak, gave 0.48 to 0.56 before and 0.54 to 0.66 after. That machine was overloaded, and their latencies varied twofold. No idle one was measured.

## How a newcomer catches up

As an observer, it would have had to change its role at the boundary, and to start its lane and its guard then. So it is a validator with no power from the decree's block on.
Its lane opens at once, since a seat with power and no prices would count against the quorum of reports.

## How an old disk finds the validators

It cannot connect, since it pins keys that have all retired. Nor can it check a newer commit or ledger. So the proof is a small file of its own, which any peer hands to a known seat
on a connection where the asker pins nothing. The file is in the archive's folder, so that a restored archive brings it.

## What went wrong

| Found by | Fault |
|---|---|
| Real processes | CometBFT's `GetByAddress` panics for a key outside the set, which cut off the leaver |
| | An observer did not note seats from its blocks, and called its upstream a liar at the boundary |
| | A newcomer took the batches of later seats for forged |
| The race detector | A link's address and a peer's adverts were read while they grew |
| The adversary, `seats` seed 13 | **Bug 585,** which is older than this work. A replay of the log waits at the validator's own turn until peers have answered. Three kills during that wait counted as three failed replays, and a sound log was set aside. The wait is now excused (`TestAKillWhileAReplayWaitsForPeersIsNotCounted`) |
| Seeds 15, 27 and 32 | **Bug 586.** A peer's new engine dialled just as the old one stopped. CometBFT left that connection open and unread, so the two heard no votes of each other's for 18 s, and blocks came at a quarter of their pace. An engine now closes all that it has shaken hands on. Refusing just those connections made the same three runs pass |
| The lab, at the peak | **Bug 587.** A leaver refused each request but kept the sessions, so its traders took 2 s to move, and 6,303 quotes were filled stale. It now ends the sessions first, and takes their last cancels |

## What was seen

With four validators on one machine, every founder was replaced while 1,688 pairs of orders were taken. They made 1,688 fills, with at most 543 ms between two.

`workloads/seats-at-peak.toml` replaces one of four, on one busy machine with round trips of up to 234 ms. There the boundary's block is about 0.8 s late, presumably for the handshakes.

| Scale | Messages a second | Resting orders | Longest wait for a fill | Fill p99 | Stale fills |
|---|---|---|---|---|---|
| 1, with bug 587 | 120,000 | 3.1 million | 1.14 s | 2.08 s | 2.7% |
| 0.7, with it fixed | 84,000 | 2.2 million | 1.00 s | 1.08 s | None |

At scale 1 the newcomer had its book 17 s after it started. The largest validator grew from 4,760 to 6,372 MiB, and the run took 25 GB, which is why the second is smaller.
No boundary has been crossed by 60 validators.
