# The ledger records the book's snapshots

Status: current, but for its checkpoints on demand and copies, which [one-snapshot.md](one-snapshot.md) has replaced.

**The problem.** A snapshot of the book needs the word of f+1 validators. That word was a set of signatures outside the chain, so it aged with its signers.
Bugs 734 and [1012](../../bugs/fixed/recovery/bug-1012-last-copy-that-a-leaver-signed.md) came of it, and two further proofs: a hash of the whole book in up to nine blocks around each change of seats, at 0.9 s each, and the names of certificates in offers.
The last book could still be refused, and 1012 proved that no rule of the asker's could help. The chain had to differ.

That entry rejected "a later block holds the anchor's root", since a match cannot know a root that is worked out in the background. It need not: the root can be an input, as a price is.

**The design.** From protocol 4 a validator votes in its lane for each snapshot that it writes. The block that reads a vote carries it, and the ledger records a snapshot once a third of that block's power has voted alike.
A book is fetched only from a recorded snapshot, which becomes its anchor. An anchor is kept until the next is recorded. So every book in use descends from a record in the ledger, at every moment.

| Question | Chosen | Others, none of which was built |
|---|---|---|
| How does the word reach a block? | Single votes in the lanes | A whole certificate in the proposer's cut. Every replay of a block would need it beside its batches, and signatures would still have to be gathered. A lane is signed already, is saved, and is the same in every replay |
| Who checks a vote? | The witnesses, as for a cancel | Every voter, by signatures in the body. A commit proves an honest witness, which is as much as f+1 signatures prove |
| Can a block with no cut carry one? | No | It would need a new kind of header, which released clients refuse, and would change the ledger's root in a stall, by which offers and consents are keyed. It is needless, since nothing unrecorded is ever relied on |
| Are checkpoints still written on demand? | Yes, and recorded like anchors | Only anchors. That would delete the rationing, but a returning validator would match up to 1,024 blocks again: 50 to 85 s at the peak by arithmetic, where it now has a book in 25 s |
| Is a list in the ledger needed? | Yes | The copy's own batches hold the votes. But an asker would then download, restore and match a book of any size before it knew that it was false |
| Where do votes lie in a body? | Among the `closed` bits | A new field, which released clients would refuse |

**A wrong guess.** In a stall the holders ask each other for checkpoints, to learn who has a book. Under signatures that ended by itself, since they signed for each other. With votes it did not: four validators that all had the book counted each other as askers,
and kept from witnessing for ever. `TestALiarCannotKeepOthersFromTheLastHonestBook` found it. A validator whose book is current no longer counts as an asker.

A second: the protocol of a height was first read from the record of seats, which lacks a decree that changes no seat. So an upgraded network went on with signatures, and every test passed.
A trial with real processes showed it, by counting the blocks that had votes. `TestSnapshotsAreRecordedOnceADecreeHasBegunProtocol4` now does.

**What it costs.** A returning validator waits a block or two more for its checkpoint. While trading has stopped, a book comes only as a copy, which takes longer than a checkpoint. The head of the ledger grows by about 40 bytes for each record:
8 as a rule, and 256 while some node asks all the time. None of this was measured at the peak.

**What is left.** A validator that catches up by blocks so fast that it writes none of eight anchors holds one that the ledger has dropped, until it writes the next. It offers no copy meanwhile.

**What can go** once no network runs protocol 3: `booksync/signed.go`, `signed_anchor.go` and `retired.go`, and three kinds of message. `ledger/bookhash.go` must stay for as long as blocks of protocol 3 are executed.
`inherit.go` stays: it is how a fetched snapshot becomes the anchor.
