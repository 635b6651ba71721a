# Claims in brief, on the ticks of batches

Status: current.

This changes how [claims](claims-and-floors.md) are sent, and not what they mean.

## The problem

[Among 60 validators](../../runs/measurements/cost-of-protocol-4.md) floors made traffic two to four times larger, and fills slower. There were three causes.

| Cause | How we knew |
|---|---|
| A claim had a whole tip of 45 bytes, and went out twice: once for the batch, and once for its floor | By arithmetic, and 2.46 MB/s received with no faults against 0.71 |
| Frames were packets of their own, 25 a second to each peer | The lab's relays made 20 million writes against 11 |
| A validator that came back pulled every claimed lane from its old cut on, from three to six peers, again and again | In a run on 13, the worst validator got each batch 10.5 times in that phase. We had guessed at the restart's 1.1 s |

**The roofline.** A validator must tell each peer of each batch once: a number, and enough to tell branches apart. That is about 10 bytes, or 0.9 MB/s at the peak, and it needs no packet of its own while the lane seals anyway.

## The options

| Question | Built | What lost, and why |
|---|---|---|
| What names a batch | Its number, and 6 bytes of its hash under a salt that is new for each round: 11 or 12 bytes in all | The number alone, with one digest for a frame. That is 110 bytes a frame and not 670, but each frame would wait for its slowest lane, and one forked lane would spoil all |
| Pulling what a tag names | By number at once. The same peers are asked for whole hashes for 30 s, in time for the next try | Asking first, which adds a round trip to every withheld batch. Whole frames four times a second, which were a quarter of the bytes |
| Who hears of a floor | Its origin at once, and the rest with the next claim or within a second | |
| When frames go | On the tick that seals, right behind the batch. A tick is on a grid, so a quiet lane's order waits half an interval and not a whole one | A kind of message that the mesh holds back, which needs a timer for each connection |
| With no batch to go with | Every 80 ms among 60 | Every 40 ms made 18.2 million writes. Every 120 ms gave receipts of 424/502 ms at 10 cancels a second in a lane, against 319/368 |
| Within one region | A second round between two seals, where that is 20 ms or more | Ticks that all validators align by their clocks. By arithmetic that gives 60/85 too, and it needs the clocks |
| A ledger that trails | It pulls no claim of a peer whose book is over two blocks ahead | |

## What each gained

| | Before | After |
|---|---|---|
| A frame of 60 claims (`BenchmarkInterval`) | 2,283 bytes | 673 |
| The Tally's work between two frames | 1.1 ms | 0.6 to 0.8 ms, with 59 frames encoded and not one |
| Adverts that carry tips | All | Those to and from the next proposers, and all while a careful cut is due |
| A cancel's receipt among 60, p50/p99: one city | 102/136 | 60/83, for a target of 65/120 |
| Five regions | 298/349 | 304/348, for 330/450 |
| Five regions, 19 down | 350/370 | 392/445 |

The receipts are of `TestReceiptTimes`, in simulated time, with 40 cancels a second in each lane. The lone frames cost the last row 50 ms: it was 342/368 without that limit.

## On 60 real validators

`workloads/faults-in-brief.toml` on a fresh machine of 32 cores, three runs of each in turn. Each cell has the median, and the worst run in brackets.
**These runs are of 1e413fa4, which had [early words](../consensus/early-words.md), but neither the limit on lone frames nor the mended pulls.** They led to both. No run had a violation.

| Phase | Fill p50, a55afadd | Now | Fill p99, a55afadd | Now | MB/s received, a55afadd | Now |
|---|---|---|---|---|---|---|
| 20 lag | 577 (688) | 625 (642) | 1,142 (1,432) | 936 (1,136) | 0.62 | 0.65 |
| 19 down, then 20 lag | 913 (951) | 810 (828) | 1,808 (2,015) | 1,582 (1,789) | 0.49 | 0.53 |
| The 19 restart | 709 (866) | 818 (850) | 2,680 (3,995) | 3,799 (4,502) | 1.05 | 4.88 |
| The 19 lie | 779 (887) | 927 (966) | 2,362 (3,074) | 2,335 (2,352) | 0.98 | 1.43 |
| Calm | 670 (693) | 735 (754) | 1,039 (1,075) | 1,088 (1,122) | 0.64 | 0.82 |

Two of those three runs did not sustain the restarts, where all of a55afadd's did. The machine used 6% more CPU. It is nearly full, and over half of the difference was the lab's own relays.

**The final code has not been run on 60.** On 13 validators, as four came back from 25 s away, the worst got each batch 2.1 times where it was 10.5, and 0.63 MB/s where it was 2.78. That is one run of each.

## What stands in the way

- **An order's receipt of over 100 ms after the restarts is the clients' distance.** Those who left a crashed validator went to one of any region.
- **With 19 down and 20 lagging, no cancel can have 40 floors.** Its receipt waits for its block, 730 ms at the median, and the slowest 1% pass the wait of 1.25 s. No design avoids that: 19 of the 21 holders may be liars.
- **A quota is a share of one block, so it lasts less as hosts get faster.** With a capacity of 2 million, a lane with most of the traffic had five cancels of eight wait for their slow blocks. The adversary's `busy` found that as it was written.
