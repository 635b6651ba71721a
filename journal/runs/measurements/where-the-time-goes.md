# Where the time goes

[Later runs](a-third-missing-on-uneven-hosts.md) have the newest figures.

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

**Answer. At the peak a typical fill is 23% quicker, and now takes 1.6 times its limit. With 19 down it is only 15% quicker, and with 20 lagging too it is slower. The crash passes the checker, and is still far from carried.**

Runs 7 and 8 were on one new set of hosts of 4 cores, with the workload of run 1. Run 7 is *before*, and run 8 is 2d23eb7e. Each used its own lab, and the later lab's clients [move less](../../decisions/clients/slow-network-or-bad-validator.md).
The fixed work took a median of 78 and 80 ms. In each region the host that hashed slowest was left out, and none lost over 3% in the probe.

| Phase | Accepted, before and after | Fill p50 / p99, before | After | Longest block | Stale fills | Cancels first in doubt | Largest validator, MiB |
|---|---|---|---|---|---|---|---|
| The peak | 99.95%, all | 848 / 1,511 | **655 / 1,156** | 808, 651 | none, none | 13,414, 1,092 | 6,811, 3,953 |
| 19 down | 94.8%, 99.1% | 2,065 / 4,432 | 1,750 / void | 1,694, 1,700 | none, **1.06%** | 1,917,624, 508,520 | 7,581, 5,102 |
| 20 lag too | 89.4%, 95.9% | 2,250 / never | **2,471** / 4,298 | 3,082, 1,968 | 0.07%, none | 1,318,056, 1,485,693 | 7,642, 4,338 |
| All back | 93.7%, 97.7% | 1,932 / never | 1,240 / 3,378 | 3,452, 1,350 | 0.02%, 0.006% | 1,285,042, 715,905 | 7,646, 6,399 |

Run 8 had no violation in 386,639 fills. Run 7 was stopped before its check.

**In run 8 the lab sent up to 21 s late, from the crash of 19 until 85 s.** So that phase's p99 is void, and its stale fills are probably of cancels that the lab held up, though that was not traced.
One machine of the load lost 36% of its time over the two runs, and three lost a fifth. But run 3 stalled too, and neither run of the old lab stalled for over 3.5 s. **So the new lab may be at fault: look there before the next run.**

| Leg | The peak, before | After | 19 down, before | After | 20 lag too, before | After |
|---|---|---|---|---|---|---|
| The lab is late | 2 (0) | 2 (0) | 3 (0) | 2 (0) | 6 (0) | 2 (0) |
| To the validator | 18 (3) | 12 (2) | 79 (49) | 51 (36) | 88 (58) | 55 (39) |
| Waiting for a batch | 25 (0) | 21 (0) | 26 (0) | 22 (0) | 26 (0) | 21 (0) |
| Gossip | 79 (55) | 72 (55) | 79 (55) | 87 (54) | 81 (53) | 77 (52) |
| Waiting for a cut | 201 (115) | 150 (114) | 510 (146) | 412 (145) | 634 (145) | 535 (145) |
| Match | 135 (1) | 80 (1) | 310 (3) | 246 (3) | 290 (3) | 307 (4) |
| Waiting for the block before | 31 (0) | 25 (0) | 144 (0) | 166 (0) | 114 (0) | 329 (0) |
| Words and proposal | 152 (79) | 119 (79) | 540 (109) | 416 (107) | 544 (105) | 778 (107) |
| Prevotes | 98 (80) | 84 (79) | 179 (112) | 192 (111) | 194 (111) | 202 (112) |
| Precommits | 81 (68) | 74 (69) | 95 (65) | 96 (67) | 90 (69) | 88 (65) |
| Commit | 10 (0) | 5 (0) | 9 (0) | 8 (0) | 10 (0) | 8 (0) |
| Delivery and proof | 16 (3) | 12 (2) | 86 (47) | 54 (35) | 109 (53) | 69 (41) |
| **All** | 848 (405) | 655 (401) | 2,060 (585) | 1,750 (558) | 2,184 (596) | 2,471 (566) |

