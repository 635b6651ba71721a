# One budget of work

## The problem

Under copies, a crash day or five times the peak, 60 validators on ordinary hosts refused makers' cancels and went on filling their
quotes. Between 10% and 89% of fills were stale, and the network did not recover while the ordinary load lasted.

[The earlier design](overload.md) had four windows in each lane, a signal of strain, and a measure of matching speed. None of them
watched the books, cancels were shed with the orders in their envelopes, and copies were verified and matched again. Tuning had been tried.

## The design

[The architecture](../docs/architecture.md#the-budget-of-work) describes it. It replaces the windows, the strain and the pace.

| Question | Set aside | Chosen, and why |
|---|---|---|
| How to count fills | A fixed price in work for each | By the time that they take. A price would be right for one machine and one kind of fill |
| How an origin knows that a cancel is useful | Asking the book, which is locked for half of each interval. Remembering what it shed, which fails after a failover and lets junk through | A summary of the open orders beside the book, kept from statements and from gossip. It answers before the signature is checked |
| A cancel whose order is nowhere | Parking it until the order appears | Shedding it like a placement. The summary knows orders in every lane, so parking would cover only a race of a few hundred milliseconds. After a halt, orders signed as it began get the benefit of the doubt |
| Which placements to admit | Envelopes at random | Those that come with a useful cancel first, since their signature is paid for. By arithmetic that halves the signatures at five times the peak |
| Priority among lanes | Believing each lane's stated cancels. One liar then takes the whole budget | Believing them only as far as the lane's cancels lately ended orders, which the witnesses vouch for |
| Where credit is kept | In each witness's own token buckets. A liar can then make proposer and witness disagree | In the ledger, as of the parent block, so that it needs no clock |
| What makes a validator stand by for an account | An earlier stamp on the other lane's copy. One liar who echoes batches with early stamps then delays everybody's cancels | That copy arriving before this validator had sealed its own, which an echo cannot do |
| Who can make blocks cancel-only | Any one lane's word | A third of the power, and for a tenth of all time at most |

## What went wrong on the way

The first runs used 10 validators of 4 cores in five regions, at scale 1.0. Each of them answers six times as many clients as one of 60 does.

**The first version collapsed at five times the peak.** Blocks came over 2 s apart, every client failed over, and nothing filled for 30 s. There were three causes.

1. Capacity was that of the slowest stage, but the stages share four cores. At the peak each looked able to do 580,000 a second, and together they saturated
   near 400,000. The machine as a whole is now a stage too.
2. Reports travel in the lanes, so a backlog delayed the very reports that would have ended it. A lane now halves its rate by itself while blocks leave it a second behind.
3. A lane that was merely 5 s behind took that for a halt, and gave the benefit of the doubt to millions of cancels of orders that it had shed. Only a gap between cuts counts now.

**The second did not collapse, and was slow:** fills took 3.5 s. A queue of a second is right for a burst and wrong for a lasting overload, so it now shrinks
to a sixth after a second of overload. The lane then also spends only three quarters of its rate.
