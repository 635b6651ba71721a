# Bug 1002: after a fast clock is put right, an old cancel of all is signed again over later orders

**Status: fixed.**

The test of clients and connectors found it. A cancel of all from a clock 20 s ahead was refused. The clock was put right, the bot placed an order, and the client's next copy of the cancel removed it.

**Cause.** `mayRenumber` took a higher ID to mean "signed later", which is false once IDs have gone back with the clock.

**Fix.** Before either client signs anything new, it gives fresh IDs to the cancels whose IDs are above the signer's next. Tickets also have serial numbers, by which "later" is judged.
If a later order has a lower ID all the same, as one signed outside `Send` can, the cancel is sent no more and ends with `no_outcome`: it would become valid in time, and reach that order.

A lying validator that kept the first copy can still carry it once it is valid. No client can take back what it has signed.

**Cost.** One more pass over the outbox for each send.

**Tests.** The two `TestACancelOfAllFromAFastClock...` in `client`, and the first one's namesake in `sender.test.ts`.
