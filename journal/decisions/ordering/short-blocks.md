# A budget that keeps blocks short

Status: replaced by [a stated capacity](stated-capacity.md).

## The problem

[The first budget](work-budget.md) bounded the mean work. Cancel p99 was still 5 s at five times the peak, and 9 s on the crash day.
Four validators on one core showed worse. At five times their ordinary load, no cut committed for up to 29 s. Their logs gave the reasons.

- **The capacity was ten times too high when the overload began.** A stage that is mostly idle drifts up to the design capacity. The measure of the
  machine took its cores to be its own, although three other validators shared them.
- **The correction never arrived.** Reports travel in the lanes, so they waited behind the backlog. One lane's rate stood still for 15 s.
- **Cancels waited for the same rate as placements.** Fills lower the capacity, and do not make cancels dearer.
- **Nothing bounded a block.** A block waits for its match, and the next holds all that came meanwhile. With matching at 70% of the time, blocks come
  over three times as far apart as their fixed costs alone would put them.

On 60 machines the capacity was also wrong the other way: twenty validators that were cut off from gossip measured almost none.

## The design

The ledger's budget is unchanged. It is the bound on liars, and the fair share. What changed is what validators report, and what an origin does with its share.

| Before | Now |
|---|---|
| A lane borrowed double for 3.5 s, and an overload began after 0.9 s and divided four limits by six | One measure: how far all lanes together have run ahead of the budget. A lane goes at four times its share when they have not, and at its share when they are 250 ms ahead. Its queue is always short |
| A lane spent 50, 60, 100 or 200% | It spends what would make a match take 300 ms, while blocks are slow. It spends 80% in an overload unless blocks are prompt, and 50% behind a backlog |
| Cancels ran 250 ms ahead of that rate at most | They go at up to twice the lane's share, on its credit. Placements then pay the debt |
| A validator's cores were its own | They are what it uses and what is idle |
| All CPU counted, down to a third of the slowest stage | The first 15% is taken to be fixed. While blocks are short, the budget stays a quarter above the load however busy the cores are |
| A starved validator measured | One that handles under half of what blocks lately took does not |
| A restarted validator claimed the design capacity | It repeats the ledger's figure until it has its own |
| A sample was at most eight times the design capacity | It is at most four times the last figure |
| A stall was 5 s | It is the genesis's `halt_gap_us` |

Three other ways to bound a block were considered, and not built.

- **A lower share for matching, such as 50%.** That would shed a load which short blocks show to be harmless.
- **Scaling the budget by the block interval, in the ledger.** Faulty proposers make blocks slow too, and the peak must be sustained with them.
  It would also slow cancels. So the origin asks how long its own *matches* take, and holds back only placements.
- **A slow start, as in TCP.** A quiet exchange would shed the first seconds of any news.

## What was measured

Four validators on one core, at scale 0.04, with five times the load for 30 s. The table shows three seeds, with old and new running side by side on a busy machine.
The ordinary load is 4,800 messages a second.

| | Cancel p99 in ms: first 10 s | Next 20 s | Longest gap between cuts, s | Accepted a second in those 20 s | Promises broken |
|---|---|---|---|---|---|
| Before (edad169) | 21,121; 32,942; 40,344 | 17,894; 27,737; 32,722 | 11.0, 17.8, 29.3 | 4,273; 2,285; 1,938 | `trading`, twice |
| First version (bcc2036) | 1,966; 3,962; 2,763 | 2,026; 2,457; 2,234 | 0.8, 1.9, 0.9 | 5,757; 7,670; 6,319 | none |
| Last version (0a25756), two of the seeds, run later | 1,830; 2,664 | 2,846; 2,804 | 1.2, 0.8 | 5,320; 6,193 | none |

**The target of 2 s is missed at this size.** Each of these validators refuses fifteen times the share of the flow that one of 60 does, and that alone nearly fills its core.
One run of the first version had two stale fills, which was just over 0.1%.

A shortened crash day at scale 0.3, on four validators of one core each, had a cancel p99 of 1.5 and 1.9 s in its two falls. It shed 0.2% of the messages in the second.
That is one run, and it includes that day's faster matcher.

## What went wrong on the way

- **Resent orders were the tail.** A client that fails over resends shed orders, whose cancels it has already sent. Each order that is then admitted makes its
  cancel as late as the order is old. The limit on age in an overload went from 1.5 to 0.75 s, and cancels of unknown orders are no longer carried then.
- **"Short blocks prove room" filled the cores in an overload.** It settled 11,900 a second with a cancel p99 of 2.7 s, against 5,900 and 2.4 s without it.
  Then I trusted the cores alone in an overload, and [the budget could not climb back](copies.md#what-was-measured). Now prompt blocks let it climb.
- **Then it climbed at the start of an overload,** while blocks still looked prompt. Cancel p99 was 5.0 and 5.6 s in the first 10 s. A reading with full cores or a late block now cannot raise it.
- **Counting all CPU would have shrunk a quiet network's budget to its floor.** Leaving out the fixed costs cured that, but let a small machine idle its way
  back to the design capacity. After a quiet minute, an overload then stopped cuts for 8.7 s. Now full cores and a late block lower the figure at once.
  After a quiet 20 s, the longest gap was 0.8 s.
- **Three blocks were too few to judge by.** A lost round makes two slow ones, and would have shed twice the peak. It is five now.

Three of these rules were changed after [runs on 60 machines](../../runs/measurements/twice-the-peak.md#three-changes-to-the-budget).

## The cancels that got no receipt

[Drawn workloads](../../runs/measurements/drawn-workloads.md) had left up to 91% of fills stale after a crash of half of four validators. With three copies, every draw of
validators then includes a dead one. So each account moves several times a second, and each time resends 2 s of requests. I had blamed the lab. There were two causes.

1. **The validator paused the stream.** After 65,536 replays it slept for up to a second after each message, with idle cores, while new cancels waited behind them.
   Each new envelope now excuses 128 replays, where it excused two. Seed 133 went from 4,988 cancels with no receipt and 91% stale to no stale fill, with the lab unchanged.
2. **The lab dropped requests that it had never sent.** Its queue for a connection filled with copies of what already waited in it. A counter showed over 2.9 million drops in
   seed 135, where 53 cancels still got no receipt. The lab no longer queues a request twice, and none then lacked one.

Useful cancels that reach an overloaded validator over 1.5 s old, from most accounts, now also count as backed up.

**A halt of 2 to 5 s was still unprotected,** [until later](cancels-without-a-book.md#a-halt-of-2-to-5-s). It is too short to make blocks cancel-only, and long enough for a cancel in a frozen validator's socket to be stale.
A freeze of 3 s left two stale fills in one run of two.

## The collapse after a restart of all validators

At 961dcce, 100 validators on a lossy network once collapsed some 80 s after all had restarted, with no fault in force. **I did not find its trigger.**

I restarted four small validators at about nine tenths of their core, with 0.5% loss, and watched for 155 s. Neither 961dcce nor today's code collapsed. Two more
seeds added 8 s at 3.3 times the load, 75 s after the restart. Both versions recovered both times, with a cancel p50 in the burst of 3.3 and 4.1 s then, and 1.1 and 0.8 s now.
Over 1% of those cancels got no outcome in either version. I take them to be of orders that the restart had lost.

So this size does not show the fault, and cannot show that it is gone. What kept that collapse going was a budget that did not fall when verifying
did, and resends that were carried again. Both are gone. It needs a run at its own size.
