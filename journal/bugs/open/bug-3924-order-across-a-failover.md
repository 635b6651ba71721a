# Bug 3924: an account's actions commit out of order across a failover

**Status: open.** A review of the project's own record found it.

**How it shows.** A trader sends one bid to a validator that is then cut off, and the next to another. The second commits first, and has the better place in the queue. N80 no longer promises that order.

**The cause.** An envelope does not name the one before it, so the second validator cannot know that it should wait.

**What was tried.** [Bug 253](../fixed/ordering/bug-253-held-envelope-is-overtaken.md) cured the case of one validator. Its argument that no more is possible holds only for today's envelopes. One that names its predecessor was not built.

**The test.** `TestAnAccountsOrdersKeepTheirOrderAcrossAFailover` is the expected failure. It gives the matcher the two envelopes in the order in which their lanes would bring them.
