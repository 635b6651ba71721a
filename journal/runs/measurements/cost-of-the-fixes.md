# What the fixes since 4c3007b0 cost

Each bug's file gives its own cost. Together, **the fixes make a cancel's receipt take 0.4 to 0.6 s, where it took 5 to 12 ms.** A message at the peak takes 9 to 11% more CPU, by the medians of two series.
Fills are about as fast as they were on a quiet host. On [a busy one](#on-b48ada86), among 60 validators, they were much slower in two runs of three, and the cause is not known.

Each cell has the three runs in their order, with the median in bold. Times are in ms.

| | 4c3007b0 | c7c14bc3 |
|---|---|---|
| **The peak, on 4 validators** | | |
| Fill p50 | 483, **442**, 438 | **441**, 439, 441 |
| Fill p99 | 1,857, **630**, 624 | **633**, 633, 633 |
| A cancel's outcome, p50 | 501, **457**, 453 | 457, 455, **456** |
| A cancel's outcome, p99 | 1,941, **660**, 646 | 659, **659**, 658 |
| A cancel's receipt, p50 | 11.6, **10.4**, 10.2 | 373, **379**, 383 |
| A cancel's receipt, p99 | 198.4, **20.3**, 19.6 | 698, **841**, 880 |
| A cancel's receipt, the slowest | 536, **61**, 45 | 803, **912**, 989 |
| Any other receipt, p50 | 11.6, **10.4**, 10.2 | 373, **379**, 383 |
| Any other receipt, p99 | 201.8, **20.3**, 19.6 | 698, **841**, 881 |
| `unknown_outcome`, of 2,844,902 requests | 0, **0**, 0 | 0, **0**, 0 |
| A validator's cores | 2.15, **1.88**, 1.79 | 2.07, 2.01, **2.05** |
| Its CPU for a message, µs | 17.9, **15.7**, 15.0 | 17.2, 16.8, **17.1** |
| Its memory, MiB | **6,488**, 6,658, 6,265 | 6,266, **6,394**, 6,482 |
| **A hundredth of the peak, on 60 validators** | | |
| Fill p50 | 541, **547**, 577 | **560**, 556, 563 |
| Fill p99 | 739, **821**, 939 | **812**, 772, 910 |
| A cancel's outcome, p50 | 547, **563**, 587 | 571, 563, **566** |
| A cancel's outcome, p99 | 768, **799**, 882 | **806**, 780, 890 |
| A cancel's receipt, p50 | 5.3, **5.7**, 6.4 | 551, **548**, 545 |
| A cancel's receipt, p99 | 32.8, **38.6**, 51.3 | 665, 667, **667** |
| A cancel's receipt, the slowest | 361, 213, **245** | 818, 732, **750** |
| Any other receipt, p50 | 5.4, **5.9**, 6.5 | **494**, 496, 490 |
| Any other receipt, p99 | 29.1, **31.3**, 41.9 | **648**, 641, 649 |
| `unknown_outcome`, of 9,358 requests | 0, **0**, 0 | 0, **0**, 0 |
| Clients' failovers | 0, **0**, 0 | 0, **0**, 0 |
| A validator's cores | **0.348**, 0.355, 0.341 | **0.378**, 0.379, 0.372 |
| **Both loads, with the lab and its checks** | | |
| The machine's CPU, s | 2,632, **2,497**, 2,413 | **2,549**, 2,528, 2,583 |
| Its cores' wait for the host, s | 534, 35, **103** | 12, 34, **15** |

**The host was busier for 4c3007b0 here, and for the fixes in [the series before](#on-b48ada86):** see each table's last row. So this series flatters the fixes, and that one the old release.
The fairest pairs, with about the same wait, are the second here and the third there. From both series:

- **The CPU for a message** rose by 9% here and by 11% there, by the medians. In the fairest pairs it rose by 7% and 5%. A validator's cores on 60 rose by 9% and 6%.
- **The peak's fills** are no slower here. There their median p50 rose by 2% and their p99 by 5%. The two worst p99s, of 1.9 and 2.4 s, are of 4c3007b0 on a busy host.
- **A receipt at the peak** has become slower since [944255f9](#on-944255f9), and a busy host does not explain it. Its median p99 was 601 ms then, and is 841 ms here, with as quiet a host, and 886 ms there. Its p50 went from 354 ms to 379 and 399.
- **On 60 validators** the fill's median p50 rose by 2% here and its p99 not at all, both inside the old range. There the p50 rose by 23% and the p99 more than doubled. In the fairest pairs the p50 rose by 8 and 2 ms, and the p99 fell.
  Since 944255f9 a validator syncs other lanes' cancels every 50 ms ([bug 1470](../../bugs/fixed/ordering/bug-1470-cancel-only-on-its-origins-disk.md)) and its last commit at each block ([bug 1602](../../bugs/fixed/consensus/bug-1602-last-commit-not-kept.md)), and all 60 share one disk.
  **On a quiet host those syncs slow fills by less than these runs can show. They may still make a busy host hurt more.** Both runs with the fixes that waited over 250 s for the host had a p99 of 1.8 s or more. The two of 4c3007b0 that did had 0.7 and 1.1 s.
  That is no proof: the wait is the sum for both loads, and those two runs were slow at the peak, so theirs may have fallen there. No run of c7c14bc3 met a busy host, and the disk's delays were not recorded.

A request with no cancel waits for its receipt too. The lab sends many accounts' requests on one stream, three quarters of them have a cancel, and a stream answers in order.

## Method

The two commits ran in turn, 4c3007b0 first, on one AMD EPYC machine of 32 cores that ran nothing else, though its host had other tenants. Each ran its own lab, with the round trips of `peak.toml` and no faults. No run was left out.

```sh
mkdir -p out
sed 's/^duration_s = 300/duration_s = 60/' workloads/peak.toml >out/p.toml
echo 'phase=[{duration_s=10,measure=false},{duration_s=20}]' >out/s.toml
bin/halyard-lab run out/p.toml --out out/p --validators 4
bin/halyard-lab run out/s.toml --out out/s --validators 60 --scale 0.01
```

The second load is there for [bug 1164](../../bugs/fixed/ordering/bug-1164-a-third-assures-a-cancel.md): a receipt now needs 40 holders of 60 and not 20, but still 2 of 4. It has only 194 timed fills, so its fill p99 is rough.
All twelve runs sustained the load and broke no promise. At the peak all six, of both commits, missed the target of 4 GiB for a validator.
Every other target was met.

The CPU for a message is a validator's cores over the 119,977 messages a second, so it includes fills and blocks.
The lab's report does not time receipts. They were read from each run's `clients.log.zst` with `lab/record`: from a request's `Sent` entry to the first `Receipts` entry that names it, for the requests of the measured phase. Every one was answered.

**Not measured:** receipts and `unknown_outcome` under faults; an order's receipt on a stream with no cancels; what each fix costs by itself; and the cancels that always wait for their block since
[bug 1310](../../bugs/fixed/ordering/bug-1310-revocation-overtakes-a-cancel.md), for this load has no trading keys and no replacements.

## Older figures

These are of earlier commits.

### On b48ada86

The method was the same, and the host was busy. All twelve runs sustained the load and broke no promise. Besides the target of 4 GiB, two missed the target that the last phase is normal: the first of 4c3007b0 at the peak, and the second of b48ada86 on 60.
Memory was about as above, the peak had no `unknown_outcome`, and other receipts followed the cancels' as above.

| | 4c3007b0 | b48ada86 |
|---|---|---|
| **The peak, on 4 validators** | | |
| Fill p50 | 471, 443, **461** | **470**, 474, 466 |
| Fill p99 | 2,436, 641, **670** | 688, **706**, 775 |
| A cancel's outcome, p50 | 491, 459, **481** | **492**, 496, 486 |
| A cancel's outcome, p99 | 2,498, 666, **706** | 725, **744**, 822 |
| A cancel's receipt, p50 | 12.2, 11.0, **12.1** | **399**, 411, 391 |
| A cancel's receipt, p99 | 220, 25.1, **36.3** | **886**, 949, 810 |
| A cancel's receipt, the slowest | 1,263, **124**, 110 | **1,082**, 1,105, 1,061 |
| A validator's cores | 2.28, 1.98, **2.15** | 2.42, **2.40**, 2.26 |
| Its CPU for a message, µs | 19.0, 16.5, **17.9** | 20.2, **20.0**, 18.8 |
| **A hundredth of the peak, on 60 validators** | | |
| Fill p50 | 598, 534, **568** | **699**, 720, 570 |
| Fill p99 | 1,064, 763, **811** | **1,808**, 1,891, 783 |
| A cancel's outcome, p50 | 610, 559, **563** | **689**, 722, 576 |
| A cancel's outcome, p99 | 988, 787, **834** | **1,805**, 2,007, 812 |
| A cancel's receipt, p50 | 7.0, **5.5**, 5.5 | **602**, 619, 540 |
| A cancel's receipt, p99 | 67.2, 35.4, **38.0** | **969**, 1,433, 704 |
| A cancel's receipt, the slowest | **319**, 337, 163 | **1,633**, 2,063, 756 |
| `unknown_outcome`, of 9,358 requests | **0**, 0, 0 | **0**, 5, 0 |
| Clients' failovers | **0**, 0, 0 | **0**, 4, 0 |
| A validator's cores | 0.34, 0.36, **0.35** | 0.36, **0.37**, 0.38 |
| **Both loads, with the lab and its checks** | | |
| The machine's CPU, s | 2,731, 2,539, **2,639** | **2,754**, 2,789, 2,694 |
| Its cores' wait for the host, s | 265, 41, **132** | 307, **276**, 122 |

### On 944255f9

The method was the same. All twelve runs sustained the load and broke no promise, and the only target missed was that of 4 GiB, at the peak.

| | 4c3007b0 | 944255f9 |
|---|---|---|
| **The peak, on 4 validators** | | |
| Fill p50 | 445, 439, **440** | 447, 437, **441** |
| Fill p99 | 635, **633**, 630 | 638, 623, **632** |
| A cancel's outcome, p50 | 462, 454, **455** | 464, 452, **457** |
| A cancel's outcome, p99 | 664, 658, **659** | 666, 648, **658** |
| A cancel's receipt, p50 | 10.8, **10.6**, 10.4 | 342, **354**, 373 |
| A cancel's receipt, p99 | 22.5, **21.2**, 20.4 | **601**, 588, 696 |
| A cancel's receipt, the slowest | **57**, 61, 55 | **701**, 691, 896 |
| Any other receipt, p50 | 10.8, **10.6**, 10.4 | 342, **354**, 373 |
| Any other receipt, p99 | 22.5, **21.2**, 20.4 | **601**, 587, 701 |
| `unknown_outcome`, of 2,204,885 requests with a cancel | 0, **0**, 0 | 0, **0**, 0 |
| A validator's cores | 2.11, **1.93**, 1.87 | 2.13, 1.90, **2.00** |
| Its CPU for a message, µs | 17.6, **16.1**, 15.6 | 17.8, 15.8, **16.7** |
| Its memory, MiB | 6,359, **6,245**, 6,242 | **6,240**, 6,153, 6,606 |
| **A hundredth of the peak, on 60 validators** | | |
| Fill p50 | 578, 526, **529** | 551, **554**, 568 |
| Fill p99 | 861, 744, **762** | 772, **828**, 851 |
| A cancel's outcome, p50 | 578, 533, **539** | 551, **566**, 575 |
| A cancel's outcome, p99 | 866, 740, **752** | 787, **805**, 812 |
| A cancel's receipt, p50 | 5.8, 5.1, **5.2** | 522, **522**, 534 |
| A cancel's receipt, p99 | 58.6, 19.7, **27.2** | 621, 639, **621** |
| A cancel's receipt, the slowest | 410, 43, **62** | **684**, 821, 652 |
| Any other receipt, p50 | 6.0, **5.2**, 5.1 | **475**, 472, 478 |
| Any other receipt, p99 | 39.9, 19.3, **21.0** | **608**, 628, 605 |
| `unknown_outcome`, of 7,309 requests with a cancel | 0, **0**, 0 | 0, **0**, 0 |
| A validator's cores | 0.34, **0.35**, 0.36 | 0.37, **0.37**, 0.37 |
| **Both loads, with the lab and its checks** | | |
| The machine's CPU, s | 2,636, **2,491**, 2,446 | 2,640, **2,528**, 2,527 |
| Its cores' wait for the host, s | 61, **11**, 8 | 10, **29**, 44 |

The median CPU for a message rose by 4%. On 60 validators the fill's p50 rose by 5% and its p99 by 9%. In all three the ranges overlap, but the first run of 4c3007b0 had the busiest host,
and its other two on 60 were faster than any with the fixes. So fills on 60 may well be 25 ms slower. A validator's cores there rose by 6%, which is outside the old range.

### Before that

| | 4c3007b0 | With the fixes | Method |
|---|---|---|---|
| The machine's CPU for `faults-in-brief.toml` on 60 validators, s | 4,005, 3,923, 3,933 | 3,997, 4,014, 4,017 | In turn with aed7bcb5, on one idle machine of 32 cores. All six runs kept every promise and met every target |
| The same | 4,000, 4,006, 3,939 | 4,049, 4,088, 4,043 | In turn with feceeb53, which has detours and writes each batch three times. All six runs passed |
| The peak's fill p50, ms | 441, 440, 449 | 457, 442, 432 | `peak.toml` cut to 60 s, on four validators and one machine of 32 cores, in turn with 143565d5. Each commit ran its own lab. All six runs sustained the load and kept every promise |
| Its fill p99, ms | 631, 633, 643 | 702, 638, 626 | The same runs. The host was busy in the one of 702 ms, and less so in that of 643 |
| A validator's cores at the peak | 1.96, 1.94, 2.01 | 2.09, 2.04, 1.87 | The same runs. The medians are 16.3 and 17.0 µs for a message |
| A cancel's receipt on loopback, p50 | about 5 ms | 114 ms | Four validators on a busy machine: see [assured cancels](../../decisions/ordering/assured-cancels.md) |

The CPU's median rose by 2% in the first series, and by 1% in the second. At the peak the two ranges overlap. The receipt was timed before it came to wait for a sync too.