| Step | The peak, before | After | 19 down, before | After |
|---|---|---|---|---|
| (Has verified a batch, from its seal) | 103 / 151 / 232 / 450 | 91 / 114 / 166 / 372 | 94 / 3,382 / 186 / 1,086 | 90 / 1,177 / 147 / 386 |
| Has the cut | 62 / 82 / 112 / 144 | 53 / 78 / 110 / 131 | 53 / 128 / 113 / 128 | 53 / 131 / 110 / 131 |
| Has its book at the block before | 73 / 95 / 118 / 409 | 54 / 79 / 112 / 262 | 57 / - / 120 / 626 | 56 / 1,080 / 114 / 294 |
| Has the cut's batches | 89 / 124 / 182 / 486 | 76 / 99 / 136 / 376 | 93 / - / 170 / 679 | 84 / 1,810 / 141 / 478 |
| Has matched | 199 / 249 / 352 / 709 | 145 / 173 / 242 / 507 | 283 / - / 419 / 796 | 214 / - / 360 / 866 |
| Has saved the match | 220 / 276 / 385 / 762 | 158 / 187 / 269 / 557 | 308 / - / 470 / 852 | 241 / - / 410 / 949 |
| Has the block | 259 / 288 / 340 / 481 | 180 / 202 / 246 / 388 | 480 / 998 / 544 / 883 | 453 / 881 / 520 / 707 |
| Has checked it | 270 / 307 / 373 / 508 | 188 / 211 / 244 / 378 | 485 / 876 / 641 / 876 | 461 / 751 / 529 / 751 |
| Has prevoted | 273 / 311 / 381 / 519 | 190 / 215 / 249 / 386 | 487 / 891 / 643 / 891 | 466 / 761 / 531 / 761 |
| Has a quorum's prevotes | 387 / 406 / 436 / 546 | 282 / 292 / 312 / 408 | 967 / 1,027 / 1,008 / 1,027 | 846 / 914 / 885 / 914 |
| Has precommitted | 393 / 411 / 454 / 589 | 285 / 298 / 318 / 431 | 973 / 1,056 / 1,012 / 1,056 | 852 / 951 / 894 / 951 |
| Has a quorum's precommits | 492 / 503 / 517 / 704 | 368 / 380 / 398 / 555 | 1,167 / 1,239 / 55,133 / 57,600 | 1,034 / 1,108 / 1,083 / 1,108 |
| Has committed | 500 / 512 / 537 / 802 | 375 / 384 / 404 / 603 | 1,173 / 1,299 / 55,253 / 57,668 | 1,041 / 1,144 / 1,089 / 1,144 |
| A quorum's limit for the commit | 228 | 227 | 328 | 326 |
| Between blocks, median / p99 | 368 / 826 | 297 / 451 | 881 / 1,691 | 729 / 1,719 |

|  | The peak, before | After | 19 down, before | After | 20 lag too, before | After |
|---|---|---|---|---|---|---|
| From the cut to the commit | 510 | 387 | 1,337 | 1,104 | 2,833 | 1,661 |
| **Computing** | 25% | 20% | 19% | 19% | 60% | 11% |
| **Sending** | 43% | 53% | 21% | 24% | 9% | 18% |
| **On disk** | 7% | 6% | 3% | 4% | 2% | 2% |
| **Waiting** | 25% | 21% | 57% | 53% | 28% | 69% |
| of which for its book, or the batches | 6% | 5% | 4% | 3% | 4% | 4% |
| of which for the proposer | 3% | 2% | 16% | 15% | 6% | 24% |
| of which for others' votes | 13% | 13% | 37% | 35% | 16% | 29% |
| Cores in use during the match | 2.3 | 2.4 | 2.4 | 2.5 | 2.5 | 2.6 |
| Cores that the validator used | 1.90 | 1.64 | 1.70 | 1.55 | 1.71 | 1.51 |
| Idle cores | 0.86 | 1.35 | 1.22 | 1.42 | 1.07 | 1.39 |
| % of the time that the disk was busy | 5.68 | 5.78 | 2.68 | 3.75 | 3.28 | 1.99 |
| Cores stolen, median / 90% / most | 0.25 / 0.76 / 1.66 | 0.18 / 1.00 / 1.84 | 0.21 / 0.81 / 1.75 | 0.27 / 1.04 / 2.13 | 0.29 / 0.68 / 1.42 | 0.33 / 0.92 / 1.65 |

