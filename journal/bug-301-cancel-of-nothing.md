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
| Answer `orderStatus` with `unknownOid` | It was tried, and a test rightly failed: a bot whose early order was overtaken is promised `canceled`. That answer now has the reason and an explanation |

The cost is that a modification which comes a whole block ahead of its early order loses that quote, and is told so.
