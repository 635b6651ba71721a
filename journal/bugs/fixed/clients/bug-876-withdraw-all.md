# Bug 876: a withdrawal of "all" is refused while money is withdrawable

**Status: fixed.** The fix is part of protocol 3, so a running network has it from its decree on. Found by the test of the trading core.

**How it showed.** `GetAccount` gave 989.9545 as withdrawable, and "all" got `below_minimum`.

**The cause.** The block took all that margin allowed. The answer also left the least deposit, and kept to the hourly limit.

**The fix.** Both use `largestPayment`. If that is 0, the refusal is the one that it was.

**The cost.** None.

**The tests.** `TestAWithdrawalOfAllTakesWhatTheAccountShows`. Random blocks find it too: `TestLedgerAgreesWithModelAtTheEdgesOfDecrees`.
