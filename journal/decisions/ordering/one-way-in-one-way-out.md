# Admission has one way in and one way out

Status: current. It replaces the trust in wide cancels of [the work budget](work-budget.md).

## The problem

Six finds had two causes. The lane answered first and decided again later, so it lost payments and orders in silence
([3025](../../bugs/fixed/ordering/bug-3025-received-payments-were-dropped.md), [3041](../../bugs/fixed/api/bug-3041-a-dropped-order-blocks-cancels.md), [3908](../../bugs/fixed/ordering/bug-3908-a-crash-loses-received-payments.md)).
And cancels that end nothing took the lane ([3020](../../bugs/fixed/ordering/bug-3020-mass-quotes-stop-trading.md)) and the processor ([127](../../bugs/open/bug-127-starved-hosts.md)).

## The rules

| Rule | It replaces |
|---|---|
| An envelope that was taken whole enters a lane or goes through `drop`. Its receipt waits for one of the two, for up to 1.25 s | Four places that let go in silence |
| An account action is refused at the door or carried, and is called received once a block has it | `wasShed`, and the exceptions for payments that are sent alone |
| An urgent cancel claims the orders that it reaches, and needs one that is not claimed | `onTrust`, `giveBack`, `forgive`, and claims by the tenth of a second |
| A kept cancel sleeps under its order's key. A signer's newest wide cancel takes the place of its older ones | The scan of the shelf, `news` and `newestSettingsFirst` |
| Accounts take turns by work. An order waits only for the debt from before it | Turns by envelope, and waiting until the lane is solvent |

## What was weighed

- **A slot in the urgent queue for each scope** was the first plan. It bounds what waits, but not how fast cancels pass while nothing waits. Claims bound both, so the slot is only on the shelf.
- **A count or a range of the orders on their way** would have been cheaper than a list of their IDs. But a replayed old cancel could then use up the priority of the true one.
- **The allowance for settings stays,** since no order pays for a setting. So does the higher debt limit of a deposit or a revocation, which is what lets it in when orders are refused.
- **Urgent debt beyond a second is still forgiven.** To keep it with its account would stop makers from quoting in the pause after a halt, just when they have cancelled most. The door counts the urgent queue instead.
- **Floors could assure a payment** as they do a cancel. But a halt can make a payment too old for the block that reads it, so the receipt waits for the block.
- **To hold an order's receipt for all its 5 s** would outlast the 2 s that clients wait.

**A wrong guess.** Exact claims were expected to end bug 3020. In its test a payment still waited 5 s, behind an order of its own. Makers' envelopes that were rightly urgent kept the lane in debt, and no order could leave until it was out of debt.

**A slip.** Once payments waited for their block, a deposit that was credited already got `unknown_outcome` and not `replayed`, which the bridge relies on. The bridge's tests found that.

## What it costs and gains

These were taken twice on a busy machine, with the old code and the new in turn.

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkTickWithIdleCancels`, a second of ticks with 1,000 kept | 72 and 82 µs | 13 and 19 µs |
| The same with 100,000 | 9.3 and 8.2 ms | 0.020 and 0.021 ms |
| `BenchmarkSummary`, for each message in any lane | 372 and 314 ns | 602 and 463 ns |

So the list of orders on their way takes 2 to 3% of a core at the peak.

`overload-and-halt.toml` ran at scale 0.15, on four validators that shared two cores, with the lab on two others. Each row is one run on a busy machine. At scale 0.3 with all on four cores, the lab's own clients were 35 to 46 s late, so those runs say nothing.
"Before" already took quotes in the pause. Even here the lab was late by up to 4 to 16 s in the overload, and by different amounts, so the rows had unequal loads.

| The lab's clients | Validators | Fills a second in the overload | Stale in it | In the next 10 s | The next 30 s | The halt | The last phase, and how much of it was accepted |
|---|---|---|---|---|---|---|---|
| Give a cancel up after 15 s | Before | 188 | 0.44% | 6.6% | 1.5% | 0.70% | 0.07%, all |
| | After | 649 | 0.065% | 11% | 0.10% | 0 | 0, all |
| Send it every 2 s until it has an outcome | Before | 291 | 2.0% | 16% | 6.9% | 1.6% | 0.20%, 90% |
| | After | 165 | 0.73% | 0 | 4.1% | 0.59% | 0.33%, 69% |
| | After, with [a refusal](refuse-cancels-of-long-gone-orders.patch) | 153 | 0.62% | 9.7% | 3.7% | 0 | 0.02%, 92% |
| Back off until they see the order rest, as they now do | After, with later fixes of other parts | 173 | 0.087% | 7.0% | 0.04% | 0 | 0, all |

In the first two rows, reviewing kept cancels fell from 16% of the processor to 0.8%. The useful cancels that were never called received fell from 290 to 2, and all of those were answered `unknown_outcome`.

**Clients that resend without end keep an overload going.** A cancel of a shed order gets no outcome while the validator is busy. With such clients the new validators read nearly twice as much, had fewer fills, and broke `trading` with a gap of 25 s, where the old ones had one of 11 s.
The patch has a busy validator refuse a cancel whose order is too old to be placed. The network then recovered. But the refusal is false for a wallet's order with an old ID, and the lab counted 27 such refusals against it, though their orders had ended. So the clients back off instead. With those no promise broke and no useful cancel was refused, though blocks were cancel-only for half of the overload.

## What is left

- A stream's envelopes are still dated from their reading. When the gate is the bottleneck they wait inside the node, which sees that. When the reader is, the wait is in buffers that HTTP/2, TLS and the sender hide, and no sound test for "empty" was found. Only the nonce shows that wait, and it counts only in an overload or a halt.
- One small order still buys priority for one envelope of any weight. That was read, and not tried.
