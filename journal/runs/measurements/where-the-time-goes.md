# Where the time goes

**Question.** At full size, which steps take a crossing order's time beyond what distance needs, when calm, with a third of the validators down, and in a crash?
What are the machines doing meanwhile, and why are the last ones last? One machine of 32 cores gives the peak to nine validators at most, and has one disk and one clock for all.
The target names 60 validators with machines of their own, so 60 and the machines for the load are the fewest that answer. The crash needs 8 cores each, since `big-crash.toml` is written for those.

**Answer. The match sets the pace, and it feeds on itself:** a block waits for its match, and the next block holds all that came meanwhile. Before this round's changes, a typical fill at the peak took 2.3 times its limit. With 19 down it took 4.7 times, and in a crash 5.4.
The two rounds of votes are close to their distance when calm, and disks take 3 to 7% of a block. With 19 down, every block waits for the slowest host, which is one that other guests rob.

**These hosts were slow.** The lab's fixed work took a median of 77 to 86 ms, where earlier runs had 54 to 60. A tenth of the hosts lost over a core to other guests, and the tunnels between the machines took most of another.
So compare these figures only with each other. Each is of one run.

## Method

60 validators ran on separate virtual machines in five regions, with the round trips of `peak.toml`, no added jitter, default settings, and disks capped at 3,000 operations and 125 MiB a second.
Every lab run leaves these tables as `time.md`, and `halyard-lab time DIR` makes them again. [How they are traced](../../decisions/testing/tracing-an-order.md) also says what they cannot show.
Above all, **an order that never filled is in no table.** Times are in ms. *Before* is 168d8ec0 with the milestones added.

**The limit** is what the same order would take between the same places if only these cost time: the distances; a proposal and two rounds of votes among those who voted; one write of 0.5 ms before each vote;
a miss of the cache (100 ns) for each message, shared among the cores; and half a block's wait for the cut, since one block is voted on at a time. An account that has moved to a far validator has a higher limit.

## A crossing order, before

Each cell has the typical order (the mean of the middle tenth), its limit in brackets, and the mean of the slowest 1%.

| Leg | The peak | 19 down | 20 lag too | All back | A million accounts, calm | Two falls | The gap, and faults |
|---|---|---|---|---|---|---|---|
| The lab is late | 2 (0) / 2 | 8 (0) / 768 | 10 (0) / 27 | 10 (0) / 4 | 2 (0) / 5 | 58 (0) / 44 | 103 (0) / 838 |
| To the validator | 35 (15) / 219 | 97 (54) / 989 | 104 (56) / 328 | 152 (56) / 435 | 17 (1) / 705 | 102 (47) / 195 | 138 (58) / 407 |
| Waiting for a batch | 26 (0) / 43 | 29 (0) / 146 | 28 (0) / 54 | 34 (0) / 144 | 23 (0) / 235 | 28 (0) / 48 | 29 (0) / 74 |
| Gossip | 83 (55) / 64 | 87 (53) / 113 | 136 (54) / 139 | 111 (55) / 109 | 88 (55) / 117 | 134 (61) / 49 | 95 (57) / 91 |
| Waiting for a cut | 244 (116) / 2,026 | 666 (144) / 1,108 | 846 (144) / 3,614 | 1,457 (134) / 3,367 | 173 (114) / 806 | 818 (117) / 7,183 | 1,116 (148) / 2,929 |
| Match | 152 (1) / 366 | 403 (4) / 837 | 540 (4) / 585 | 643 (4) / 595 | 135 (1) / 546 | 720 (4) / 771 | 854 (5) / 1,012 |
| Waiting for the block before | 43 (0) / 22 | 332 (0) / 183 | 329 (0) / 90 | 110 (0) / 27 | 35 (0) / 21 | 93 (0) / 17 | 79 (0) / 194 |
| Words and proposal | 175 (79) / 778 | 705 (106) / 761 | 878 (104) / 833 | 622 (100) / 433 | 126 (78) / 302 | 459 (79) / 780 | 623 (109) / 763 |
| Prevotes | 104 (82) / 241 | 230 (111) / 221 | 231 (110) / 280 | 195 (97) / 149 | 83 (79) / 107 | 110 (83) / 104 | 120 (111) / 133 |
| Precommits | 89 (69) / 97 | 103 (67) / 111 | 105 (71) / 110 | 118 (67) / 167 | 73 (69) / 151 | 121 (71) / 171 | 113 (68) / 169 |
| Commit | 8 (0) / 24 | 16 (0) / 17 | 19 (0) / 20 | 19 (0) / 30 | 9 (0) / 55 | 29 (0) / 23 | 19 (0) / 29 |
| Delivery and proof | 32 (15) / 304 | 102 (55) / 374 | 101 (55) / 991 | 187 (58) / 2,761 | 16 (1) / 184 | 110 (58) / 253 | 116 (59) / 831 |
| **All** | 993 (432) / 4,185 | 2,779 (596) / 5,628 | 3,326 (597) / 7,070 | 3,659 (570) / 8,222 | 781 (399) / 3,235 | 2,783 (520) / 9,637 | 3,406 (615) / 7,470 |

