# Bug 3025: a living validator dropped payments that it had called received

**Status: fixed.** Found by the check of clients' records.

**How it showed.** A transfer beside an order was lost in a halt of 8 s, and its bytes were then answered `replayed`. A transfer that was flagged as a backup was lost when its validator was cut off for 9 s.

**Cause.** Only an envelope with nothing but account actions was spared when it had waited long. A backup was judged afresh when its hold ended, and that verdict went to nobody. The gate remembered both as received. The lane's writer also lost a revocation beside a cancel when it began a new run.

**The fix.** An envelope with any account action is refused at the door or carried whole. It is never held for another lane. It is refused while orders are held if it has an order that could trade. `Envelope.Essentials` says what a new run or a state sync carries again. The gate no longer calls a dropped envelope a replay. See [the decision](../../../decisions/ordering/one-way-in-one-way-out.md).

**Cost.** A payment that is sent to two validators is carried by both. An order beside a payment can enter the lane after more than 5 s.

**Tests.** `TestAPaymentIsNeitherHeldAsABackupNorDroppedWithAnOrder`, `TestAnAccountActionOutlivesAStateSync` and `TestAPaymentOutlivesTheRunThatLostAFork` were seen to fail without the fix. `TestEveryEnvelopeThatWasTakenIsCarriedOrDroppedAloud` holds the rule over seeded trouble. Both scripts that found it now pass, and so do their controls.
