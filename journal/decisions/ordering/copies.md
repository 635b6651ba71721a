# Carrying each envelope once

Status: replaced by [backups that their sender flags](backups.md). The late check of signatures is still current.

## The problem

Careful bots send each envelope to two or three validators. On 60 machines, `copies.toml` held for 70 s. Then blocks lengthened, the lanes' demand
tripled, and [it never came back](work-budget.md#what-still-misses-and-why). Reading the code gave four ways in which slowness made more copies, and so more slowness.
I did not find out which of them came first in that run.

1. **A standby gave up when its book trailed.** It asked whether the *ledger* had passed a held envelope, but learned of commits only from the *book*.
   So a book that was a few blocks behind made it carry everything that it held, and forget every account.
2. **A validator whose book trailed heard nothing,** because it parks batches unread. Everything that it held timed out.
3. **The wait for the other lane stopped growing at 1.25 s,** however slow gossip was.
4. **Learning needed a winner.** A validator stood by only if the other's copy had arrived before it had sealed its own. That happens when the
   trader is next to one of them. After a failover all three are far away, they get the envelope at about the same moment, and none ever wins.

## The options

Only the last was built. The others were set aside by reasoning.

| Who stands by | Why not |
|---|---|
| Whoever the client names | Bots that were not written for Halyard name nobody |
| Nobody, but make a copy cheap to receive | It still triples the bytes, and the budget would need refunds |
| The later stamp, with a rank to break near ties | It prefers the nearest validator. But near the edge of the tolerance each yields on some envelopes, and then both hold and both time out |
| The lower rank, at the first duplicate | A liar who only echoes a lane could then delay every cancel in it |
| **The lower rank, after a trial** | Chosen |

Each account ranks the lanes by a hash. A validator that sees a higher lane carry an envelope which it carried too holds back one more, on trial. If
another lane carries that one, the trader really sends there, and the validator stands by. No step depends on timing, and ranks have no cycles.

Since [bug 253](../../bugs/fixed/ordering/bug-253-held-envelope-is-overtaken.md), a trial is cut short by the account's next envelope, until it is clear that the copies go on.

An echo cannot pass the trial, since the liar never gets the held envelope. A failed trial delays one envelope by about half a second, and the
pause before the next doubles. Trials use envelopes without cancels, except while the network is full: an honest lane then sheds most others.

A held envelope waits for 450 ms plus the time that the other lane's batches now take to arrive. Whatever that lane does, the wait ends when the
*book* has followed a cut 750 ms later. Parked batches are now decoded for admission, which costs about a tenth of verifying them.
A standby gives an account up at the first useful cancel that the other lane misses, and for placements only after 5 s without any sign of it.

## Checking signatures late

In an overload the gate spent 24 to 31% of a small validator's CPU on signatures, mostly of cancels whose orders had been shed. Copies on standby are as
unlikely to be carried. Both are now kept unchecked, and checked if the lane is about to carry them. The gate's signatures then took 6%. Signatures
also became cheaper between those two profiles, so not all of that is due to this.

That opens three holes, and each is closed.

- **Forgeries could evict real envelopes.** Unchecked ones have their own room. When that is full, envelopes are checked at once, as before.
- **Forgeries could cost checks that no connection pays for.** Only a connection with eight good signatures and no bad one may use this, and one of its
  envelopes in eight is checked at once, at random. So a forger gets about one through for each good one.
- **A forger could use up a victim's rate.** An unchecked envelope is neither charged nor remembered by the gate.

What remains is that such a connection may be told "received" of a forgery. [The API's guide](../../../docs/api/submitting.md) says so.

## What was measured

Ten validators on one busy machine, at scale 0.05 with a signature for every message, and one run each. Half of them were frozen for 3 s, so that every account failed over.

| Copies | MB/s received: before the freeze, in the 10 s from its start, after | Fill p50 in ms: before, after |
|---|---|---|
| 1 | 0.77, 0.90, 0.76 | 484, 622 |
| 3 | 0.76, 1.13, 0.74 | 600, 704 |

**The price is latency.** The lane that carries an account is no longer the nearest. On the lab's round trips that should add about 40 ms on average and 115 ms at
worst. The table shows 80 to 115 ms, but the two runs met different load from other work.

Four validators on one core, at scale 0.06 with three copies. That fills the core before any trouble. The load was then 2.5 times as high for 5 s.
The table shows three seeds, with old and new running side by side.

| | Cancel p99 in the burst, ms | Accepted in the next 10 s | Accepted in the 20 s after that |
|---|---|---|---|
| Before (edad169) | 7,283; 10,832; 11,829 | 96%, 47%, 48% | 100%, 95%, 88% |
| After (bcc2036) | 3,285; 3,500; 5,766 | 97%, 98%, 69% | 100%, 100%, **70%** |

**The third run was caught in a new trap.** Standbys counted the placements that another lane had shed as their own demand. So every lane still looked overloaded
under the ordinary load, kept spending four fifths of its rate, and kept shedding. They no longer count, and [a lane spends all while blocks are prompt](short-blocks.md).
Of two more runs at that scale, one recovered and one stayed at 85%. That one had a p99 of 2.5 s even before the burst, so I take it that its core had no room.
At scale 0.05 both of two runs recovered.

`TestCopiesAreCarriedOnceHoweverSlowTheNetworkIs` gives three queues every envelope at the same moment, with gossip 1.5 s late, and requires that none is carried twice.

## What is left

- A lane whose batches reach the others late fails their trials, and does not yield itself if it ranks first. Its accounts are carried twice meanwhile.
- After a failover, two or three envelopes of each account are carried by all its validators before they agree again.
- Wallets' copies are still checked at once.
