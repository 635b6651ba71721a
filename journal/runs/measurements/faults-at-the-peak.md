# Faults at the full rate

## The problem

`faults-at-peak.toml` passed at a twentieth of the rate, and missed four phases of seven at the full rate on 60 machines. The guess on
record was one chain: passed-over proposers make gaps of 2 s, every client fails over, and lanes shed load.

So [passing over was made free](../../decisions/consensus/passing-over-proposers.md), and the run was repeated (8af8b60, `faults3`). **It was worse**: trading
stopped for 14 s in a phase that had passed before, with no proposer passed over at all. The guess had named one trigger and missed the
mechanism. A witness is busy matching for about a third of the time, and a slow machine for two thirds. Anything that takes the rest makes
a block late, the next cut is then larger, and so on. Every item below is a way into that loop, or something that kept it turning.

## What was found, and how

| Seen | Cause | Change |
|---|---|---|
| As the gossip cut healed, the network's CPU went from 75 to 190 cores | In a profile, 20 laggards each restored a checkpoint *and* replayed the blocks that it would replace, pulling up to 90 MB/s from their peers | The old book stands still while a checkpoint is read |
| A checkpoint took 7.5 s to write, against 1.7 s in a later run | Partly first touches of memory, it seems: on these machines a fresh gigabyte took 3.0 s in small pages and 0.06 s in huge ones | The heap asks for huge pages (below) |
| Each lying proposer cost more than the last, up to 1.8 s; undoing was 7% of all CPU | The next proposer named a fresher and larger cut, so every witness undid one match and made another | The next proposer takes over the liar's cut, which the books still hold |
| 30,000 messages a second still refused, long after a stall, on idle machines | A lane's window reopened by a sixteenth a block, at one block a second | By a quarter, while cuts take all that there is |
| Shedding after a mere 3 s gap | The API slowed streams whose resends it refused | [Large blocks](../../decisions/consensus/large-blocks.md) |
| Heights of 1.9 s with 19 down and 20 lagging | Laggards proposed late | [They stand aside](../../decisions/consensus/passing-over-proposers.md#a-validator-whose-book-trails-stands-aside) |
| With no fault at all, a run decayed over minutes | A few machines could not keep up. Each asked for a checkpoint again and again, *every* peer wrote one (1,153 in a run on 60, and 2,838 on 150), and that dragged more behind | A book is replaced less and less often |

A shorter schedule with the same faults (seed 22, 170 s) was run twice on the same 60 machines. Fill p99, in ms:

| | Cut | Heals | 19 down, 20 lag | Restart | 19 lie | After |
|---|---|---|---|---|---|---|
| Huge pages, and a first try at taking over cuts | 1,090 | never | never | never | 3,478 | 1,336 |
| Also the still book, the windows and the API's fix; without the hints of [large blocks](../../decisions/consensus/large-blocks.md) | 1,113 | 1,686 | 3,831 | 4,279 | 2,978 | 1,367 |

That is one run each, with several changes between, so it does not say which mattered. A third run of the healing alone, on the first
row's code, did not collapse either. [performance.md](../../../docs/performance.md) has the whole file on 46dfa9b,
which had only slower machines to run on, and **still missed four phases of seven**.

## What did not work

- **Huge pages did not prevent the collapse** (first row above), and at the steady peak changed p99 from 981 to 976 ms and cores from 2.05 to 1.93,
  one run each. Timed alternately on four validators, p99 was 935, 898 and 864 ms without and 844, 848 and 893 with; cores were 2.11, 1.89 and 1.80
  against 1.73, 1.72 and 1.86. **So a gain is not shown.** They are kept only on the strength of the first-touch figure. The first version could also write to all 8 GiB that it meant only to advise (fixed in 199369d).
- **Taking over a cut did nothing at first.** A witness remembered one request, and by then that was the next height's. The logs showed
  fresh cuts after every lie.
- **Taking over any failed round's cut** was suspected of making [funded floods](../../decisions/ordering/overload.md) worse, so it was narrowed to liars' (46dfa9b).
  That did not mend them: trading still stopped for 8.3, 10.3 and 8.2 s.

## 150 validators, and the seal interval

On a slow set of machines, 150 validators were saturated from the start: 2 cores for the validator, and 1.2 in the kernel and the
tunnels, which is paid by the packet. Each got 6,000 batches a second. With batches sealed every 100 ms in place of 25, fills in the first
half minute went from 1.6-3.5 s to 1.2-1.3 s. The default now holds a validator to 1,500 batches a second. That run then decayed through
checkpoints, as above, and was not repeated after that fix.

## A proposer that threw its own block away

I had put the remaining misses down to slow machines and a serial matcher. The logs of that run held a plainer cause. CometBFT's rotation moves on by one
a height, so the first live proposer behind a run of dead ones has *several heights in a row*. Of the slow blocks with 19 down, 13 of the 20 that followed a
pass-over had been cut only after their parent committed, and none of the 5 others.

After a match of 125 ms or more, the next height's proposer [begins at once](../../decisions/consensus/large-blocks.md#beginning-the-next-round-sooner). When that was the same validator,
it dropped the witnessed block that it had not yet proposed, and then ran the round again with a larger cut. So it struck only with faults *and* slow
matches, and made the next match slower. The fix is one condition (00364ef).

Timed alternately, e085e20 against 00364ef: 7 validators with 2 down, 240,000 messages a second for 22 s, `GOMAXPROCS=4`, on an idle 32-core EPYC.

| ms | Before | After |
|---|---|---|
| Longest block | 1,230; 1,390; 1,197 | 545; 583; 540 |
| Cut to commit, mean | 864; 774; 784 | 707; 700; 702 |
| Fill p99 | 4,841; 3,623; 6,638 | 2,003; 3,732; 2,257 |

Fills also waited 0.4 to 1.2 s to be admitted on both sides, since five validators served every client. That is most of their spread.

On 13 separate 4-core machines in five regions, at 220,000 messages a second to stand in for slow ones: 4 crash, 4 others then get orders 3 s late, and the 4
restart. Fill p50 and p99 in ms, and thousands accepted a second. Every run is shown, and none broke a promise.

| | No fault | Down and lagging | Restarting |
|---|---|---|---|
| Before (0166a32) | 767, 1,134 | 2,098, 3,321; 220 | 9,707, never; 192 |
| This fix, [the sharded matcher](../../decisions/matching/parallel-matching.md) and that day's other changes (a08971f) | 734, 1,102 | 1,808, 4,527; 219 | 2,360, never; 216 |
| | 717, 1,097 | 1,359, 2,200; 220 | 1,968, never; 217 |
| The same with `GOMAXPROCS=8` | 724, 1,051 | 1,720, never; 217 | 1,799, never; 208 |
| | 740, 1,306 | 1,570, 4,245; 219 | 4,047, never; 202 |

The last two rows tried a guess: that votes wait in Go's run queues behind signature checks, and that with more threads than cores the kernel would
wake them sooner. From checked to committed still took 345 and 364 ms with 4 down, against 367 and 353, and with no fault it cost 0.3 cores more. Dropped.

Four earlier runs there were wasted, on a file that made 5 of the 13 lag. That leaves 4 books where a certificate needs 5, and old and new code alike
stopped trading for 6 to 14 s. So the margin at 19 down and 20 lagging is exactly one witness, and nothing degrades gently beyond it.

## What is left

On 60 machines the whole file is now sustained, and six phases of seven meet their target (5c9ce8b, [one run](earlier-performance.md#with-faults)). The seventh is
the restart, where one height took 3.1 s for a reason that the logs do not show. That set of machines was fast, and machines vary more than the code does:
the same commit (a7791c3) had a p99 of 994 ms on one set of 60 and 1,601 on the next.
