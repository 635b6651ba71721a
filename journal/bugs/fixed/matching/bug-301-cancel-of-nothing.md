# Bug 301: a cancel of an order that the account never had said `success`

**Status: fixed.**

## How it showed

A cancel that left out its `vaultAddress` got `success`, while the subaccount's order still rested. The same slip in a modification placed a second order, in the owner's account.

## Cause

A recent ID that was never used was taken for an order on its way. That is right for native clients, which choose their IDs. Hyperliquid's clients learn an ID from a block, unless they use early acknowledgements.

## Fix

From protocol 2, such a request still uses the ID up, but the outcome has the reason `order_closed`, and a modification places nothing. The answer is "never placed", with `inForce`. An order in the cancel's own block counts as found, in either order.
`hlapi/unknown_order_test.go` fails without it.

| Option | Why not |
|---|---|
| Change only the answer | It needs the order's terms, so cancels would wait for the book. Nor does it stop the second order |
| Refuse the cancel and leave the ID free | A replay of it would still cancel the order once that had come, which is [bug 170](bug-170-refused-cancel-acts-later.md) |

The cost is that a modification which comes a whole block ahead of its early order loses that quote, and is told so.

## Attempts to break the fix

`orderStatus` still said `canceled` for the owner while the subaccount's order rested. That had been kept on purpose, since a bot whose early order was overtaken by its cancel was promised that word.
No node can tell the two cases apart. A reviewer who did not write the fix chose the answer that is true of both: `unknownOid`, with `inForce` to say that it is final. The changelog has the step for such bots.

The cancel could instead leave a mark and no outcome, so that only an order which does come is `canceled`. That was not built: a modification would then have no way to say that its cancel is in force.
The native `GetOrder` still shows the outcome as it is, `cancelled` with `order_closed`. Only the tests of `hlapi` were run for this.
