# Bug 1900: batches are sized for gas prices that Ethereum replaces

**Status: fixed.** Found by a run of the bridge on geth 1.17.12, whose development chain has the Amsterdam fork's prices (EIP-8037, EIP-8038).

**How it showed.** With 165 withdrawals of a cent and gas at 22 gwei, no batch was ever posted. A batch of 160 needed 49 million gas with its margin, and geth refused to take a transaction that offered 1.08 ether.
The program logged that the transaction "may have been mined", and tried the same one for ever.

**Cause.** Sizes were constants, worked out from anvil's prices. Signers also refused any batch below 160 that left out a late withdrawal, so a smaller one could not have been sent either.

**Fix.** The sender compares the node's estimate with the room that there is: 2^24 gas, half a block, one ether of fees, and the key's ether above its reserve. The relay cuts the batch or claim by that ratio, and halves it at any other refusal of the node.

**What a signer accepts.** The rule against short batches stops a stranger from overtaking each batch with a batch of one ([bug 919](bug-919-stranger-holds-up-the-bridge.md)).

| Option | Verdict |
|---|---|
| Each signer estimates the batch itself | `post` checks signatures first, so it cannot be estimated unsigned. A state override would tie the program to the contract's layout |
| A least size from the going fee and a generous cost of a payment | Another constant that a fork can outdate |
| At least 16, halved for each three turns with no batch | Chosen. It knows no price. While custodians can post, the number never falls far |

**Cost.** A stranger who overtakes every batch can hold them to 16 withdrawals, where it was 160. It pays their gas. Above about 90 gwei each batch waits some turns for the number to fall.

**The other constants.**

| Constant | Finding |
|---|---|
| The lock's reserve, 50 × 200,000 | A lock creates no state, and costs 179,000 at the last of 60 seats. But its cost grows with the key's seat. It is now estimated, with 200,000 as the least |
| `BridgeLowOnGas` at 0.1 ether | At 22 gwei the reserve is up to 0.44 ether, so relaying stopped with no alert. The alert now follows the reserve |
| A margin of a fifth | It could take a deployment over the block's limit. It is now cut to that, and a call that cannot be divided lowers its fee cap to stay under one ether |
| The trial of a claim, 13.9 million | Still right, since a trial that runs out is halved |
| `TRANSFER_GAS` in the contract, 400,000 | A whole payment to a new holder costs 139,000. It stands, and deployed contracts need no change |
| Pages of 1,000 records | Reading storage costs the same |

A lock now also raises its bid at Erigon's words for a low one. That is from Erigon's source as reported, and was not run against it.

**Tests.** `TestOnGethDustHoldsUpNobodyAt22Gwei` and `TestANodeThatRefusesLargeTransactionsInItsOwnWordsGetsSmallerOnes` failed with the earlier program. Also `TestOnGethDustHoldsUpNobodyAt400Gwei`,
`TestOnGethAForgeryIsLockedAndVoided`, `TestTheLongerNoBatchIsPostedTheSmallerOneIsSigned` and `TestNoCallOffersMoreThanNodesTakeIfItCanHelpIt`.
