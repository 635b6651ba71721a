# Bug 1461: a withdrawal holds back the cancel that is sent with it

**Status: fixed.** Found by the third test of clients. The fix of bug 1238 caused it, and no release had it.

**How it showed.** In a halt, `send(cancel_all, withdraw)` threw `catching_up` and cancelled nothing. With no fault the cancel was signed a second late, and removed the bot's next order.
For an owner of 80 subaccounts, 40 withdrawals at once took 6 s, against 0.25 s in 0.2.0.

**The cause.** Both SDKs checked the payee, by queries about the present, before they signed anything. Each withdrawal repeated all the queries.
The TypeScript client also kept its thread for about a second while it derived the owner's subaccounts.

**The fix.** All but the call's payments are signed and sent before the check. If it fails, the payments' tickets end with its error. Checks that wait together share one set of queries,
which begins after each of them asked, so none misses a new key. The derivation yields every 8 ms.

To hold back all that moves money was the first design. But an order would then have been placed before the change of leverage in its own call.
To sign the withdrawal at once and hold its envelope would give it an old ID, and an account action that others have overtaken can be refused.

**The cost.** Such a call is two envelopes, and its payments may commit a block after its orders. A withdrawal to an address still fails in a halt.
A refusal of the owner's own address now waits for all the queries.

**The tests.** `TestACancelDoesNotWaitForTheCheckOfAWithdrawalBesideIt`, `TestWithdrawalsThatAreCheckedTogetherShareQueriesAndMissNoNewKey`, and the TypeScript client's halt.test.ts and ownpayee.test.ts.
