# The first upgrade, tried by hand

A review of our own followed the guide with the real db3998e8, on an overloaded machine.

| Tried | Seen |
|---|---|
| A devnet with bots and an observer, stopped, with no marks in memory | Orders, a stop, fills, transfers, a receipt and three lookups by client ID were as before. The old command and ccxt's first fill then traded |
| The same, killed | As before, except that **the observer had a gap of 5 s in its finished orders**. It refused `historicalOrders`, and the client IDs of finished orders. That was [bug 400](../../bugs/fixed/api/bug-400-observer-gap-of-protocol-1.md) |
| A ceremony of four, with a remote signer and an observer | Every file kept its hash through refused starts, drafts, signatures and a refused agreement. The old binary started again on them |
| Too low a height, too few signers, two drafts mixed, a file that was called off | Each was refused, with its reason |
| Agreeing twice, to another file first, and with kills; kills in the first start; one of four staying away | The other three and the observer became ready, crossed the height and kept a partly filled order |
| Putting back `data/` from before the upgrade | Refused with `wrong_upgrade`. That was fixed meanwhile, and not tried again |

Reading the decrees' code found [bug 380](../../bugs/fixed/ledger/bug-380-forged-decrees-were-free.md), and no way to split the books. A batch of a later charter is void in every release, and a held envelope
that is heard in one is still carried when no block commits it. A liar that names a later charter in a void batch is treated as a suspect, but is not listed as a liar.

Not tried: a node that had really pruned, the old clients across a decree's block, and bad decrees on real processes.
