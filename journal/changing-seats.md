# Changing seats inside a node

**The problem.** The validators were fixed at genesis, so a leaked key was a faulty seat for good. Lanes, cuts, reports, the mesh and the engine all index by a validator's number and count a quorum of one set.
Trading could stop for under 5 s at a change, and better not at all. [The result](../docs/internals/seats.md) is in the docs. Options that have no figure here were turned down by reading, and were not built.

## What restarts

| Option | Verdict |
|---|---|
| Every part of the node, as was planned | It ends streams, loses orders that were accepted, and every validator does so at once |
| Nothing: CometBFT's live updates | Our relay of votes, the guard, the rota and the deadlines each count among a fixed set. Each would need two at once |
| **The engine alone, on its open stores** | 2 to 5 ms. The boundary's block came about 90 ms late, with four validators and blocks of 100 ms. Each part keeps its proof for a fixed set |

A network that changes nothing pays a few comparisons a block. That is by reading: no benchmark was run.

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

## What was seen

With four validators on one machine, every founder was replaced while 1,688 pairs of orders were taken. They made 1,688 fills, with at most 543 ms between two.
No boundary has been crossed by 60 validators, or at the peak load.
