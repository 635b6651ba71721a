# Bug 1113: a stock client stays deaf in a decreed market after its node has caught up

**Status: fixed.** Found by the test of protocol 3 and of Hyperliquid's feeds.

**How it showed.** A wiped validator refused `l2Book` of a listed market with `unknown_market`, and the client dropped the subscription for good.

**The cause.** The coin was looked up before the height was confirmed.

**The fix.** That of bug 1075, which has the same cause: the refusal is `catching_up`, and closes the socket.

**The test.** `TestANodeThatIsBehindDeniesNoCoin`.
