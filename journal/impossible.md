# What no design can do

Each row is a wish that cannot be met, with the entry that proves it. Counts are for 60 validators, of which f = 19 may be faulty. [The guarantees](../docs/guarantees.md#bounds-that-no-design-can-remove) give users the bounds.

The third column is an attempt to break each proof, by a model that had written none of them. It is the project's own review, and was done by reading. [An earlier one](decisions/operations/stated-limits.md) tried other ways.

| The wish | Why not | What was tried against that | Test of the bound |
|---|---|---|---|
| [A go-ahead never reverts a block](bugs/open/bug-1600-an-older-copy-of-the-store.md) | A network that died at block 100, and one that was put back to it with its store, read the same bytes | A witness that nobody restores, such as the bridge's contract or a client. That is one more source, and the proof then holds for the blocks after the last that it saw. To write every block there before it counts would make it the chain | `TestTheColdStoreStopsAGoAhead`. The expected failure stays |
| [The book outlives f liars and two lost disks](bugs/open/bug-117-liars-and-two-lost-disks.md) | A block must commit on 21 holders while 19 are down and 20 lag, and 19 of those may lie | Floors put a batch on 21 honest disks. But a cut may read beyond them, and must while 20 lag. Cuts that stopped there would have trading wait for laggards, which the brief forbids | `TestBooksAreGivenUpOnlyAfterLiarsAndTwoLostDisks` |
| [No tiny order is dropped, and none holds back a taker](bugs/open/bug-116-crumbs-are-dropped.md) | N orders before a quote take N fills, and a block's are bounded | One fill for a whole level. A voter with no book must still see each signed order, so the block grows as before | `TestTinyOrdersInAFullBlock` |
| [A node with no book refuses no late cancel](bugs/fixed/ordering/bug-135-late-cancels.md) | It sees the same bytes as in a replay, and replays have no bound | Passing them to a peer that has a book. The link to that peer is then the bounded room, and the node must still choose which to drop | `TestATrailingValidatorTakesARefusedLateCancelOnceItIsSignedAgain` |
| [No stranger can spoil a new API wallet](bugs/open/bug-924-cheap-ways-to-block.md) | The entry had no proof, so here is one. A pays W, B approves W, and W signs an order that names no account. Either A is a spoiler and W is B's wallet, or W is a newcomer and B a thief. The messages are the same, so a rule gives the order to the same account in both | A consent that W signs would tell them apart, but Hyperliquid's clients send none. Ignoring small payments only sets the price, and robs small newcomers | `TestAStrangerCanSpoilAnAPIWalletOnlyBeforeItsApproval`, `TestANativeKeyCanFreeItself` |
| [Hyperliquid's clients can round for any tick and lot](bugs/fixed/api/bug-1464-steps-that-stock-clients-cannot-learn.md) | `meta` has one number, and a client's lot times its tick is always $0.000001 | Their rule of five figures makes the tick coarser at high prices, so some other markets work there. None works at every price | `TestMetaTellsStockClientsTheStepsOfEveryMarketThatMayBeListed` |
| [Liars cannot put off a reset](bugs/open/bug-130-liars-put-off-a-reset.md) | Until its last chunk, a liar that has kept the book is the last honest holder on a slow link | Asking for chunks at random, or proving each. A liar with the true book passes both, and withholds one. The 2 s that are also allowed for each block [are a choice](runs/reviews/floats-timelines-and-the-wait-for-a-reset.md#the-wait-for-a-reset) | `TestLiarsPutOffAResetForNoLongerThanOneDownload` |
| [A validator with a lost record never waits for a silent peer](bugs/fixed/consensus/bug-136-second-height-in-doubt.md) | Its forgotten vote may have reached only that peer | Signing again just what it signed before. A prevote depends on which proposal had come in time, so that cannot be worked out. It also takes over f faults | `TestAValidatorThatCameBackToALockWaitsOnlyForTheSilentPeer` |
| [Liars cannot keep a block that has its prevotes](bugs/open/bug-67-kept-cut.md) | Agreement without chance takes f+1 steps | Nothing new. The proof gives a least time, and Halyard's is longer, so the bug stays open | See the entry |
| A forged batch is always [stopped](bugs/fixed/bridge/bug-1611-batch-before-a-reading.md), and [its missing refund made](bugs/fixed/bridge/bug-1613-one-history-hides-a-refund.md) | A program that cannot read the ledger sees the same chain in a theft as in a halt. If it locked in both, every restart in a halt would lock the bridge | For the refund this was no proof, and from protocol 5 [the ledger lists refunds for ever](bugs/fixed/bridge/bug-3928-a-refund-left-out-beyond-history.md) | `TestNoWithdrawalIsBatchedUntilTheBackingHasBeenReadSinceItsProof`, `TestARefundThatAFinalBatchLeftOutIsMade` |
| [Order holds across a failover](bugs/fixed/ordering/bug-253-held-envelope-is-overtaken.md) | A validator cannot know of an envelope in a lane that is cut off | It holds for today's envelopes only. One that named its predecessor would escape it | See the entry |
| [Nobody bears a leaver's part of a stale short](bugs/open/bug-3911-gains-at-a-vaults-cost.md); [a counter's later order outlives a cancel of all](bugs/open/bug-3960-a-counters-nonce-says-it-is-old.md); [any plain copy keeps the book](bugs/open/bug-3906-a-plain-copy-loses-the-book.md); [a ledger of protocol 3 tells of its rollback](bugs/open/bug-4143-a-rollback-to-protocol-3-is-silent.md) | See the entries | Nothing yet: no other model has read these arguments | The expected failures |
| [One lane's backlog is always waited for](bugs/fixed/ordering/bug-134-one-lanes-backlog.md); [a stop always fires](bugs/fixed/matching/bug-119-stop-waits-in-a-stale-pool.md); [a laggard is never waited for](bugs/fixed/ordering/bug-118-laggards-are-waited-for.md) | See the entries | Only by the earlier review | See that review |
| [No client ever believes a given-up block](decisions/recovery/timelines.md#what-is-left) | A client that has seen nothing from after a restart reads the same bytes as one whose chain halted at that block, where the proof must count | Asking for a recent block first, as [a new client does](bugs/fixed/clients/bug-3918-a-new-client-proves-a-given-up-block.md), and `receipt verify` when it is given a node. That fails in a halt and with no network, where a proof must still verify | `TestAVerifierJudgesEachBlockByTheTimelines` |

**One argument does not stand as a proof.** [Bug 127](bugs/open/bug-127-starved-hosts.md) says that no protocol protects a cancel which is unread in a socket. That is true only of one socket for cancels and orders alike, which is a choice. So it stays open.

**One proof covers less than its wish.** That of bug 924 was written here, so another model attacked it later, by argument. It stands for an address that the stranger knows well before its approval is sent.
To ignore the payment, or to let the approval override it, gives a newcomer's order to a thief. A bot could name its account in each order, but stock bots do not.

It does not cover a fresh key, whose address a stranger first sees in the approval as that gossips. The two cases then differ in time: the approval was on its way before the payment was signed.
So let a transfer that would open another's account wait for longer than an approval takes to commit, and refuse it if one has. That spoiler then always loses. A thief who answers a payment with an approval gets only a refused payment, as one who comes first does today, and the key can free itself.
The price is a wait for every such transfer, and payments that are pending in the ledger.

**That sketch was not built, since it stops no spoiler.** The same stranger can approve the fresh key for itself, which costs nothing where the payment costs $10. `TestAStrangerCanSpoilAnAPIWalletOnlyBeforeItsApproval` now shows both.
Two approvals of one key are the same messages whichever is the true one, and at most one may stand, since the key's orders name no account. Only time could tell them apart. But a nonce can be backdated, a lane's stamp cannot be checked
to within a block, and a spoiler with a faster link reaches the other validators first. So any rule that lets the owner win one run lets the spoiler win its mirror image. To delay approvals too delays both alike.
Taking a block's approvals before its payments would likewise only send the spoiler the cheaper way.

So the proof covers any address that a stranger knows before its approval commits, a fresh key's included. **It does not cover a design that hides the address.**
The validator that takes an approval could first commit two hashes, of the address and of the address with its owner, and gossip the approval some seconds later.
The ledger would refuse a payment that opens such an address, and any approval of it whose own reservation is not that old. What would be left is an address that is known earlier, and that validator itself.
It takes a new signed record in lanes and in bodies, bounds on it, a held envelope in every validator's gate, and seconds more for each approval. It is not built.
