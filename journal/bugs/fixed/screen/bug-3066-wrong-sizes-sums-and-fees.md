# Bug 3066: the screen gave wrong sizes, sums and fees, and never said how a vault's request ended

**Status: fixed.** The test of the screen found these.

| How it showed | Cause | Fix |
|---|---|---|
| A scale down to 6,700 was questioned as "as little as 51,175" | It took the first far order | It takes the farthest |
| A click in the book turned a stop into a limit order | The click always chose that type | It sets the type's own price |
| A reduce-only order was listed as 0.05 while 0.01 rested | Blocks cut such orders, and an outcome has no size | The form signs only what can rest beside the others, and says so. Edit and Reduce refuse more. All warn if others would be cut |
| "The vault has the request" stayed, however that ended | The banner ended with the block's outcome | It follows the account's history, and tells what was paid, taken off, kept or given back. Transfers names a deposit that came back |
| A withdrawal of $300 paid $295.53, and one of $298 paid $300 | The dialog ignored the commission, and the rule of $5 | It shows what arrives, and Transfers shows the commission |
| The fee left out a builder's | The form never read the approvals | It adds the rate of the browser's key |
| Profit left out vaults in silence | | The card says so |
| "Deposits go on" and "15 s", in a pause | | Both name the pause |
| Exits showed a gain on an order that only reduces | They were valued on the whole order | They are valued on what it opens, with a warning if that is nothing |
| A sell stop with a limit of 590,000 expected 60,000 | The limit was ignored | It is the expected price, with a warning |
| A closed vault was "no such vault", and its leader's settings were not shown | | The page shows both, and the last payment |
| Another tab's transfer closed a draft | The form ended with any payment of its kind | It ends only with its own, or one equal to its draft |
| "Sign in your wallet" in a halt, with nothing asked | The label was shown until the signature | It shows while a request to the wallet is open |
| Adding a key again changed its expiry | | It takes a tick |
| "Do not reload" went in a halt | The client came back to that validator in its round, which passed for a recovery | It stays until the validator serves the page |
| A rate of "0.0000%" beside a payment | Four decimals of a rounded rate | Four digits of the exact one |

## What it cost

The order form asks for the account's approvals every 5 s, and for its orders while Reduce only is ticked. A reduce-only scale is fitted at its worst price, so among other such orders it may be smaller than could rest.

## Tests

`previews.spec.ts`, `vaults.spec.ts`, `halt.spec.ts`, `words.spec.ts` and the last of `payments.spec.ts`. No test waits the 15 minutes after which a deposit goes back: `words.spec.ts` rewrites a validator's answers for that.
