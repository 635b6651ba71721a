# Resending cancels, and backing off from orders

Status: current.

## The problem

Validators now [shed orders and not cancels](../ordering/work-budget.md). That helps only if the client does its half. Reading the Go and TypeScript
clients showed that they did not. These faults were found by reading, and were not measured on the old code.

- An envelope was sent again only when a *block* had gone by without it. So nothing was resent in a halt, which is when the validator
  that holds a cancel is most likely to die with it. After 30 s the ticket gave up, and said "send another".
- `overloaded` sent the envelope to every validator in turn with no pause, and then round again, for 30 s. Each refusal made more load,
  and an order could be placed half a minute after the trader had decided on it.
- `placements_shed` was taken for a plain refusal, though the cancels had been received.
- In Go, resends ran one at a time, so a validator that sat on one held up all the others.

## What was built

One outbox replaces the two paths for first sends and resends. It does no I/O, so its tests run a 100 s halt in milliseconds.
[The guide](../../../docs/api/clients.md#what-they-send-again) has its rules. These were the choices, all made by argument:

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to resend a cancel that shares an envelope | Sign it apart | Resending the envelope places stale orders, and ties the cancel to their back-off |
| Under which ID | A fresh one if it names one order, and otherwise its own | A cancel of a market reaches all lower IDs, so under a fresh one it removes the quotes that were sent with it |
| When such a cancel's nonce grows old | Sign it again, unless it would then reach a later order | Always doing so could remove a stop that was placed afterwards |
| Whether Go's `Send` waits out a back-off | No: `Ticket.Received` does | A bot with one goroutine could not cancel meanwhile |
| Whose back-off | The client's | With one for each envelope, a maker's new quotes would go on arriving at the full rate |
| A cancel that two validators refuse | Sent on until its nonce is too old | Both may be lying; but a revoked key must not resend for ever |

A replacement whose cancel alone was carried out never gets an outcome. Its ticket need not wait 30 s for that: once the old order has
ended without it, no block can place it.

## Hyperliquid's API

It had four ways of its own to refuse or delay a cancel.

1. In a halt it refused a modification whole. It now passes on the cancel.
2. With its table of waiting requests full, it refused cancels. It now passes them on and does not wait for their block.
3. A socket was not read while 1,024 of its requests waited, and was read at 100 messages a second once its orders were being refused.
   Cancels sat behind those. Orders beyond the bound are now refused at once, and such refusals have a limit of 5,000 a second.
4. Each refused order cost its connection a credit for checking signatures, and a shed modification did too. So an overload used up the
   credit that cancels needed. Cancels and modifications now have their own.

One remains. A request over HTTP holds a call, and on HTTP/1.1 a connection, for up to 8 s in a halt. The port has 32,768 and 8,192 of
those, and it turns callers away before it can know whether they cancel.

## Measured

`go test ./cmd/halyard -run CancelsGetThrough -v` uses four validator processes on one machine. The figures are from one run.

| Trouble | The cancel's proven outcome came |
|---|---|
| The first validator says "received" and drops it | after 2.2 s |
| The account has just sent 16,384 orders, far past its rate, and the cancel shares an envelope with 127 more | after 0.28 s |
| Three validators are frozen for 6 s, and the one that took the cancel is killed | 0.29 s after the three woke |

The same test sheds a replacement at a validator whose lane has stalled.

### In an overload

A trial that is not kept pinned four validators to two cores of a busy machine. For 20 s, 24 Go clients each tried to send an envelope of
20 IOC orders every 2 ms, without waiting. Another client cancelled 100 resting orders, each in an envelope with a new order.

The first outbox sent everything that had piled up as soon as a back-off ended. The second has a window: one envelope after a refusal,
and one more for each receipt. All 100 cancels got their proven outcome in every run. These are their times, in seconds:

| Outbox | Median, in three runs | 90th percentile | Slowest |
|---|---|---|---|
| No window | 2.3, 3.4, 1.2 | 4.7, 6.2, 5.8 | 5.3, 6.8, 7.6 |
| A window | 0.6, 1.0, 1.5 | 4.9, 2.4, 2.5 | 6.6, 3.2, 3.7 |

The runs are noisy, since other work shared those cores, but the window was better in most and was kept. With all four validators on
one core and no window, the cancels all got through too, but took 15 s at the median and 22 s at worst. Where that time went was not found.

## Two browser tests

The test of a halt required that an order sent during it would fill. That is the stale fill which cancel-only blocks prevent, so it now
requires the drop. The forgery test failed by a race of its own. Its liar spoiled the commit beside a fill and served a good one with the
block, and a page that checks the good one first is right to call the fill final. The liar now spoils both.
