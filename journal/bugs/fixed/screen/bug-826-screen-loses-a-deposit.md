# Bug 826: the screen hides a paid deposit, waits for ever for one that was sped up, and shows an old one as new

**Status: fixed.** Found by the test of the trading screen.

**How it showed.** After a reload at the wallet's prompt the form was empty, though the tokens had left. A deposit that the wallet sped up stayed "Waiting for the transaction to be mined". An old "Credited" stood in place of the form.

**Cause.** The page knew a deposit only by its hash. That comes after the prompt, and changes with the fee.

**Fix.** Before the prompt the page saves the payer, the amount, the contract's last final deposit, and how many equal ones have come since. The next equal one in the contract's list is this one. The hash is used if it is mined.
A deposit that ended before the dialog opened is a dated line under the form. A hash that an earlier release saved is still followed.

The screen also takes the command's rules of bugs 810, 811 and 825. "Credited" needs the deposit's account and amount, at a later height, or a final batch that settled it with no refund. "Paid" needs the receipt's account, payee and amount, in a final block.
Nothing is sent to a contract whose numbers clash with the ledger's. An allowance is set to zero first if the token demands it.

**Options.** Logs would find the deposit too, but many nodes limit how far they search. The sender's nonce alone cannot: a node has no standard call that finds a transaction by it.

**Cost.** A few more calls of the wallet's node, and one of a validator. No deposit is sent while the wallet has an unmined transaction, which could be an equal deposit. "Paid" waits for finality.
A prompt that is declined after a reload tells the page nothing, so the dialog says "may have sent" until the trader moves on.

**Test.** `web/test/mishaps.bridge.ts`.
