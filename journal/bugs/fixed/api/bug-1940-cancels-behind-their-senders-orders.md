# Bug 1940: in an overload, cancels waited for seconds behind their senders' orders

**Status: fixed.**

## How it showed

`overload-and-halt.toml` at scale 0.2, on four validators that shared four cores, had 1.1% of stale fills in its overload. All were of cancels with no receipt. 0.2.0 had none in its one run.

## Two wrong guesses

- **That receipts which wait for cancels fill the stream's window.** The lab may have 4,096 requests unanswered, and a stream 65,536 receipts. The most that waited was 49,000, and neither side stopped.
- **That the pause after 64 refusals held the stream.** It can, and is mended too. But it took no time in the samples that were read.

## Cause

A build that logged each stream's times once a second showed it. A validator that is short of processor time checks about 3,000 envelopes a second of its busiest stream, since streams take equal turns.
That stream brought more. It was admitted in the order sent, a lot took up to 4 s, and its oldest envelopes were 6 to 9 s old. Yet over half of its orders were accepted.
The lane sheds by what it is offered and by its backlog, and cannot see a queue in front of the gate.

## Fix

A cancel could wait behind four things on its own stream, and now waits behind none for long.

| It waited for | Now |
|---|---|
| The signature checks of earlier orders | An envelope that has waited 0.3 s is treated as in an overload (`gate/backlog.go`). Its orders are shed. Its cancels are checked if they end an open order, and otherwise kept unchecked |
| The writing of receipts, and on a session of blocks | Receipts have a goroutine of their own (`api/pipeline.go`) |
| At an observer, the upstream's verdict on the lot before | That goroutine waits for it |
| A pause of 5 ms for each refused order beyond 64 in a row | One credit of 65,536 refusals, whatever their cause. That is what replays had already, and a call of `Submit` has no pause at all |

None of this needs a new client. Receipts out of order came with it, but were not the cure.
On four validators across regions, at scale 0.02, an order with no cancel in its envelope then had its receipt in 5 ms (p99 11), and a cancel in 211 ms. The lab at first gave 199 ms for orders, since it counted those that share an envelope with a cancel.

| Set aside, by reasoning | Why |
|---|---|
| Two queues, with cancels first | Over half of the envelopes have a cancel, most of orders that were shed, so that queue backs up too. And it would part a replacement from the order that it names when nothing is wrong |
| Shed all streams' orders while any stream is late | One flood would then shut out everybody's orders |
| A second socket for cancels | Released clients would gain nothing |

## The second cause

With all four validators on one core the fix alone gained nothing. The busiest stream still passed 2,000 envelopes a second, though most were shed. It took them in turns of 256, and on a starved host each turn waits about 120 ms for the check, however few signatures it has.
Now only envelopes that need a signature check count towards a turn (`gate/turns.go`), and that stream passes 4,000 to 6,000.

Two thirds of a stream's time then went in steps that take the gate's lock, whose holder waits for the lane's. [Asking the lane without that lock](ask-the-lane-without-the-lock.patch) changed neither that nor the stale fills in its one run, and was not kept.

## What was measured

Three cores of a busy machine were to be had, so **the run at scale 0.2 on four cores was not repeated.** These have fewer cores and a smaller scale, with `GOMAXPROCS=2`, seed 14 and the lab on the other cores.
The figures are the stale fills of the overload, and then of the 10 s after it. Each is one run. Only those marked * played the whole file, and they had none in the later phases. "Both fixes" has the round's other changes too.

| Validators' cores, scale | a55afadd | The first fix | Both fixes |
|---|---|---|---|
| Two, 0.1 | 0.53% and 0; 0.057% and 0 | 0 and 0, with a55afadd's clients | |
| One, 0.05 | 0.011% and 0 | | 0.008% and 0 *; 0 and 0 |
| One, 0.07, which is 1.4 times that load for each core | 0.81% and 0.86%; 0.89% and 0.14% | 0.70% and 0; 0.11% | 0.071% and 0.065%; with floors, 0.045% and 0; 0 and 0 |

- At 0.07 the run with the patch above had 0.15%, so the margin there is thin. A wait of 0.6 s in place of 0.3, with the first fix alone, gave 1.2% and broke `trading` once.
- In the last row a55afadd accepted 17% and 39% of the messages, and both fixes 31 to 33%.
- One run of the first fix at 0.1 * was no overload, since the machine had gone quiet.
- In five runs the lab had too little processor time and was seconds late, so they are left out. At 0.125 on two cores, the phases of both fixes had no stale fill but for 2 (0.31%) after one overload, and a55afadd's had 0.067%. At 0.1 a55afadd had 10.9% after its overload. The fifth, at 0.2, was stopped.

**At full size,** on 4bc97414, the whole file later ran twice at scale 0.2, with four validators on four cores and the lab on six others. No phase of either run had a stale fill in its figure, and there was no violation.
The checker counted 7 and 5 in the whole records, of 95,402 and 122,831 fills, none with a receipt. Where those fell was not traced. The overload made 47% and 75% of its ideal fills. a55afadd was not run beside it.

**What is left.** A stream's cancels still take equal turns with other streams' orders. At 0.07 the busiest stream still waited up to 4 s at times. To have all orders give way then would need a sign of lateness that a flood cannot make.

## Tests

`TestACancelDoesNotWaitLongBehindItsSendersOrders`, `TestACancelDoesNotWaitForTheClientToReadItsReceipts`, `TestACancelDoesNotWaitForAnUpstreamsVerdictOnEarlierOrders`,
and `TestACancelDoesNotPayForItsSendersRefusedOrders` failed on the code before, where the cancel was published after 3, 5, 1 and 5 s.
`TestWhatIsShedDoesNotUseUpItsSendersTurns` failed before the second fix. `TestABacklogCostsSignatureChecksOnlyForCancelsOfOpenOrders` has what becomes of each kind of envelope.