The peak's slowest 1% were nearly all sent in its last second, and waited for the block that the crash of 19 held up.

## A block, before

Times are from the cut, in the median block: when half of the validators had passed the step, a quorum of 41, 90%, and the last. A step that fewer than 41 took has no quorum: those whose books trail do not match.

| Step | The peak | 19 down | Two falls |
|---|---|---|---|
| (Has verified a batch, from its seal) | 102 / 167 / 261 / 648 | 96 / - / 239 / 1,346 | 121 / 162 / 414 / 2,912 |
| Has the cut | 61 / 84 / 118 / 184 | 59 / 149 / 115 / 149 | 68 / 82 / 116 / 150 |
| Has its book at the block before | 74 / 113 / 127 / 486 | 76 / - / 262 / 1,084 | 82 / 239 / 717 / 2,013 |
| Has the cut's batches | 89 / 137 / 223 / 615 | 109 / - / 396 / 1,537 | 190 / 457 / 1,043 / 2,830 |
| Has matched | 203 / 294 / 430 / 821 | 381 / - / 983 / 1,989 | 735 / 1,318 / 1,819 / 4,220 |
| Has saved the match | 223 / 322 / 486 / 892 | 417 / - / 1,077 / 2,162 | 786 / 1,373 / 1,836 / 3,628 |
| Has the block | 293 / 319 / 420 / 785 | 766 / 1,091 / 936 / 1,091 | 977 / 1,069 / 1,184 / 1,709 |
| Has checked it | 299 / 350 / 446 / 605 | 781 / 1,368 / 1,093 / 1,368 | 1,029 / 1,310 / 1,547 / 2,007 |
| Has prevoted | 301 / 354 / 451 / 617 | 782 / 1,372 / 1,096 / 1,372 | 1,031 / 1,313 / 1,553 / 2,027 |
| Has a quorum's prevotes | 433 / 458 / 518 / 649 | 1,472 / 1,519 / 1,506 / 1,519 | 1,406 / 1,424 / 1,577 / 2,031 |
| Has precommitted | 438 / 462 / 541 / 704 | 1,481 / 1,571 / 1,519 / 1,571 | 1,409 / 1,427 / 1,618 / 2,057 |
| Has a quorum's precommits | 553 / 569 / 595 / 1,068 | 1,690 / 1,750 / 1,725 / 1,750 | 1,515 / 1,547 / 1,655 / 2,440 |
| Has committed | 560 / 580 / 642 / 1,219 | 1,695 / 1,824 / 1,731 / 1,824 | 1,535 / 1,563 / 1,773 / 2,570 |
| A quorum's limit for the commit | 228 | 328 | 253 |
| Between blocks, median / p99 | 399 / 1,469 | 1,164 / 3,360 | 853 / 4,620 |

## What the machines did, before

The shares are of the time from a cut to its commit, at the first 90% of the validators to commit. The last rows are of the whole phase, at the median host.

|  | The peak | 19 down | 20 lag too | All back | A million accounts, calm | Two falls | The gap, and faults |
|---|---|---|---|---|---|---|---|
| From the cut to the commit | 576 | 1,777 | 1,882 | 1,900 | 460 | 1,554 | 2,010 |
| **Computing** | 25% | 20% | 21% | 38% | 27% | 37% | 33% |
| **Sending** | 42% | 16% | 16% | 20% | 44% | 17% | 14% |
| **On disk** | 6% | 4% | 3% | 3% | 7% | 5% | 3% |
| **Waiting** | 27% | 59% | 61% | 40% | 22% | 41% | 51% |
| of which for its book, or the batches | 7% | 7% | 7% | 5% | 7% | 15% | 14% |
| of which for the proposer | 5% | 17% | 16% | 13% | 3% | 9% | 12% |
| of which for others' votes | 13% | 34% | 37% | 18% | 12% | 17% | 23% |
| Cores in use during the match | 2.3 | 2.5 | 2.5 | 2.5 | 4.5 | 5.1 | 5.0 |
| Cores that the validator used | 1.81 | 1.87 | 1.87 | 2.08 | 3.77 | 4.70 | 4.04 |
| Idle cores | 1.02 | 0.89 | 0.94 | 0.56 | 2.80 | 1.95 | 2.64 |
| % of the time that the disk was busy | 5.64 | 4.80 | 4.68 | 3.95 | 6.14 | 6.28 | 4.45 |
| Cores stolen, median / 90% / most | 0.28 / 1.20 / 1.63 | 0.28 / 1.09 / 1.55 | 0.33 / 1.40 / 1.67 | 0.28 / 1.37 / 1.82 | 0.15 / 1.21 / 2.16 | 0.17 / 1.17 / 2.92 | 0.23 / 0.86 / 2.01 |

