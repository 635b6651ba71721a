# Bug 821: a transaction that the endpoint refused counts as sent

**Status: fixed.** Found by the test of the bridge. After an HTTP 429 with no `error` member, `bridge deposit` and `bridge lock` waited for a transaction that no node had.

**Cause.** The status was ignored, and no result was needed.

**Fix.** An answer needs a 2xx status and a result, and null is no number. A send needs its own hash back, or the node's word that it has the transaction. A busy node is asked three times.
While a transaction is awaited, the same bytes are sent again if its nonce is free, and the wait ends if a final block has given that nonce to another.

**Tests.** `TestAnAnswerNeedsAGoodStatusAndAResult` and `TestCommandsOutlastSendsThatAreRefusedOrLost`.
