# Bug 3924: an account's actions commit out of order across a failover

**Status: open.** A review of the project's own record found it.

**How it shows.** A trader sends one bid to a validator that is then cut off, and the next to another. The second commits first, and has the better place in the queue. N80 no longer promises that order.

**The cause.** An envelope does not name the one before it, so the second validator cannot know that it should wait.

**What was tried.** [Bug 253](../fixed/ordering/bug-253-held-envelope-is-overtaken.md) cured the case of one validator. Nothing more was built.

**Why no rule for today's envelopes can fix it.** Until the first validator is back, the others see just what they would if the first bid had never been sent. They must serve that trader, so the second bid commits, and may fill. To slip the first ahead of it later would mend only the place of one that still rests, and to drop the first would lose an order that was received.

**What an envelope that names its predecessor would give.** The second bid would then wait, or be refused, for as long as the first is cut off. A trader can have that today, by waiting for the first one's outcome, or by sending both again to the second validator on one stream. So the new field would be a convenience, and every stock client would lack it.

**The test.** `TestAnAccountsOrdersKeepTheirOrderAcrossAFailover` is the expected failure. It gives the matcher the two envelopes in the order in which their lanes would bring them.
