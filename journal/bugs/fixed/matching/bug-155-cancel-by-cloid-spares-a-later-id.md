# Bug 155: a `cancelByCloid` called an order closed that rested under a higher ID

**Status: fixed.**

## How it showed

A tester of the clients found it with no fault of a node. One machine placed an order, which was confirmed as resting. Another, whose clock was 1.5 s behind, cancelled it by cloid.
The answer was "never placed, already canceled, or filled", and the order then filled. That breaks P86. A test showed the same words for a `modify` by cloid, and `success` if an older order had the cloid too.

## Cause

A cancel by client id rightly spares higher IDs (P60). The API took "it ended no order" to mean "no such order is open".

## Fix

Before it answers, the API looks for an open order with that cloid and a higher ID (`hlapi/spared.go`). No block takes an ID that is more than `nonce_ahead_us` ahead of its time, so the outcomes of the last few blocks show every such order, and no book is needed.
If there is one, the item is an error with the code `nonce_too_old`, which names the order and lacks Hyperliquid's words. If the cancel ended nothing and this node lacks some of those outcomes, the item is `unknown_outcome`.

A maker may cancel a quote and at once place the next under the same cloid. That quote is meant to stay, so it must not make the bot cancel again.
An order therefore counts only if it was open before the cancel's block. If the cancel has ended another order, it counts only if it was open before the cancel reached this node.
An order that was not yet answered, and has a later nonce than its cancel, cannot be told from such a quote.

## Cost

Each request that cancels by cloid reads the account's outcomes in about the last 5 s of blocks. That was not measured, and grows with `nonce_ahead_us`.
For about 5 s after a gap in a node's outcomes, such a cancel that finds nothing is called unknown. If one finds nothing, and a new quote has overtaken it by a block, its error names that quote.

## Tests

`TestACancelByCloidNamesAnOpenOrderThatItsNonceDoesNotReach`, `TestAModifyByCloidNamesAnOpenOrderThatItsNonceDoesNotReach` and `TestACancelByCloidIsNotCalledTooLateByAValidatorThatMissedItsOrder` in `internal/serve/hlapi` fail without the fix.
`TestACancelByCloidIsNotFaultedForSparingANewQuote` is their control. The tester's script was run again, and found the promise kept.

## Attempts to break the fix

The first tester's script ran on four validators, and both cancels from the slower clock named the order that they had spared. The search of the last blocks was read, and no hole was found. The three tests fail with the fix undone.
