# Bug 2140: The lab's preload waited for requests that a failed connection had lost

**Status: fixed.** It was in the lab.

## How it showed

Two starts of a55afadd on 60 machines failed in the preload. In the first, 3,750 orders that were sent to one validator had no receipt, and were never sent again. That host had lost a quarter of its time to other guests.

## Cause

When a connection failed, an account sent again only its requests of the last `failover_ms`, which is 2 s. That is the format's rule for the load, where an order that is lost counts against the network.
But the preload ends only when every order has been answered, so one older request was enough to hold it up for good.

**Why the connection failed is inferred, since the lab kept no reason and those logs are gone.** A validator that cannot confirm that it is current first waits, and then ends every stream of orders with `catching_up`,
leaving what it has read without receipts (`turnAway` in `internal/serve/api/pipeline.go`). That is as designed: a client is to send it all again. A starved host falls behind in just this way.
3,750 orders are 1.5 s of an average validator's share of the preload. The other ways to end a stream need a stall of 10 s or more.

## Fix

In the preload an account keeps every request until it has a receipt or a refusal, and sends those again on its next connection. The progress line now says why a connection failed.

## Tests

`TestThePreloadSendsAgainWhatAFailedConnectionNeverAnswered` in `lab/run/play` has a validator end a stream in that way. Without the fix, the preload gave up after a minute with 138 of 200 orders answered.
