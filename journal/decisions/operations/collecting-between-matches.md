# Collecting between matches

Status: current. It adds to [the collector's pacing](collector-by-memory.md).

**The longest match in 37 s of the peak takes 62 ms where it took 89, and in a fall 93 where it took 124. The median does not move, and neither a big crash nor robbed hosts show a gain.**

## The problem

A match takes [1.7 to 3 times as long](../consensus/the-calm-tail.md#the-causes) during a collection. Go begins one when an allocation passes a mark, and a match allocates fastest.
While a third are down, every block waits for the slowest of 41, and one of those is nearly always collecting.

## The design

When a witness has saved a match, it begins a collection if garbage has filled three quarters of its room. Go's own mark stays, for a node that witnesses nothing.

| Option | Why it was not chosen |
|---|---|
| Raise `GOGC` by a third, to keep the number of collections | A node with no lulls would take a third more garbage. Collecting sooner costs about 0.005 cores at the peak |
| Lower `GOGC` for a moment, so that Go begins by itself | It stops the world twice more, and would hurry a collection that had begun |
| Collect at the commit | The next match begins about then |

`runtime.GC` adds a second collection to one that is under way. Go does not say whether one is, so the schedule counts its pauses.

## Results

16bb9f75 and the new code ran in turn on an idle machine of 32 cores, with three rigs side by side, each for 29 to 37 measured seconds. Every run is shown. The new code also
makes 3 to 5% less garbage, by [other changes](../matching/around-the-match.md).

| A match, ms | Half | 97% | Longest | Most memory, MiB |
|---|---|---|---|---|
| The peak, 4 cores: before | 37, 38, 38 | 71, 52, 56 | 89, 88, 112 | 2,377, 2,345, 2,390 |
| After | 38, 38, 39 | 53, 54, 54 | **63, 61, 62** | 2,202, 2,210, 2,264 |
| A fall of `crash-day.toml`, 4 cores: before | 61, 62, 60 | 108, 82, 87 | 156, 94, 124 | 2,901, 2,800, 2,857 |
| After | 62, 59, 60 | 80, 78, 80 | **86, 95, 93** | 2,625, 2,735, 2,773 |
| The three jumps of `big-crash.toml` within 22 s, 8 cores: before | 89, 85, 82 | 181, 172, 171 | 403, 383, 339 | 5,335, 5,547, 5,957 |
| After | 87, 81, 83 | 203, 159, 182 | 321, 388, 318 | 5,519, 6,071, 6,201 |

In the big crash the slowest blocks are those with forced fills, and the heap is still growing, so its memory depends on when the last collection came.
The rig commits a block at once, so its lulls are quieter than a network's.

**On 60 machines no gain could be shown, and no harm.** In one run of `workloads/audit/sixty.toml` only the odd validators collected in lulls. Each match was divided by its block's median, and then by its host's.

| | Over 1.5 times | 90% | 99% |
|---|---|---|---|
| Even validators | 16.1% | 1.95 | 6.0 |
| Odd | 14.4% | 1.79 | 5.3 |
| Even and odd in another run, where neither did | 15.4% and 13.7% | 1.75 and 1.70 | 3.8 and 3.8 |

Stolen time makes most of the slow matches there. The times from a polka to a precommit, and from a block to a prevote, were the same for both halves.
