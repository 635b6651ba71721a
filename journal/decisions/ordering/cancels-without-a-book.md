# Useful cancels without a current book, and short halts

Status: current.

Both faults here gave stale fills. [Drawn workloads](../../runs/measurements/drawn-workloads.md) hinted at them, and workloads that were written to provoke them showed them clearly.
Every figure is from a single run of four validators on one core, on a busy machine.

## A validator whose book trails

In an overload a validator carries a cancel only if its order is open, because most cancels name orders that were shed. It knew of orders from
its book and from gossip. Seed 305 had four stale fills, and all four cancels had gone to a validator whose gossip was delayed.

I wrote three workloads at scale 0.04, with about four times the calm rate for 60 s. In one, the busiest validator's gossip is 5 s late. In another it is cut.
In the third that validator is wiped, and later crashes. The table has the stale fills in the two halves of the overload and in the 10 s after it.

| What was added | Gossip late | Gossip cut | Wiped, then crashed |
|---|---|---|---|
| Nothing (e4819e5) | 22, 32, 3 | 56, 306, 70 | 0, 1, 0 |
| Orders in fetched outcomes count as heard | 12, 30, 2 | 0, 231, 51 | not run |
| The summary follows fetched outcomes in full, standbys go by them, and only older orders are in doubt | 0, 0, 0 | 0, 64, 14 | 0, 4, 0 |
| Nothing is in doubt while outcomes keep coming, and a new book keeps the old summary for 4 s | 2, 0, 0 | 0, 0, 0 | 0, 0, 0 |

The worst phase went from 7.7% stale to under 0.1%. There were three causes, and I had guessed only the first.

1. **It did not know of other lanes' orders,** so it kept their cancels waiting. But it was already fetching each block's outcomes from its peers, for its traders.
   Admission now reads those too. They may come in any order and twice, because the only possible error is that an ended order seems open for a while.
2. **It stood by for a lane that it could not hear.** Resends after a failover look like copies. A standby held a cancel until its own book had passed it, which took
   as long as the gossip was late. It now takes a cancel over once fetched outcomes show that blocks have passed it and the order is still open.
3. **After 30 s without its book, or with a new book, it took every cancel for urgent.** The queue grew to 300,000 units of work in a lane that carried 1,500 a second.
   An order's ID is a time, so the validator now doubts only orders that were signed during a gap in what it knows. That is seldom so of a shed order.

| Option set aside | Why |
|---|---|
| A lane that cannot hear spends its whole share on cancels | By arithmetic the share covers under half of them at five times the peak, and the choice would be blind |
| Remember which orders this lane shed | An order that was shed here has often been taken elsewhere, after a failover |
| A fixed bound on a standby's wait | That is what [made copies multiply](copies.md) when gossip was slow for everybody |
| A second queue for doubtful cancels | The useful ones among them would still wait. It is better to have less doubt |

The price is that a trailing validator updates its summary twice for each block.

**My first comparison was worthless.** Seven labs shared three cores, and sent their requests up to 19 s late. The report's `lab late` showed it.

## A halt of 2 to 5 s

Blocks become cancel-only after a gap of 5 s. In a shorter halt, a cancel in a frozen validator's socket lost to takers that the others had gone on admitting.

| Option | |
|---|---|
| Set `halt_gap_us` to 2 s | Not built. Faulty proposers can make such a gap. Each would cost over a second of trading, and nothing bounds that |
| Hold orders in the lane while the last cut is 2 s old | Not built. Standbys and resends would duplicate all that was held, and an envelope with both a cancel and a taker would have to be carried twice |
| Refuse orders while the last cut is 2 s old | Not built. It would refuse orders after every second lost round, when no cancel is stuck |
| **Refuse orders once there has been no cut and no word from a quorum for 1.5 s** | Chosen. Up to f faulty validators cannot cause it, and the ledger is unchanged |

The lane opens again when a cut has committed that came half a second after the quorum was back.

I froze half of the validators seven times, for 2.5 to 4.5 s, at scale 0.025. With one copy of each request there were 6 stale fills before, and 0.64% in the worst phase.
There were none after. With two copies there were none either way. **The price is that such a halt now sheds orders:** 11 to 29% of the messages in the 12 s around it were
not accepted, where at most 2% had been lost. Triggers and liquidations still do not wait.

It also shortens the backlog of a long halt, since lanes close after 1.5 s instead of 5. In one run each of seed 316, trading resumed about 6 s after the restart instead of 11 s.
The second run had shed more before the halt, so not all of that is due to this rule.

## A validator that has just started

Submit streams wait 2 s for a validator that is behind, in case it was only frozen. One that had just started made them wait too, and then ended them. In seed 336 that
left two cancels too old for their client to resend. It now ends them at once.

## One rule for routing

`routeOwn` had six cases, each with its own mix of conditions. It now asks whether the lane can afford the whole envelope, by a table of debt limits, and otherwise
treats the cancels alone (`admission/route.go`). The tests of admission passed unchanged.
