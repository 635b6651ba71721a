# Bug 1920: the screen pays twice after a reload

**Status: fixed.** Found by trying the screen as a new user would.

**How it showed.** A transfer or withdrawal that was on its way left no trace after a reload, so it was sent again and both were paid. One that never happened was never reported.

**Cause.** What a dialog had sent was only in memory.

**Fix.** [Every payment is saved before it leaves](../../../decisions/screen/payments-in-flight.md).

**Tests.** The first four of `web/test/payments.spec.ts`, and for an order `web/test/orders.spec.ts`.
