# Bug 1075: a node that is behind tells queries and streams that a decreed market does not exist

**Status: fixed.** The check of the record against the promises found it. While a wiped node caught up, it answered `unknown_market` of a market that a decree had listed.

**Cause.** Both APIs looked the name up before they confirmed the height.

**Fix.** A name that is unknown is looked up again once the height is confirmed, and the call gets `catching_up` if it cannot be.
A socket's subscription whose coin has appeared meanwhile is refused with `catching_up`, so that the client subscribes again. To join late could miss the events of an action that was sent after it.

**Cost.** A mistyped name waits for one round of confirmation.

**Shown by** `TestANodeThatIsBehindDeniesNoMarket` and `TestANodeThatIsBehindDeniesNoCoin`.
