# Bug 127: On starved hosts an overload stops blocks, and then trading, for too long

**Status: open.** It is fixed in part.

The first fix below has since been replaced by [the window](../../decisions/ordering/stated-capacity.md), which does about as well on such hosts. What is left is unchanged: cancels are never refused, so no window bounds them.

## How it showed

In [the check of the promises](../../runs/reviews/earlier-checks-of-promises.md), blocks took up to 25 s on starved hosts, although the validators shed most placements. That breaks P39 and P49.

It comes back with `overload` (seed 159471) if the four validators share one core with eight busy loops. Each then gets a tenth of a core, which the calm load nearly fills,
and is offered fifteen times that load. In two runs the longest waits for a block were 21.6 and 13.1 s, and nothing could fill from 25 s to the end at 70 s.

## Cause

1. **The validator did not know that it was starved.** It counted on a quarter of its cores, however busy the machine. With a tenth it seemed 40% busy, so no rule for full cores applied.
   The budget stayed too high, and the lanes took in more than half a minute of blocks could carry.
2. **No cut was level.** The validators verified that backlog in orders that differed by 2 to 3 s, so each refused any cut that read only a part of it. The fallback could have read all,
   but it grew only with empty blocks. The same batches were refused for 27 s.
3. **The proposer was skipped for matching.** A book cannot follow a committed block while it matches the next. After a second of that, every validator said that its book trailed.
   Those who heard the proposer say so first skipped it, and the match was wasted. With matches of 5.5 s in the adversary, two seeds of four had no block for 15 s.

Serving clients, mostly with refusals, also took over half of the validators' processor time.

## Fix

1. A validator reads how long its threads have waited for a core. If it gets under a quarter of the time that it wants, it counts only on what it gets (`gossip/capacity.go`).
2. The fallback always has room for every lane's quota (`witness/service.go`).
3. A block that the book has matched already does not count in the lag for which a validator stands aside (`Replica.MatchingLag`).

In two more runs of that case, on a busy machine, the longest waits for a block were 10.9 and 9.5 s. Nothing could fill for 44 and 47 s, and then trading resumed.
In the last phase 2% and 17% of the fills were stale, since cancels still waited in the sockets. The second run also refused about a thousand cancels as too old, as the code before did. For cancels of open orders that breaks P50, and is [bug 135](../fixed/ordering/bug-135-late-cancels.md).

**What is left.** The overload's first block can still take over 10 s. And while the lanes hold more cancels than slow blocks carry, each long gap counts as a halt, so blocks stay cancel-only for over 20 s (P53, P40).
To trade then would take quotes whose cancels validators received during those gaps, which is what P52 forbids. Only faster blocks could keep both.

## What was tried

The gate was made to screen one connection at a time while a block was overdue, and to rest for three times as long as each turn took. With the first fix or its like, the longest waits were then 5.4 and 9.4 s.
But trading still stopped for over 30 s, both runs refused about a thousand cancels, and 8 to 16% of the last fills were stale. It reads cancels more slowly just when they matter, for a gain that so few runs cannot show, so it was dropped.

## Cost

A validator that gets under a quarter of its cores sheds sooner. A fallback can be a block of up to 6 s of the budget, where it began at 1.25 s. No format changed. Only Linux says how long threads wait.

## Tests

