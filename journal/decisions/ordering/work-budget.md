# One budget of work

Status: current, but for the measuring of capacity, which [a stated one](stated-capacity.md) replaced.

## The problem

Under copies, a crash day or five times the peak, 60 validators on ordinary hosts refused makers' cancels and went on filling their
quotes. Between 10% and 89% of fills were stale, and the network did not recover while the ordinary load lasted.

[The earlier design](overload.md) had four windows in each lane, a signal of strain, and a measure of matching speed. None of them
watched the books, cancels were shed with the orders in their envelopes, and copies were verified and matched again. Tuning had been tried.

## The design

[The architecture](../../../internal/core/budget/doc.go) describes it. It replaces the windows, the strain and the pace.

| Question | Set aside | Chosen, and why |
|---|---|---|
| How to count fills | A fixed price in work for each | By the time that they take. A price would be right for one machine and one kind of fill |
| How an origin knows that a cancel is useful | Asking the book, which is locked for half of each interval. Remembering what it shed, which fails after a failover and lets junk through | A summary of the open orders beside the book, kept from statements and from gossip. It answers before the signature is checked |
| A cancel whose order is nowhere | Shedding it like a placement, which was built first and [failed](#on-sixty-validators) | Keeping it until the order appears |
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

## On sixty validators

These are single runs of `workloads/overload-and-halt.toml` on 60 machines of 4 cores in five regions, each with a new seed.
The first had fast hosts (45 ms for the lab's fixed piece of work) and the others slow ones (65 ms), so the later columns had the harder task.

**What held on 10 validators failed on 60.** The first run settled 297,000 messages a second, but 9.8% of its fills were stale,
and 27,707 useful cancels were refused. Its record was not judged. The traces and the lanes' logs showed three causes.

1. **I was wrong to shed a cancel whose order is nowhere.** I had taken that for a race of a few hundred milliseconds. But a client that fails
   over sends an order and its cancel together, and the gate checks a whole lot before it offers any of it. So the order passed and its cancel did not.
   Such cancels are now kept for some seconds, and become urgent if the order appears (`admission/early.go`).
2. **A validator that trailed counted every cancel as useful,** since it could not know better. Its queue of urgent envelopes grew to 40 s of
   its rate, nearly all junk. Keeping early cancels replaced that rule, and the benefit of the doubt after a halt too.
3. **Borrowing undid the restraint.** A lane may go at twice its share while all lanes carry under 70% of the budget. That was added after
   767 orders were shed when 19 validators crashed. But overloaded lanes held back to 75%, so they kept finding room to borrow.
   Borrowing now ends after 3.5 s, and an overloaded lane spends 60%.

The second run still lost 54 cancels. My reading of the traces is that their orders were admitted elsewhere more than 5 s later, so an overloaded
lane now takes no order older than 1.5 s. After the halt, five validators lost what had waited in their sockets. I suspected a write
deadline that ran out while they were frozen, and a stream's deadline no longer counts such time.

| Seed, and what it added | Settled a second in the overload | Worst phase's stale fills | Useful cancels refused | Cancel p50, p99 in the overload (ms) | Most memory (MiB) |
|---|---|---|---|---|---|
| 1412 | 297,416 | 12.05% | 27,914 | 3,346; 21,306 | 4,738 |
| 1413: early cancels, 60%, less garbage in a large heap | 144,757 | 0.57% | 0 | 1,774; 5,903 | 3,782 |
| 1415: no old orders, frozen streams kept | 116,582 | 0.073% | 0 | 1,300; 5,039 | 3,634 |

My reading was at least partly wrong, for the third run still had 85 cancels with no outcome. I searched its record for half of the accounts, and found no
order that outlived its cancel by 9 s. So those cancels were not lost. Their orders ended first, some by a stale fill, and they were then no longer carried.
The limit on age stayed, because [drawn workloads](../../runs/measurements/drawn-workloads.md) needed it after halts.

## What still misses, and why

Later work took these up: see [copies](copies.md) and [short blocks](short-blocks.md).

All of these are single runs on the slow hosts, where the ordinary peak already has a p99 of 1.2 to 1.8 s. None refused a useful cancel or
had over 0.1% stale fills. Only the last broke a promise or used over 4 GiB.

- **Five times the peak** settles 117,000 messages a second where 150,000 are wanted, and cancel p99 is 5.0 s where 2 s is wanted. Spending less helps the one and hurts the other.
  The longest blocks come in the first six seconds, before lanes know that the overload will last. Clients then fail over every 2 s, since their takers are shed.
- **`crash-day.toml`** (seed 1416) has a cancel p99 of 8 to 9 s, and its last phase is not normal (fill p99 4.9 s). A block waits for its match, so a matcher
  that is busy 70% of the time makes blocks over a second long. That is stable, but slow. The budget bounds the work, and should bound the block's time.
- **`copies.toml`** (seed 1417) held for 70 s and then **degraded with no fault**: 87% of messages were accepted, and cancel p99 was 12 s. It had held on 10 validators.
  From the logs, blocks lengthened, lanes' demand then tripled, and it did not come back. My guess is that standbys give up on an account
  after one late envelope, and that two validators which get a copy at the same moment never agree on who stands by. A rule that breaks that tie is the next thing to try.
- **`faults-at-peak.toml`** (seed 1418) was sustained in two phases of seven, broke `recovers`, and used 6.3 GiB. One cause is in the logs. A validator that is
  cut off from gossip verifies almost nothing and still uses CPU, so it measured its machine at about 25,000 a second. Twenty such validators are a third, so the
  budget shrank and 13% of messages were shed although blocks were short. A validator that is starved of work should not measure at all.
  After the restarts, blocks stayed near 0.8 s to the end, as on the crash day. I did not find why, nor what holds the memory.

Takers at a block's cap are dropped, and liquidations wait in cancel-only blocks. [Both were later built the other way](takers-and-liquidations-at-the-limit.md), and stay as they are.

## After the review

[The second review](../../runs/reviews/second-lanes-review.md) left two findings in admission.

- **Cancels that end nothing were urgent** if they named no single order. The summary of open orders does not know their markets, so it cannot tell.
  An account now has about as many such cancels on trust as it has open orders. In the review's test, honest placements refused fell from 362 of 400 to 46.
  I took the rest for the attackers' first burst, and halving that changed nothing. It was plain competition for room, so such cancels now give way to placements.
- **All CPU counted against capacity,** so a flood at the API could walk the budget down to its floor. The machine now counts as at least a third of the slowest stage.