Run 9 was 4281e9d3 on 60 other hosts of 8 cores, with the first 120 s of `big-crash.toml` and a backstop of 2%. The fixed work took 79 ms. Twelve hosts lost 6 to 15% in the probe, and none was replaced.
**It had no violation in 1,697,231 fills,** `all_due` included. 110,511 pools were closed by force, and the longest was due for 10.7 s, against a target of 10.

| Phase | Accepted | Fills, of ideal | Fill p50 / p99 | Longest block | Stale fills | Useful cancels never received | Largest validator, MiB |
|---|---|---|---|---|---|---|---|
| Calm | 99.99% | all | 748 / 1,309 | 532 | none | none | 6,173 |
| Two falls | 69% | 59% | 5,091 / never | 4,487 | 0.004% | 7,520 | 11,654 |
| The gap, and faults | 76% | 66% | 3,392 / never | 2,242 | 0.14% | 7,177 | 12,649 |
| The rebound | 95% | 88% | 1,582 / never | 2,185 | 0.09% | 723 | 13,553 |

Run 5 was on other hosts, so the comparison is loose: its longest block of 7.4 s and its 2.27% of stale fills did not come again.

| Leg | Calm | Two falls | The gap, and faults | The rebound |
|---|---|---|---|---|
| The lab is late | 4 (0) / 6 | 11 (0) / 30 | 38 (0) / 261 | 2 (0) / 3 |
| To the validator | 18 (6) / 161 | 98 (48) / 489 | 107 (54) / 864 | 77 (55) / 382 |
| Waiting for a batch | 21 (0) / 79 | 23 (0) / 37 | 23 (0) / 105 | 22 (0) / 80 |
| Gossip | 74 (55) / 115 | 121 (58) / 83 | 90 (54) / 72 | 80 (56) / 89 |
| Waiting for a cut | 175 (114) / 238 | 762 (120) / 3,041 | 749 (145) / 2,060 | 344 (143) / 1,243 |
| Match | 99 (1) / 150 | 888 (4) / 1,225 | 501 (4) / 550 | 381 (2) / 548 |
| Waiting for the block before | 21 (0) / 14 | 61 (0) / 6 | 136 (0) / 380 | 74 (0) / 45 |
| Words and proposal | 135 (78) / 173 | 333 (81) / 474 | 685 (105) / 932 | 259 (101) / 281 |
| Prevotes | 91 (79) / 92 | 107 (87) / 119 | 171 (110) / 200 | 109 (111) / 105 |
| Precommits | 79 (69) / 274 | 108 (69) / 246 | 112 (68) / 177 | 94 (71) / 147 |
| Commit | 8 (0) / 65 | 40 (0) / 126 | 27 (0) / 45 | 13 (0) / 21 |
| Delivery and proof | 24 (6) / 217 | 131 (51) / 617 | 110 (52) / 2,697 | 76 (53) / 1,461 |
| **All** | 748 (407) / 1,584 | 2,685 (520) / 6,494 | 2,749 (594) / 8,341 | 1,531 (591) / 4,406 |

