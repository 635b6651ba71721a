# Saving witnessed cuts

Status: current.

**Decision.** A witness writes a cut's batches to its disk while it matches them, and signs once they are synced. A book waits up to
10 minutes for a validator that may have its batches.

[Bug 14](../../bugs/fixed/recovery/bug-14-liars-and-a-lost-disk.md) has since removed that limit, and made a block wait for a second honest disk.

## The problem

[The adversary](../testing/adversary.md#a-reset-that-one-liar-and-one-crash-brought-about) reset the book with one liar and one crash. A certificate
has f+1 witnesses, so it is sure of only one honest validator that holds the cut's batches. That one crashed, the liar withheld the
batches, and no book could follow the block.

There were two causes. The batches were only in memory. And books gave up after 10 s, even though a validator that might have had the
batches was plainly down.

## Options

Only the last was built. The others fail by reasoning, so there was nothing to measure.

| Cure | Why not |
|---|---|
| A witness pushes what its peers have not advertised | It already does that for batches that look rare. A liar's batch can look ordinary, and the witness can crash before the push arrives |
| Save only what a quorum has not advertised | Adverts carry no hashes, so a liar who gives the others another branch makes a batch look common. They are also 600 ms apart, and most of a cut is younger than that |
| A quorum must hold the batches before the block | With 19 down and 20 lagging only 21 hold them. The brief says that such blocks must not stall |
| Books skip a block whose batches are lost | Its cancels have been proved to traders. Their orders would come back to life |
| Write without a sync | It survives a crash of the process, but not a loss of power |
| **Write and sync, beside the match** | Every witness writes all the gossip once: about 8 MB/s at the peak |

The files are no part of the ledger. Each is written over once a quorum's books have followed its block, and
[the validator's saved book](../storage/saved-book.md) no longer needs it. A witness with a slow disk signs late, and the first f+1 to sign make the certificate.

## How long books wait

A book used to be given up at once if f+1 said that they had dropped the block, and otherwise after 10 s. Of those f+1 only one need be
honest, so that too could have thrown away nearly all the books. Now:

| What the adverts say | The book is given up |
|---|---|
| A quorum have followed the block and dropped it | At once: f+1 honest books can give a checkpoint |
| Every validator is heard, and the batches still do not come | After 20 s |
| Some validator is silent | After 10 minutes |

I first made books wait the 10 minutes also while any validator claimed to have saved cuts. The simulator's seed 144 failed at once: two wiped
validators waited for block 1, and two restarted ones claimed later blocks. A claim now only says whom to ask first.

A book that waits still takes a checkpoint after 20 s, if f+1 offer one. The price is that trading stops for 10 minutes before a
reset, if the only honest witness has lost its disk and some validator stays away. That takes more than f faults at once.

## Evidence

`TestTheBookSurvivesACrashOfItsOnlyHonestWitness` plays the seed's story on four whole validators. Before the change it ended with
"the book was reset" after 17 s. Now it passes in 2 s. The tests of `internal/store/cutlog` cut the power. One of them caught a mistake of mine: a lying
proposer's cuts counted against the bound for a moment after they had lost, and pushed out a cut that had committed.

## The outcomes of the last block

If every validator is killed at once, the last block's outcomes may be on no disk, since a book writes them just after the commit. A witness
could save them with the batches. But they exist only once the match has ended, so that write and its sync would be in series with every block.
It was left out at first, and built for [bug 91](../../bugs/fixed/recovery/bug-91-outcomes-lost-with-every-book.md).
