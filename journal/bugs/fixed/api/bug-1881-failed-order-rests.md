# Bug 1881: an order that was reported as failed rested afterwards

**Status: fixed.** Found by running Hummingbot through a stall of 9.5 s. Six of its quotes still rested after it had cancelled all and stopped.

**Cause.** After 8 s a node answered 504, `unknown_outcome`. That was true and documented, but a stock bot takes any such answer for a failure, and forgets the order. The next block placed it.
A node that missed a block, and an observer that lost its upstream, gave the same answer sooner.

**Fix.** The answer to an order or a payment is held until a block has decided it, or none can (`hlapi/hold.go`). None can once its window or its `expiresAfter` has passed, a reset has voided it, cancels have used its IDs,
or its account's horizon has passed it for good. The history then says whether an earlier copy took effect. A node that has missed the order's block answers from its book.

Holding alone leaves a client with no answer for as long as the stall lasts. A node cannot go by its own clock, since a block that was cut in time can commit any time later.
The first run of the case's script showed that: it ends its stall only after the answer, and so waited for ever. But its order came 300 ms into the stall, and need never have been sent.
So while a block is overdue, an order over HTTP first waits for that block or for a quorum's word, and is otherwise refused with nothing sent (`hlapi/pulse.go`). That delays only orders that come while a block is late, and at most until it comes. The delay was not measured.

A run through an observer showed one more case. Its upstream shed an order after a stall of 70 s. The observer cannot trust that refusal, and held the answer for 201 s. It now offers such a request again, at pauses that double up to 12 s.

To drop the order at 8 s was the other way. It cannot be done: other validators have the signed request, and only the trader can sign its cancel.

**What is left.**

- A lost order of a wallet that then stays idle, such as one that a lane took and later shed, is held for 330 s, since [its nonce may be a counter's](../../../decisions/ordering/nonces-that-count.md). A client with a timeout of its own still gives up.
- A modification of which a busy node took only the cancel is called unknown at once. Only a liar would place its order, and to hold it would stall the maker's next cancels in clients that send one request at a time.
- A node that is stopping says unknown.

**Tests.** `hlapi/hold_test.go`, over HTTP and the socket, at a validator and an observer.