## Why the last were last

- **At the peak, robbed hosts:** 99% of the times that a validator was in the last tenth to commit, its host was losing over a tenth of its cores. The six that were last most often lost 0.9 to 1.6 of their 4. A quorum does not wait for them.
- **With 19 down, a quorum is everyone.** Half had prevoted 782 ms after the cut, and the 41st at 1,372. Five robbed hosts were that one in 72% of the blocks. Such a host's book trails, so it cannot witness.
  Only after the proposal did it get the block (239 ms, where others took 76), hold it (76) and check it (256, where a witness takes 25). Yet the proposer's block had been ready for 330 ms, waiting for its parent.
- **In the falls, robbed hosts again** (76%), but the quorum itself is slow. Its last prevoter waited 362 ms for its book to finish the block before, matched for 427 and checked for 217. A match used 5 of the 8 cores.
- **Distance** explains the last only when the hosts have cores to spare: 38% in the calm before the crash.

## After this round's changes

Run 3 had the first flat book and ledger. Only its typical orders mean anything.

| Leg | The peak, run 3 | 19 down, run 3 |
|---|---|---|
| The lab is late | 2 (0) | 10 (0) |
| To the validator | 23 (8) | 83 (46) |
| Waiting for a batch | 22 (0) | 26 (0) |
| Gossip | 78 (57) | 98 (56) |
| Waiting for a cut | 221 (116) | 629 (145) |
| Match | 95 (1) | 391 (4) |
| Waiting for the block before | 31 (0) | 309 (0) |
| Words and proposal | 167 (79) | 731 (105) |
| Prevotes | 101 (81) | 271 (110) |
| Precommits | 88 (72) | 98 (69) |
| Commit | 7 (0) | 11 (0) |
| Delivery and proof | 20 (8) | 80 (47) |
| **All** | 856 (422) | 2,738 (583) |

Run 5 had the flat book and ledger, the backstop, early words for trailing validators, and admission that lets orders wait. It ran on the hosts of run 4.
**It is quicker when calm and in the rebound, and accepts more in the falls. But its longest block and its stale fills are worse, and it is far from carrying the crash.**

| Phase | Accepted, before and after | Fill p50 / p99, before | After | Longest block | Stale fills | Largest validator, MiB |
|---|---|---|---|---|---|---|
| Calm | 99.8%, all | 781 / 1,357 | 701 / 1,112 | 798, 420 | none, none | 10,493, 5,552 |
| Two falls | 54%, 70% | never / never | 8,684 / never | 4,654, **7,411** | none, 0.002% | 10,912, 11,058 |
| The gap, and faults | 51%, 54% | never / never | never / never | 3,036, **7,411** | 0.04%, **2.27%** | 11,910, 12,130 |
| The rebound | 92%, 99% | 2,364 / never | 1,305 / 4,392 | 2,502, 1,257 | 0.12%, 0.04% | 12,583, 12,940 |

