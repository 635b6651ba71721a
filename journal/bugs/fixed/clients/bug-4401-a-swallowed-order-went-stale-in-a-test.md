# Bug 4401: a swallowed order went stale in a test

**Status: fixed.** The CI run found it, on a loaded machine. The fault was in the test's set-up.

**How it showed.** "An order that a validator swallows goes to another", in `devnet.test.ts`, failed once after 30.3 s. The order was `dropped`.

**Cause.** The test assumed that its devnet never halts. An order is offered for 5 s. The client finds out after 2 to 4 s that an order was swallowed, so one or two offers remain. If the devnet stalls then, the next validator does not answer, or says `overloaded`, when the order is already stale. It is offered no more, [as documented](../../../../docs/api/clients.md#what-they-send-again), and its ticket ends when its nonce is 30 s old.

Twelve such orders were sent 0.2 s apart, and then all validators were paused. With no pause, or one of 2 s, all rested. With 3.5 s, 7 had no outcome in 12 s, and with 5 s, 10. CI's log has no trace of the validators, so a stall there is inferred, from the 30.3 s.

**A wrong guess.** A `staleAfterMs` of 60 s saved no more orders, since validators too refuse one that a halt has held up (`heldUpOrders`). Both rules are meant, so neither client has changed.

**The fix.** The test signs one more order, through the same liar, only if the first ended with `nonce_too_old` and proved headers show over 2 s between two cuts within its 5 s. On a chain that does not halt it asks what it did before, with the same limits. It also shows the reason if it fails.

**Tests.** That one, and a new one in `outbox.test.ts`, which pins the block that causes the resend.
With the validators paused for 5 s, the first order was dropped as in CI, and the test passed. With no pause and a client that does not resend, it failed, with no second order.

**A likelier cause** came to light in the next run of CI: [a rule that refused late quotes](../../open/bug-127-starved-hosts.md#with-late-quotes-refused) on full cores, which has been undone.
