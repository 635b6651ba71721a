# Bug 1924: the screen promises a payment, hides a liquidation and takes a mistyped key

**Status: fixed.** Found by trying the screen as a new user would.

| How it showed | Fix |
|---|---|
| With no wallet, a receipt said "The bridge will pay it" of one that was paid or returned | It says that this is unknown |
| A return was listed as a deposit | The contract names it. With no wallet, a deposit of an earlier withdrawal's amount is said to be either |
| Add a key took the zero address, one's own, and a wrong checksum | Each is refused by name, and so is an account's address for a wallet's key |
| A liquidation was silent | A banner, from the history, which is asked when the balance or a position changes. A session would have proved it, but costs each idle page a socket and misses what came while it was closed |
| "2.500" sent $2.50, $0.004 read "$0.00", and the $10 minimums came after signing | That form is refused, amounts are shown exactly, and the minimums are checked first |
| A declined deposit hid later mistakes | Typing clears it |
| A withdrawal's fee looked like a transfer to a stranger | It is named, in the table and the export |
| Exports shared one name, and nothing said that history ends | The name has the days, and a note gives the 30 days |
| Changing the size's unit emptied the field, and the unit was forgotten | Both are kept. A size that is typed in another market keeps its own unit |
| A move gave three notices, a shrunk order kept its old size, and exits miscounted what a moved entry had filled | One notice, renamed, and counted along the chain |
| A halt's banner was missing for 6 s after a reload, its seconds stuck, and Withdraw gave no reason | The clock tells a halt, from the first status on |
| A page whose requests hung said that nothing trades | It cannot tell that from a halt, and says both |
| Hidden intervals, clipped prices, a sheet that outlived Back, a chart that opened scrolled | Layout |
| Search refused "Block 323" and a bare address, and read "323,0" as 3,230 | It reads them |
| A scale was told that "an order" was too small | It says each |

**Tests.** `web/test/payments.spec.ts`, `orders.spec.ts`, `frame.spec.ts`, `halt.spec.ts`, and the two of the bridge.
