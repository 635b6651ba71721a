# Bug 829: a transfer to the treasury's address opens an account that nobody can spend

**Status: fixed.** The fix is part of protocol 3, so a running network has it from its decree on. Found by the test of the trading core.

**How it showed.** The transfer was `done`, and the treasury stayed as it was.

**The cause.** Histories publish the address, but only the insurance fund's was known to payments.

**The fix.** One function names the fund at an address, for transfers and deposits alike. To refuse would also have done for a transfer. But a deposit has been paid already, and a decree can give it back from the treasury.

**The cost.** Money that reached the address under protocol 2 stays in its account.

**The tests.** `TestMoneySentToTheTreasurysAddressReachesTheTreasury`. Random blocks find it too: `TestLedgerAgreesWithModelAtTheEdgesOfDecrees`.