| Step | Calm | Two falls | The gap, and faults |
|---|---|---|---|
| (Has verified a batch, from its seal) | 93 / 128 / 199 / 403 | 102 / 141 / 280 / 79,372 | 102 / 2,106 / 2,022 / 2,158 |
| Has the cut | 52 / 78 / 111 / 182 | 76 / 85 / 118 / 209 | 60 / 109 / 114 / 263 |
| Has its book at the block before | 54 / 87 / 115 / 391 | 82 / 121 / 524 / 1,574 | 75 / 295 / 707 / 1,340 |
| Has the cut's batches | 84 / 119 / 160 / 459 | 141 / 211 / 613 / 1,804 | 127 / 856 / 1,392 / 2,076 |
| Has matched | 168 / 214 / 304 / 673 | 646 / 956 / 1,247 / 2,459 | 514 / 1,030 / 1,132 / 1,924 |
| Has saved the match | 185 / 236 / 342 / 690 | 715 / 1,063 / 1,407 / 2,786 | 574 / 1,139 / 1,241 / 2,126 |
| Has the block | 203 / 233 / 311 / 4,408 | 1,032 / 1,077 / 1,349 / 2,098 | 784 / 990 / 1,191 / 2,553 |
| Has checked it | 214 / 244 / 309 / 483 | 1,099 / 1,176 / 1,391 / 1,823 | 841 / 1,210 / 1,369 / 1,955 |
| Has prevoted | 216 / 246 / 316 / 503 | 1,102 / 1,177 / 1,396 / 1,832 | 842 / 1,233 / 1,370 / 1,958 |
| Has a quorum's prevotes | 322 / 336 / 357 / 503 | 1,276 / 1,292 / 1,424 / 1,842 | 1,315 / 1,389 / 1,413 / 1,959 |
| Has precommitted | 325 / 341 / 376 / 528 | 1,278 / 1,310 / 1,447 / 1,897 | 1,321 / 1,394 / 1,463 / 2,025 |
| Has a quorum's precommits | 417 / 429 / 449 / 4,694 | 1,402 / 1,426 / 1,737 / 3,029 | 1,514 / 1,529 / 1,722 / 4,482 |
| Has committed | 425 / 438 / 466 / 4,798 | 1,438 / 1,463 / 2,050 / 3,956 | 1,543 / 1,596 / 1,841 / 4,682 |
| A quorum's limit for the commit | 227 | 255 | 327 |
| Between blocks, median / p99 | 324 / 421 | 916 / 4,473 | 1,120 / 2,255 |

|  | Calm | Two falls | The gap, and faults | The rebound |
|---|---|---|---|---|
| From the cut to the commit | 430 | 1,489 | 1,746 | 1,047 |
| **Computing** | 23% | 37% | 27% | 35% |
| **Sending** | 47% | 21% | 19% | 27% |
| **On disk** | 7% | 7% | 4% | 5% |
| **Waiting** | 23% | 35% | 50% | 33% |
| of which for its book, or the batches | 6% | 10% | 9% | 6% |
| of which for the proposer | 2% | 14% | 13% | 14% |
| of which for others' votes | 14% | 9% | 26% | 11% |
| Cores in use during the match | 4.1 | 4.9 | 4.8 | 4.6 |
| Cores that the validator used | 2.57 | 4.09 | 3.55 | 3.54 |
| Idle cores | 3.40 | 2.07 | 2.59 | 2.75 |
| % of the time that the disk was busy | 7.94 | 9.20 | 6.57 | 8.99 |
| Cores stolen, median / 90% / most | 1.16 / 3.49 / 5.47 | 0.74 / 2.34 / 4.31 | 0.78 / 2.50 / 4.01 | 0.57 / 2.76 / 4.11 |

The full tables are those of runs [7](../results/time-peak-before-again.md), [8](../results/time-peak-later.md) and [9](../results/time-crash-later.md). The two clusters cost about 135 core-hours.
A few steps show tens of seconds. Those are probably of validators that were away or trailing, and passed them on catching up.

**Why the last were last, in run 8.** At the peak, a robbed host (51%) or distance (34%). With 19 down, a robbed host (48%): validator 24 lost 2.1 of its 4 cores, and was in the last tenth for 60% of the blocks.

**What stands in the way now.**

1. **With a third down, one robbed host.** Half have prevoted 466 ms after the cut, and the 41st at 761. Early words cut that gap from 404 ms to 295. With 20 lagging too, the words and the proposal take 778 ms, where they took 544, and the cause is not known.
2. **In the falls, the wall time of one match.** The median witness takes about 500 ms while two of its eight cores are idle and another 0.7 is stolen. A block there holds about 190,000 messages.
3. **Memory.** A validator takes 13 GiB in the crash, against a target of 5, when nothing limits it.