| Leg | Calm | Two falls | The gap, and faults | The rebound |
|---|---|---|---|---|
| The lab is late | 2 (0) / 4 | 108 (0) / 349 | 67 (0) / 3,580 | 38 (0) / 67 |
| To the validator | 13 (1) / 189 | 119 (46) / 282 | 103 (54) / 511 | 75 (53) / 620 |
| Waiting for a batch | 20 (0) / 69 | 27 (0) / 253 | 23 (0) / 33 | 21 (0) / 115 |
| Gossip | 85 (53) / 119 | 68 (55) / 56 | 128 (55) / 109 | 106 (55) / 152 |
| Waiting for a cut | 162 (114) / 324 | 2,073 (118) / 11,450 | 735 (140) / 934 | 288 (141) / 540 |
| Match | 103 (1) / 164 | 1,224 (6) / 1,204 | 542 (4) / 652 | 271 (2) / 518 |
| Waiting for the block before | 20 (0) / 11 | 24 (0) / 10 | 79 (0) / 222 | 46 (0) / 81 |
| Words and proposal | 119 (77) / 128 | 722 (79) / 372 | 392 (97) / 735 | 189 (98) / 162 |
| Prevotes | 81 (79) / 86 | 137 (81) / 341 | 100 (109) / 126 | 107 (111) / 107 |
| Precommits | 73 (69) / 173 | 146 (70) / 119 | 100 (70) / 112 | 79 (70) / 80 |
| Commit | 6 (0) / 50 | 38 (0) / 22 | 16 (0) / 18 | 6 (0) / 6 |
| Delivery and proof | 16 (2) / 112 | 118 (55) / 354 | 111 (58) / 887 | 74 (52) / 1,723 |
| **All** | 701 (395) / 1,430 | 4,804 (511) / 14,811 | 2,397 (587) / 7,917 | 1,300 (581) / 4,170 |

| Step | Calm | Two falls | The gap, and faults |
|---|---|---|---|
| (Has verified a batch, from its seal) | 105 / 135 / 190 / 387 | 158 / 282 / 809 / 4,620 | 122 / 259 / 371 / 2,457 |
| Has the cut | 51 / 76 / 109 / 125 | 57 / 79 / 115 / 180 | 72 / 115 / 117 / 1,423 |
| Has its book at the block before | 52 / 77 / 113 / 347 | 108 / 346 / 1,003 / 2,465 | 78 / 422 / 387 / 1,220 |
| Has the cut's batches | 82 / 110 / 152 / 410 | 238 / 653 / 1,183 / 2,776 | 150 / 517 / 653 / 1,440 |
| Has matched | 164 / 197 / 280 / 605 | 946 / 1,520 / 1,873 / 3,285 | 540 / 1,284 / 1,268 / 2,134 |
| Has saved the match | 178 / 213 / 299 / 657 | 1,039 / 1,611 / 2,070 / 3,457 | 582 / 1,353 / 1,134 / 2,234 |
| Has the block | 197 / 222 / 270 / 369 | 1,044 / 1,147 / 1,398 / 2,936 | 692 / 818 / 884 / 3,545 |
| Has checked it | 203 / 233 / 274 / 414 | 1,179 / 1,459 / 1,810 / 2,073 | 719 / 1,057 / 1,094 / 1,515 |
| Has prevoted | 206 / 236 / 276 / 420 | 1,166 / 1,464 / 1,815 / 2,074 | 721 / 1,063 / 1,097 / 1,516 |
| Has a quorum's prevotes | 306 / 314 / 328 / 447 | 1,535 / 1,564 / 1,817 / 2,076 | 1,119 / 1,161 / 1,162 / 1,520 |
| Has precommitted | 310 / 320 / 337 / 466 | 1,542 / 1,594 / 1,843 / 2,113 | 1,125 / 1,164 / 1,164 / 1,530 |
| Has a quorum's precommits | 390 / 400 / 415 / 513 | 1,674 / 1,686 / 1,923 / 4,022 | 1,255 / 1,275 / 1,314 / 4,799 |
| Has committed | 394 / 405 / 423 / 557 | 1,695 / 1,719 / 1,938 / 4,242 | 1,264 / 1,289 / 1,333 / 5,488 |
| A quorum's limit for the commit | 227 | 231 | 348 |
| Between blocks, median / p99 | 296 / 434 | 1,029 / 3,547 | 888 / 7,401 |

|  | Calm | Two falls | The gap, and faults | The rebound |
|---|---|---|---|---|
| From the cut to the commit | 404 | 1,711 | 1,328 | 696 |
| **Computing** | 22% | 36% | 34% | 26% |
| **Sending** | 49% | 17% | 20% | 36% |
| **On disk** | 6% | 6% | 4% | 5% |
| **Waiting** | 23% | 42% | 43% | 32% |
| of which for its book, or the batches | 6% | 18% | 12% | 9% |
| of which for the proposer | 2% | 8% | 9% | 10% |
| of which for others' votes | 13% | 14% | 21% | 12% |
| Cores in use during the match | 4.6 | 5.6 | 4.9 | 4.7 |
| Cores that the validator used | 3.25 | 5.14 | 4.22 | 3.91 |
| Idle cores | 3.52 | 1.47 | 2.53 | 2.83 |
| % of the time that the disk was busy | 6.10 | 5.76 | 6.15 | 5.08 |
| Cores stolen, median / 90% / most | 0.22 / 1.95 / 2.83 | 0.17 / 0.84 / 2.52 | 0.24 / 0.88 / 2.56 | 0.15 / 1.06 / 3.33 |

