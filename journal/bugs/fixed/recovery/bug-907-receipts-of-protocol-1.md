# Bug 907: a receipt of protocol 1 could become impossible to prove

**Status: fixed.** It was stated as a limit when retired keys were first distrusted. It took a network of the first release, pruning by every node, and then a change of seats.

**The cause.** Headers of protocol 1 name only their parents. So a receipt whose signers have retired needed every header up to the upgrade, and one that all have pruned is gone. A new node did not copy such a receipt either.

**The fix.** No hash leads there, so only a new word of the sitting validators can. Every node keeps every receipt. A node that lacks the header asks the validators to sign the block's hash with their node keys, and gives a client a quorum's signatures. Both clients check those against the charters, which a block that is not outlived proves. A new node takes the receipt on a third of the power, so it passes from each set of validators to the next.

| Option | Why not |
|---|---|
| A decree that names a root of all those receipts | It needs a protocol, and operators who think of it and each check the root. Clients would need a new proof all the same |
| A third of the power for clients too | Liars and one key that has just retired would then do. With a quorum, the bound is that of any commit |

[The first design](../../../decisions/recovery/old-blocks.md) rejected this since a header proves only consensus keys, and a node that prunes cannot vouch. But the charters prove node keys, and a node that prunes does have the receipts.

If under a third of the power has a receipt, and its headers are gone, nothing tells it from one that the retired keys have forged. That is so if all were replaced under 0.2.0. A validator whose archive is a restored copy does not vouch for a receipt that it cannot trace.

**The cost.** Such a proof needs a quorum to be running, and rests on node keys, which no remote signer guards. It takes a round among the validators, one receipt at a time. Older clients are refused as before.

**The tests.** `TestAReceiptOfProtocol1CanBeProvedThoughAHeaderIsGone`, whose cases the TypeScript client shares; `TestAReceiptIsFetchedThoughTheHeadersThatLeadToItAreGone`; and on real processes `TestAReceiptOutlastsItsHeadersAndItsSigners`. That one deletes headers of a later protocol. No chain that the first release itself made was run.
