# The slowest fills when nothing fails

Status: current. Its warm memory [has been deleted](../storage/write-less.md#memory).

With no fault, a fill at the peak took 649 ms at the median and 1,559 at p99 on 60 machines, and 152 and 728 in one city. The aims were 600 / 850 and 150 / 300.

## A question for separate machines

What makes the slowest 1%, and why does matching slow as a run goes on? On one machine the validators share a disk, a kernel and their
memory, and none is a slow host, so it shows neither. Twenty validators of 4 cores are the fewest that are likely to include some slow hosts.
Some targets are for 60 machines, and one is for validators of 2 cores, so those were then run too.

Validators were built with a probe. It logged each milestone of each block, each match with its user and system time and page faults, each collection,
and four times a second the time that the host had given to other guests (*steal*). It also took CPU profiles and execution traces.

## The causes

| Cause | How it showed |
|---|---|
| **Steal** | Hosts lost 0.02 to 0.95 of their 4 cores on average, and up to 1.5 for seconds on end. One host's median match went from 55 ms to 92, and its p99 from 97 to 243, when its steal went from 0.2 to 0.95 |
| **A proposer that is a block behind** | In one city it had not witnessed the last block, or not in time, before most of the 25 slowest. Four rounds failed in 52 s, and each cost about 500 ms and then a large block. A turn had to be slow before its host rested |
| **Collections** | They were only 2.4% of the CPU, but came every 5 to 6 s and lasted 100 to 280 ms. A match took 1.7 times as long during one over five regions, and nearly 3 times in one city, where a slow host then trailed for a second |
| **New pages** | While the heap grew, a match spent 20 ms in the kernel at the median and 200 at p99. Afterwards it was 9 and 50. The host must supply each page too. Both failed rounds of that run were of this kind |
| **Admission's lock** | It pruned each account's list of orders with one cache miss for each, for 3% of the CPU, and was preempted with the lock held. Traders, verification and the next commit all need that lock: on a slow host a commit took 30 to 120 ms after its fills were out |
| **A checkpoint at one's own turn** | No block is tried on top of one that awaits a capture, so the proposer could take no early cut. The two longest gaps over five regions, 389 and 413 ms against 261, were of proposers that were writing one |

**Matching does not slow with time.** That was a wrong guess. The median match took 52 to 56 ms from the 80th second to the 230th, and the profiles of 20 validators
summed to 9% less late than early. What changes is the steal of particular hosts. Checkpoints were another wrong guess: a match took about 10% longer during one.

## The changes

1. **Admission** fetches 256 keys side by side when it prunes, keeps the list's memory, and yields between parts, so that it is seldom preempted with the lock.
2. **Strain.** Each report gives the share of the last second that the book spent matching, and the rota rests hosts that are above the median.
   Every book matches the same blocks, so it needs no threshold and is the same at any load. It takes four low bits of the capacity, since old readers refuse a new field.
   Replayed on the first logs, it would have taken the p99 of a gap plus its commit from 445 ms for the hosts that it rested to 279 for the others. A memory of 0.5, 1 or 3 s made no difference.
3. **Warm memory.** The collector touches spare pages in the background, and only then lets the heap grow into them, up to 20 s of garbage.
   A plainly larger heap was not tried, since the match would have had to touch those pages. **It costs 3.2 GiB at the peak,** and so is done only while half of the memory is unused.
4. **A proposer declines** if its book is a timeout behind, and a checkpoint avoids its own validator's turn. These were not timed by themselves.

## What each gains

These are 20 validators in one city at the peak, with 60 measured seconds and **one run each**. All but the first row had the same hosts, whose steal changed from run to run.
*Block* is the gap before a cut plus its time to commit. All but the first row also check a block while its outcomes are saved.

| | Fill p50 / p99, ms | Block p97 / p99 | Commits over 80 ms late on a host | MiB |
|---|---|---|---|---|
| Before, on other hosts with about twice the steal | 153 / 739 | 257 / 386 | 5.0% | 4,150 |
| Admission, and six spare threads | 115 / 371 | 209 / 280 | 1.7% | |
| And strain | 115 / 313 | 211 / 270 | 1.8% | 3,998 |
| And warm memory | 119 / 295 | 186 / 232 | 1.8% | 7,248 |
| Admission and strain, with two spare threads | 116 / 282 | 190 / 237 | 1.6% | |

**The first step is not separated from the hosts',** and the others are not much more than the difference between two runs.
Warm memory took the collections in a minute from 12 to 4.

All four changes together were also timed in turn on one busy machine, with three validators of 4 cores at the peak and 30 measured seconds. Each run was stopped before its check.

| Fill p50 / p99, ms | First pair | Second | Third | MiB |
|---|---|---|---|---|
| Before (afa3ad54) | 111 / 317 | 103 / 234 | 86 / 198 | 2,919 to 3,107 |
| After (33ae9751) | 120 / 240 | 92 / 176 | 78 / 118 | 5,273 to 5,569 |

The mean time to admit an order did not change there. It had seemed to fall from 14 ms to under 6 on separate machines, but that figure depends on two clocks.

**Six spare threads gained nothing** over two, and are not kept. The change was one constant, `spareThreads`. Over five regions, half of 60 validators were given six and half none:
their matches took 55 and 56 ms at the median and 87 and 92 at p99, and they committed within 2 ms of each other.

On 60 machines over five regions, with the probe, the peak then gave 578 / 782 from 30 to 130 s and 566 / 762 from there to 240 s, with no violation in 575,330 fills.
**No more machines could then be had,** so the whole of `peak.toml`, `one-city.toml` on 30, `real-clients.toml` and db3998e8 on the same hosts were not run.

## Wallets

`wallets-all.toml` ran on those 60 machines with the probe, and with seed 8104. It was sustained, with 99.7% accepted and no violation in 450,701 fills. Fills took 704 / 3,209 ms, and the busiest validator 2.65 cores.

One stall of 5 s made that tail, and all the shedding. An honest proposer's cut left out an honest lane's batch that 24 witnesses had held for about 40 ms longer than they allow.
We guess that it had held that lane back after one slow pull. Those witnesses were then a block behind, and the next two heights each lost a round. The second one's proposer asked for three cuts, two of them
on a parent that never committed, and books matched them in vain. A lane that is held back is now read sooner if most witnesses have more of it, but **this was not run again.**

## Validators of 2 cores

**They do not carry the peak on these machines.** Sixty of them, with the clients on ten observers of 4 cores, refused 18% of the messages, and fills took 2 to 4 s. The run was stopped at 263 s, and not judged.

The machines were full. A validator used 1.06 cores, steal took 0.17 and 0.2 was idle. The other 0.55 was outside the validator, and we take it for the tunnels through which these machines' packets go.
A match so had little more than one core, and took 150 to 230 ms where 4 cores take 55. Blocks came 540 ms apart. Most packets are batches, 1,500 a second each way, so a longer `gossip.seal_interval` is the next thing to try. It was not tried.

## The command, and idle validators

`halyard order` now opens its session while it fetches the index, and takes its fills from that session. That spares two round trips, but on one busy machine it still added **38 ms** to a fill, against 40.
`halyard --version` alone takes 26 there, mostly to initialise 1,118 packages, among them libp2p, WebRTC and gRPC, which CometBFT imports. Only a second binary could avoid that. One with nothing but the Go client started in 14 ms where
`halyard` took 29, which would still miss the aim of 20, so it was not made.

An idle validator is no cheaper. Among 24 it took 0.15 cores: 25% for consensus, of which a third checks votes, 21% in system calls, 11% in Go's scheduler and 5% for reports.
No part is worth a rewrite, and [fewer blocks would stretch the lives of orders](fill-latency.md#idle-blocks).