## What stands in the way

1. **The wall time of one match.** In the falls it takes a witness 490 ms a block, while 1.5 of 8 cores are idle, and it is only 1.0 of the 4.2 cores in a typical profile. Verifying and decoding take 1.3.
2. **Cuts that are too large.** A typical order's block took its proposer 1,224 ms to match. One height then lost four rounds and took 7.4 s, and that phase has the stale fills. The link between those two was not traced.
3. **The slowest host, when a third are down.** The early words were made for this, and no run here has them with 19 down.
4. **Distance.** A typical calm order has about 400 ms of it in this design, counting the wait for a cut.

## Every run

| Run | Build | Hosts | Workload | Result |
|---|---|---|---|---|
| 1 | Before | 4 cores | The peak for 45 s, 19 down for 40, 20 lagging too for 30, and all back for 30. That is `down-and-lagging.toml` with a calm phase first, shorter phases and seed 6401 | **No tables:** the traces were cut short by a fault in the admin port. Fills took 1,058 / 3,044, and then 3,012 / never. **The checker found `trading` broken:** no fill came for 19 s after the 19 returned, since witnesses abstained while too many books had blocks to fetch. 9776d792 has since changed that rule |
| [2](../results/time-peak-before.md) | Before | The same | The same | 993 / 3,874 with 99.8% accepted; then 92%, 82% and 80% accepted. It was stopped before its audit, so **it was not checked** |
| [3](../results/time-peak-after.md) | a833eb4f | The same | The same | No violation in 301,498 fills. **One machine of the load stalled,** and sent up to 61 s late. So its p99s and shares accepted are void, and the validators had about a tenth less load at the peak |
| [4](../results/time-crash-before.md) | Before | 8 cores, without AVX-512 | The first 120 s of `big-crash.toml` | 781 / 1,357 when calm; then 54%, 51% and 92% accepted. **Not checked** |
| [5](../results/time-crash-after.md) | 7b7b7a04 | The same | The same | See above. **Not checked,** since the allowance of machines ran out |
| 6 | 7b7b7a04 | 13 of 4 cores in one place, with no delays | `comebacks-at-peak.toml`, to time restarts on disks and cores of their own | No violation in 459,039 fills. **After the kill of all, no fill came for 18.9 s:** one validator read its book in 6.8 s, and replayed 74 blocks in 8.8 s. **None of the four that were away for 80 s had a current book 40 s later.** The one whose log was read lacked the blocks after its saved book, and fetched a peer's. The lab was up to 4 s late, on a machine that also collected and lost 16% to other guests, so the p99s are void |

The three clusters cost 250 core-hours. About 25 of those were idle, after an interruption on our side.
Before each cluster's first run, every core hashed for 4 s. Of 65 hosts of 4 cores, the one in each region that lost most was left out (9, 7, 2, 12 and 11%), and a machine of the load that lost 21% was replaced.
Of those with 8 cores, one host that lost 18% was replaced, and one machine of the load that lost 18% was left out. **That probe was a poor guide.** Hosts that had lost under 5% then lost up to 45% under the real load.

## Wrong guesses

- **That capped disks would be the main cost.** They were busy for 6% of the time. The stall that the earlier runs met every 70 s did not show in these 160 s.
- **That the first run was slow because its machines touched their memory for the first time.** The second, on the same machines, was as slow.

## The lab's own load

Nine machines of 8 cores sent `big-crash.toml`. Where a region had two, they used 2.1 to 2.4 cores, and a crossing order was at most 0.7 s late, and in most spans of 5 s under 0.1 s.
**The region with one fell up to 3.8 s behind** in run 4, on 3.6 cores, while accounts moved 500,000 times. In run 5 the lab was up to 4.9 s late. A machine's accounts share one lock, which is the likely limit, but no profile was taken.
`half-a-million.toml` was not run. Against validators that only refuse, 8 busy cores sent 196,000 messages a second on 3.7 cores and ended 154 ms late (`BenchmarkOverload`), which is a third of 600,000.

## Again, with early words and cuts by match time

**Question.** Do early words shorten the wait for the 41st prevoter with 19 down? Do cuts that follow the match's time remove the long block and the stale fills of run 5, and does the checker pass a big crash with a backstop?
Both turn on hosts of uneven speed and on 60 lanes at full rate, which one machine cannot give.
