# Giving way to a match

Status: current.

**Decision.** A witness stops verifying gossip while it matches a block (`gossip/giveway.go`). At twice the peak a match takes about a sixth less time.
**On a crash day it gains little:** about 5%, which is within the noise. Four attempts to make the matcher itself cheaper gave nothing, and are listed below.

## The problem

On 60 slow machines of 4 cores, `double-peak.toml` was not sustained. A match took about 250 ms, though on average only 2.55 cores were busy.
We guessed that the serial parts of a match were the limit. Profiles from 20 faster machines showed otherwise:

| At twice the peak, for a block of about 300 ms | |
|---|---|
| CPU in the match | about 180 ms, of which about 16 are serial |
| From the cut being read to its being matched | 95 ms, so the match had 1.9 of the 4 cores |
| The same work in the benchmark, alone on 4 cores | 3.0 cores |
| All else that the validator did | 1.45 cores, of which verifying took 0.6 |

So the cores are nearly full during a match and half idle between two. Go has no priorities, and the match shared them with work that no vote was waiting for.

## The design

| Question | Set aside | Chosen, and why |
|---|---|---|
| What waits | The history, the API, and writes to disk. Each is small, and some have clients waiting | Verifying. It is the largest, and nothing needs it before the next cut |
| Who waits | Everybody. When matches follow each other without a break, the next cut would leave out all that came during the last one | All but the next proposer |
| For how long | Until 200 ms after the cut. On a slow machine the backlog would then compete with the rest of the same match | The whole match, but at most 250 ms |
| When not at all | | When verifying is behind already, and for a proposer's second cut of a turn. A read that lacks a batch, or a sender's queue that is half full, ends the wait at once |

The options that were set aside were reasoned about, and not built. While it waits, a validator does not pull a lane from which it has batches in its inbox.
Otherwise it would fetch them twice.

## Results

Six validators, each pinned to 4 cores of an otherwise idle 32-core AMD EPYC VM, carried the flow of `double-peak.toml` for 15 measured seconds.
They shared the clients evenly. To shorten the preload, 320,000 orders rested and not 3 million. Every run is shown.

**Old and new in turn,** 73ea794 and 4de9e29. The new code also had the prefetching that is described below. Every run was sustained and broke no promise.

| Milliseconds | Before | After |
|---|---|---|
| Read to matched | 133, 112, 89 | 90, 80, 79 |
| Sealed to verified | 116, 111, 99 | 124, 117, 116 (worse, as it must be) |
| Fill p50 | 795, 734, 659 | 718, 654, 667 |
| Fill p99 | 1,186, 1,015, 915 | 987, 880, 907 |
| Cores | 2.71, 2.58, 2.33 | 2.54, 2.42, 2.40 |

The machine grew faster during the series, which flatters the new code, and the last pair shows no gain in a fill's time. So we claim the shorter match, and no more.
Gossip was received 1.00 times over in every run.

**Side by side in one network,** so that all builds matched the same blocks at the same time. The builds changed places for each run. These are the means of 36 matches, in ms.

| Build | Twice the peak, three runs | The falls' mix, three runs |
|---|---|---|
| Before (two validators) | 101 and 100, 76 and 82, 89 and 82 | 85 and 80, 81 and 80, 77 and 81 |
| With prefetching, and a small change to signatures that was not kept | 98, 80, 77 | 84, 82, 77 |
| **And giving way** (two validators) | 88 and 73, 69 and 67, 66 and 75 | 75 and 82, 72 and 80, 71 and 77 |
| And profile-guided optimisation | 82, 73, 77 | 77, 79, 79 |

## What gave nothing

- **Profile-guided optimisation,** with the profiles from the 20 machines. Its validator used more CPU than both of those without it in all six runs, by 3 to 5%. We did not find out why. There is no `default.pgo`.
- **The processor's prefetch instruction** (d0f386e), for envelopes, accounts and positions, and remembering where an action's ID was last found. One pair of runs on a busy machine promised 3%,
  so it was committed. A quiet machine did not bear that out, and it was removed with its assembly.
- **Fetching takers and their makers ahead in the serial loop,** and copying their accounts in the shards. This was the second try at that; see [placements on several cores](parallel-placements.md).
- **32 or 64 shards,** so that one shard's work would fit a core's cache. With 64, one run on a busy machine took as much CPU as with 16.

`go test ./internal/core/match -run none -bench 'Follow/(short|crash)' -cpu 4 -benchtime 40x`, with `GOGC=300` and all eight processes at once, on their own cores. Each row adds to the one above.

| Milliseconds a block | Short blocks, median | CPU | Crash day, median | CPU |
|---|---|---|---|---|
| Before | 59, 71, 59 | 166, 189, 154 | 115, 139, 118 | 280, 312, 271 |
| Prefetch instruction | 62, 66, 59 | 168, 181, 156 | 129, 136, 128 | 271, 285, 278 |
| Takers and makers ahead | 57, 72, 63 | 161, 188, 163 | 117, 142, 124 | 289, 300, 277 |
| 32 shards | 60, 69, 61 | 183, 187, 163 | 124, 140, 120 | 291, 297, 278 |

## What is left

| A match of about 80 ms, before these changes | Twice the peak | The falls |
|---|---|---|
| Cancels and pre-trade checks, by shard | 41 to 51 | 19 to 23 |
| Fetching makers, by shard | 3 to 5 | 8 to 9 |
| Trades, on one goroutine | 12 to 16 | 29 to 33 |
| Sealing, statements and depth | 12 to 19 | 14 to 16 |

On a crash day the serial trades are the largest part, so halving that match still needs trades on several cores. In profiles of the second fall on 60 machines,
marking garbage also took 14% of the CPU, against 4% at twice the peak. It competes with the match just as verifying did. And the longest
task of sealing is to store the records of filled orders (`Draft.storeRecords`), on one goroutine, for about a tenth of the match. Neither has been worked on.