`TestAValidatorThatWaitsForItsCoresKnowsThatTheyAreFull`, `TestTheFirstFallbackHasRoomForEveryQuotaThoughTheBudgetIsSmall` and `TestABookThatHasMatchedTheCommittedBlockIsNotBehindInMatching` show the three fixes.
`TestSlowBlocksThatLeaveABacklogAreNotCancelOnlyForLong` shows the long spell, which [a later change](#a-halt-goes-by-the-reports) ended for a time.

## Attempts to break the fix

It was only read, and its tests run under the race detector. No flaw was found: the wait counts only if the validator's own use and the machine's idle time together come to under a quarter of its cores, and while blocks are prompt the budget then still stays a quarter above the work carried. A liar's lane adds no more than its credit and its quota to a fallback.
No run has tried it on a healthy network of 60, or with liars that force large fallbacks.

A later [check of the promises](../../runs/reviews/earlier-checks-of-promises.md#the-failures) met what is left with a fifth of a core for each validator, in `floods` (seed 281613). No block came for 13.7 s, and nothing could fill for 52 s.

With the rota and the window, the first case was run once more. No block took over 5.2 s, so P39 was kept. But no client got a fill for 23.7 s, which still breaks P40.

## Measured again before 0.2.0

The first case was run five times on d0952aca, on a busy machine, with every process niced. That found [bug 740](../fixed/consensus/bug-740-niced-validator.md). With its fix, a niced validator judges its cores as any other does.
The overload lasts from 10 s to 40 s, and the run ends at 70 s.

| | Longest wait for a block, s | For a fill, s | Stale fills in the last 10 s |
|---|---|---|---|
| Without that fix | 33.5; 47.1 | Over 55 in both, to the run's end | No fills |
| With it | 7.1; 12.0; 7.8 | 44.6; 37.8; 48.3 | 8%; 8%; 10% |

So P40 broke in all three runs with the fix, and P39 in one. The checker found no other violation. Each of the three also refused one or two useful cancels as `rate_limited`, of over 30,000. We did not trace those.
In the one run whose stale fills we read, no validator had answered their cancels.

Two of those runs were profiled from 20 s to 35 s, which gave 10.8 s of samples:

| Work | Share |
|---|---|
| Decoding, screening and answering envelopes | 32% |
| HTTP/2 and its handlers | 15% |
| Witnessing | 8% |
| Reviewing cancels that wait for their orders | 6% |
| Checking signatures | 4% |
| Collecting garbage in the background | 4% |

**The bottleneck is reading what clients send.** The four have 0.4 of a core for 45,000 messages a second, which is 9 µs for each before any copy or resend. Serving clients takes about half of it and still falls behind,
so cancels wait in the sockets behind placements that will be refused. Useful cancels of the overload took 17 to 33 s at the median.

We found nothing small that would end it. An overloaded lane already carries no cancel of a refused order and no repeat, and checks no signature of what it refuses. Making the largest item free would give the rest only half as much time again.
A cure would have to let cancels pass placements before either is read, as on a connection of their own. That changes the API and the clients.

## Looked at again, and not changed

Now that [a received cancel is one on which witnesses insist](../../decisions/ordering/assured-cancels.md), a series of slow blocks need not begin the cancel-only time again. That would make the expected failure pass, by a new protocol.
It was not built. The cancels of this bug wait unread in the sockets, so trading sooner would only take more of their quotes.

## A halt goes by the reports

A further gap counted as a slow block only if its cut had read a quorum's reports from the last 2 s. A cut that leaves a backlog, or waits for laggards, never has those, so each began the cancel-only time again.
From protocol 3 the reports may be as old as the halt gap (`budget.SlowReportAge`). What is left of the gap after them is then too short to be a halt by itself.

Such a block has what one would have had that was cut 3 s earlier and took 3 s longer to commit, and that one was always ordinary. P51 is untouched. A first gap, a gap of over 20 s and a gap that unsettled a third are still halts.

| Option | Why not |
|---|---|
| Accept settled reports of any age | A real halt that followed a backlog would trade on the orders from before it |
| End the cancel-only time after 20 s, whatever the reports | The same, after halts in a row |

**The cost.** A slow block may fill a quote whose cancel came up to 5 s before its cut, where that was 2 s, though only for a taker that P51 allows. A validator that restarts among slow blocks waits 5 s and not 2 before it witnesses, unless the chain goes on without it.

**It did not cure the first case.** In one run with it, no block took over 7.0 s, and yet no client got a fill for 39.8 s. Of the fills after that 19 were stale, which was 21 to 33%, against 8 to 10% before. None of their cancels had a receipt, and one run cannot tell whether the rule added to them.
Refusals of the overload's orders still came 30 s after its end. So what is left is the backlog in the sockets, whose cure is still a connection of their own for cancels.

**That rule was taken back,** since it weakened P52: see [bug 1443](../fixed/ordering/bug-1443-slow-blocks-on-older-reports.md).
`TestSlowBlocksThatLeaveABacklogAreNotCancelOnlyForLong` is the expected failure again. It shows the spell that a backlog in the lanes causes, and not the sockets.

## With floors

Protocol 4 removes the second cause: nobody refuses a cut for the order in which a backlog came. The bound is unchanged otherwise, and the expected failure fails under [the pause](../../decisions/consensus/voting-by-floors.md#the-pause) too.
Slow blocks with no fresh reports are each a halt. Letting every second one trade would fill quotes whose cancels are unread in sockets, so that was not done. The starved hosts were not run again.

## With cheaper signatures

Seed 159471 ran once more, with a tenth of a core for each validator. No block took over 7.7 s, but no client got a fill for 51 s, so the bug stands.
About half of the processor time went on reading clients' envelopes and refusing them. Cheaper verification does not touch that.

## At release 0.3.0

The stale fills need no starved host. [Any true overload](../../decisions/ordering/trouble-that-feeds-itself.md#what-it-gains) has 0.5 to 2.5% of them, and more in the seconds after it. The README's line now says so.

## With a table of kept cancels

Kept cancels are no longer scanned, which frees about a sixth of an overloaded validator's processor. [The decision](../../decisions/ordering/one-way-in-one-way-out.md#what-it-costs-and-gains) has the runs.
With the last release's clients, 0.065% of the overload's fills were stale, against 0.44% before, and 3.5 times as many orders filled. But 11% were stale in the 10 s after it.
With today's clients it was 0.087% and 7.0%, and under 0.1% in the other phases. No useful cancel was refused, and no promise broke. So the aim of 0.1% in every phase is missed in one.

Of that phase's 35 stale fills, 18 had cancels with no receipt, 16 had cancels that were received and had no outcome, and one had a cancel in doubt. The lab's own clients were 2 s late at the median then, and up to 7 s.
`TestAnOrderWakesOnlyItsOwnEarlyCancels` holds the table. The hosts with a tenth of a core were not run again.

## With late quotes refused

For a while, a quote that was over 1.5 s old was refused if its validator's cores were full, or its gate behind, at any time since it was signed. Before, only a lane that was short of room refused it.
**That was undone, and is [a patch](refuse-late-quotes.patch).** A client sends an order to a second validator after 2 s, so on a full machine the rule refused every quote that failed over. Two tests of failover then lost an order in two runs of CI. That cause is by reading, and no gain had been shown. [The gate is also cheaper](../../decisions/ordering/the-lanes-lock.md).

**Neither ends the bug, or is shown to lessen it.** Four validators shared two cores, and the lab had six others. They had 25 s of five times the peak at scale 0.15, and then 15 s of the peak, with seed 14. Both builds had the same lab, and ran in turn.

| | Before, two runs | After, two runs |
|---|---|---|
| Accepted in the overload | 35%, 23% | 26%, 23% |
| Stale fills in it | 0.07%, 2.7% | 0.8%, 2.8% |
| In the next 10 s | 1.5%, 14% | 24%, 11% |
| And in the 5 s after that | 1.8%, 17% | 16%, 9% |

All four broke `trading`, and none had recovered by its end. Nearly every stale fill was of an order that had rested in time, and whose cancel had no receipt.

The validators read about twice the envelopes that the workload sent. Once a socket is 2 s behind, each account with a taker moves every 2 s and sends its last 2 s again, and each cancel of a shed order goes to other validators at 2, 4, 8 and 16 s.
To read and shed an envelope takes about 11 µs, and the profile is flat: decoding is a fifth, keeping cancels a sixth, and receipts an eighth. So the copies keep the sockets full.

Two things are left to try, both in the clients. The SDKs double their patience after each lap of validators that do not answer, and the lab's clients do not. And a cancel of an order that every validator has refused could be sent twice, and then only when a block shows the order.
