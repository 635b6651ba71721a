# One pass over a large block

Status: current.

## The problem

In a crash in prices a block's body is 2 to 8 MB. On 16 separate machines a quorum prevoted 216 ms after the typical proposal of a fall, against a limit of 79.
In the largest blocks the traces showed about 80 ms from the proposer's app to its own check, which is when it sent the block. A witness then spent 40 to 60 ms between having the block and checking it, and 20 to 50 storing it.

None of that was the app's work. The engine hashed the body at each of these steps, and copied it at most of them:

| Who | Steps |
|---|---|
| The proposer, before it sent anything | The header's hash of the data; the parts; proving its own parts to itself; decoding them; the sketch |
| A witness, before its prevote | The parts; proving them in the intake; decoding them there; proving them in CometBFT; decoding them there |
| Everyone, before the next turn | An event for each transaction, on a bus that nobody listens to |

## The limit

Votes name the hash of the parts, which depends on the header before the body. So the proposer and each witness must hash the body once, one after the other. The app knows the body's own hash already.
A core hashes 8 MiB in 5 ms, so with four cores each the limit is **under 3 ms more than a small block.** The two writes, to the log and to the store, need not count: the disk is idle while each round of votes travels.
An earlier guess of 35 ms had both hashes on one core, and both writes in the way.

## What it gains

`BenchmarkBlock -sketches -pace 100ms`: four processes with `GOMAXPROCS=4`, on a quiet EPYC of 32 cores. a5a42364 and 776d4ed9 ran in turn, three times each, and each figure is the median of 14 blocks.
Times are ms from when the proposer's app gives the block. `-delay 40ms` makes each message travel that long, so 120 of the next turn's time is distance.

| Block | To a witness's check: before | After | To the next turn: before | After |
|---|---|---|---|---|
| 32 KiB | 4.2, 4.1, 4.0 | 2.7, 3.0, 2.7 | 10.5, 10.3, 10.2 | 9.3, 9.5, 8.9 |
| 2 MiB | 33, 31, 30 | 4.9, 5.3, 4.6 | 54, 48, 48 | 23, 23, 22 |
| 8 MiB | 129, 116, 110 | **9.4, 9.9, 9.7** | 222, 162, 158 | 52, 54, 56 |
| 2 MiB in parts, with no sketch | 37, 37, 39 | 20, 20, 19 | 55, 53, 57 | 38, 37, 35 |
| 32 KiB, with the delay | 45, 45, 45 | 43, 43, 43 | 132, 133, 132 | 131, 131, 131 |
| 2 MiB, with the delay | 71, 71, 72 | 46, 46, 45 | 168, 167, 169 | 134, 134, 133 |
| 8 MiB, with the delay | 149, 155, 148 | 50, 50, 49 | 259, 267, 263 | **139, 138, 137** |

So 8 MiB costs 7 ms more than a small block, where it cost 130. Without a delay the writes have nothing to hide behind, and are the other 40. The four validators' CPU for such a block fell from 0.56 s to 0.28.

Each change was then switched off in turn, in the same runs, with 8 MiB and the delay. [The switches](one-pass-switches.patch) apply to 776d4ed9.

| Without | To the check | To the next turn | Its gain |
|---|---|---|---|
| Nothing | 50, 50, 49 | 139, 138, 137 | |
| Giving CometBFT the decoded block (`comet/whole.go`) | 75, 77, 75 | 162, 166, 163 | 25 |
| Writing to the store while the precommits travel (`storage/ahead.go`) | 50, 49, 49 | 158, 157, 157 | 19 |
| Blocks and parts that share the app's body (`comet/parts.go`, `intake/decode.go`) | 67, 68, 70 | 155, 156, 156 | 18 |
| Taking the body's hash from the app (`Config.HashOf`) | 66, 67, 68 | 154, 156, 155 | 17 |
| Encoding the log's parts only as they are written | 59, 58, 58 | 147, 146, 146 | 8 |
| Hashing the parts on four cores | 56, 56, 56 | 144, 144, 143 | 6 |
| An executor with no event bus | 50, 50, 50 | 145, 144, 144 | 6 |
| Sending the block as it is signed | 50, 50, 50 | 139, 139, 137 | **0** |

The early send was expected to gain 28 ms. That was the proposer's taking in its own parts, which the first change removes. It stays because it replaced two of the three places from which a block was sent.
The gains add up to 99 of the 125. The rest is probably in the intake's proving of parts that it had made, and its encoding of the whole block to compare it, which have no switch.

After a failed round, CometBFT asks for a sync before it prevotes, and that wrote the round's block first. Such a sync now stops short of a block that none of this validator's own messages has followed. That was not timed. A precommit waits for all of the log, as before.

**On separate machines** there are two pairs of runs, on 16. The later hosts were noisier, and much else changed between them, so they show only that these steps are now short.
Each cell is the median and p90 of the validators' traces from 40 to 70 s.

| | The falls of `crash-with-liars.toml`: c25eb186 | 2577aa7d | `five-times-the-peak.toml`: c25eb186 | 2577aa7d |
|---|---|---|---|---|
| From the proposer's app to its own check | 13 / 37 | 8 / 29 | 8 / 21 | 3 / 6 |
| From having the block to checking it, with any wait for the others' word | 7 / 35 | 1 / 27 | 5 / 51 | 1 / 51 |
| From a quorum's precommits to the app's commit | 6 / 23 | 2 / 21 | 8 / 36 | 2 / 14 |
| The app's check | 0 / 8 | 0 / **168** | 0 / 6 | 0 / 21 |
| The typical fill, from the proposal to a quorum's prevotes | 140 | **176** | 169 | 142 |

So **a gain in a fill's time is not shown** there. In the falls, more validators had not matched a block when it came, and had to execute it whole.

## Options

| Option | Verdict |
|---|---|
| Only spare the intake its proofs, hash early for the sketch, and drop the bus | Built first. The next turn came after 237, 235 and 239 ms. All that it did is in what was chosen |
| Set the round's block, and fire the propose timeout | Not built. It needs no private method, but serves only a block that comes before the prevote. A slow validator's block comes later, and a replay of the log would take other steps than the run did |
| Have CometBFT decode a stand-in, and swap it from a line of its log | Not built. It relies on more, and on less obvious things |
| **Call the two private methods by name** | Chosen. CometBFT takes the very step that it takes after a last part, at the same place in its queue, and the log holds the same entries. If an upgrade removes either method, the build fails. One that changes their arguments does not, so `comet`'s tests come first |
| Write the block once, to the store, and have the log refer to it | Not built. It would save a write, but no time, and CometBFT could no longer replay the log |

## Taking the body out of CometBFT's block

**CometBFT's block no longer stands in the way.** A block without its body would cost what the one of 32 KiB does. That is a gain of 7 ms for 8 MiB and of 2 ms for 2 MiB, and perhaps twice as much on slower hosts.
For that, the body would need a way of its own to travel, to be saved before a precommit, to be fetched for a lock, and to be stored and pruned. Clients' proofs would change too. It was not built.

The same 7 ms bound what a smaller body could gain here, so none was tried. It would also help a validator that must be sent the block, and a slow disk: at 125 MiB a second, 8 MiB take 64 ms.
That is about a round of votes between regions, so each write is hidden, except for a validator that gets the block when the others have voted. Such a disk was not measured with these blocks.

What is left between a proposal and its quorum is distance, and witnesses whose match ends later than the proposer's.

## A bound on direct copies

For a minute after a failed round, a proposer sends the whole block to each peer that wants its parts, and not only through relays ([bug 95](../../bugs/fixed/ordering/bug-95-silent-relays.md)). That can be over 100 MB, on the connections that carry its votes.
The lab gave "votes and their queues" 106 ms a block beside liars, and 6 without, so a bound of 16 MB was proposed.

That figure was [the lab's mistake](../../bugs/fixed/testing/bug-4300-withheld-votes-counted-as-a-queue.md). In a crash with liars on 16 machines, nine quorums in ten came at most 2 ms after the honest votes alone could have brought them.
Some of those liars voted, which would hide a short delay.
Carrying the engine's messages took under 2% of the CPU. A bound would let a lying relay fail rounds again, for no gain that can be shown, so none was made. A crash with liars on 60 machines, or on thin uplinks, was not measured.

## What it costs

- **More reliance on CometBFT's internals:** two private methods, the private fields of a set of parts, and the keys of its store. Tests in `comet` compare the blocks, parts and log with CometBFT's own.
- **The intake reads a block's first two fields by hand.** A test and a fuzz test compare its verdicts with those of CometBFT's decoder and encoder.
- **The engine takes the voter's word for a body's hash.** The voter still hashes the body as it rehearses the block, and refuses it if that word was wrong. Nobody may change a body once it is sealed.
- **A block of over 256 KiB has one more sync,** after this validator's precommit. If the round then fails, the next round's votes may meet that write on the disk. If another block is decided, or the node stops, the parts are deleted.

Nothing that is sent or stored has changed, so it needs no protocol.

The adversary's blocks have one part, so it does not reach the early write. With `minPartsAhead` set to 1, its seeds 15 to 50 passed.

## Not done

A validator that has not matched a block when it comes executes it from the body, which took 120 to 190 ms on average in the slow cases of three crashes. It waits for that even if its own match ends first.
By the traces, taking whichever ends first would save 11 to 21% of that time. In most of those cases its match ended later, or never.

A proposer sends its block only once it has saved the outcomes, which takes 10 to 40 ms after a large match. It could send first, and hold its own prevote. That gains only where the proposer is slower than a quorum of witnesses.
Pebble's flushes and compactions of a large block are a third of the engine's CPU, but in the background.
