# Bug 916: a copy's old blocks could be believed on their commits alone

**Status: fixed.** The last section has the fix that closed it, and those before it the partial ones. It was known from [the work on rescues](../../../decisions/recovery/rescuing-the-past.md), and stated as a limit.

**The cause.** A restored archive checked each record against its commit, which retired keys can forge. And blocks that a network has given up have true commits. A rescue took them from a copy as a last resort, and any search took them from a lying peer.

**The fix for retired keys.** A restored block or receipt whose signers have retired is served only once it is tied by hashes to the newest handover (`archive/outlived.go`). A false one is set aside. One that cannot be traced is kept, not served, and sought from peers. An observer distrusts a restored archive as a validator does.

**The fix for blocks that were given up.** They were made while the chain that went on stood still. From protocol 3 the ledger lists its 128 longest pauses of over a second (`ledger/pauses.go`), and a node takes no block from within one, whoever offers it. The true blocks below them in the same copy are still rescued.

**The fix for lying peers.** A peer's block was never compared with the block above it, though the node nearly always has that one. So one liar could put a given-up block in place of a true one that every other peer held.
Now a block to whose height the node's own headers lead must be the one that they name (`checkByOwnHeaders`). That holds in every protocol, and for empty blocks. It costs one more hash of each header, and no message.

**The fix for empty blocks.** A peer's empty block was never checked against the pauses, since its time is CometBFT's and may be behind the ledger's. So below a hole one liar could replace a block of fills with a given-up empty one.
It is now refused if no header leads to it and it is dated over 10 s before the end of a pause at or below its height (`checkUntiedEmpty`). A true one is lost by that only at the edge of a hole, and only if an honest voter's clock was over 10 s behind the ledger.

| Option | Why not |
|---|---|
| No last resort | The usual backup is from before a loss, and can be tied to nothing. One disaster would then lose true blocks for good |
| A record of each go-ahead beside the keys | A newcomer, an observer and a validator from an older backup have none, and would hand on what they took |
| A link in the headers to the last pause | The headers that lead to earlier pauses are among what is lost. The ledger is all that is sure to be left |
| Compare a peer's block with whatever is held above it | Below a hole that one may itself be false, and every true block under it would then be refused |
| Once the list of pauses is full, take an untied block only if a descendant is later than the shortest pause listed | That is sound, since blocks that were given up together lie within one pause. But the list is soon full of short pauses, so the end of every true backup would be lost. The expected failure's true block could not be rescued. Not built |
| List every pause | A list of bounded size cannot tell all histories apart, so only this closes it. Liars can cause a pause in each of their turns, so it needs a table of its own in the ledger, which grows for ever. Not built |

**What it does not cover.** It now takes a stretch of blocks that all have lost, so that no headers lead to those below it, or a receipt that is fetched ahead of its block. There, it leaves blocks that were given up under protocol 2, or before 128 longer halts. It leaves a lying peer's *empty* block from the last 10 s before the chain went on, so all must have stopped, given blocks up and started again within that time. A whole copy, with its engine, is trusted as the validator's own disk is.

**Under protocol 2 no fix exists.** Let the validators decide block A at some height, give it up, decide B there, and lose the blocks just above. A node is offered A. In another history they decide B first, give it up, and keep A.
If the two differ only in what leaves no trace in the ledger, the node has the same ledger, and the same offer with a true commit. It can tell the two apart only by a hash that leads through the lost blocks. So a rule that refuses the false block refuses the true one,
and every rescue below a hole. Only a mark in the ledger breaks that likeness, and protocol 2's ledger cannot change. In protocol 3 the same holds for whichever pauses a bounded list has dropped, so a longer list only moves the limit.

**The cost.** Up to 2 KB more of the ledger's head is hashed for each block. The first read of an outlived block of a restored archive takes some tens of headers. Under protocol 1 it takes one for each block, and is refused with `catching_up` until that is done.

**The tests.** `TestRetiredKeysCannotForgeARestoredCopysPast`, `TestGivenUpBlocksAreNotTakenOnTheirCommits`, `TestAPeersGivenUpBlocksAreNotTakenBelowATrueOne`, `TestALongPauseOutlastsManyShortOnesAndALoad`,
`TestAPeersGivenUpEmptyBlockIsNotTakenBelowAHole` and `TestATrueEmptyBlockIsTakenThoughItIsDatedWithinAPause`.
`TestGivenUpBlocksAreNotTakenAfterManyLongerHalts` was an expected failure, for one of the cases that are left.

## The fix that closed it

The proof above stands: no rule can tell the true block from the false one. But a node need not choose. It now stores a block or a receipt only if headers lead to it from a block that it trusts (`backfill/ties.go`), whoever the source is and in every protocol.
A wrong answer has become a gap. The last resort, the second check for observers and copies, and the allowance for empty blocks are deleted.

| A node trusts | Why |
|---|---|
| Its own blocks, also below a hole | Each was stored by this rule. Headers from its newest block go first, since an earlier release may have stored a false one |
| The block that gives the ledger to which it has jumped | On a halted chain no later header names it |
| A hash that over a third of the power vouches for | One of those is honest. Without this, every new disk would need its operator for what all its peers hold below a hole |
| A hash that its operator has imported | Only a person knows whether blocks were given up. The command names a hash, and not a folder or a height, so a lying peer gains nothing from it |

The ledger's pauses now only keep the status from offering, and an operator from importing, a block that they rule out.

**The price.** Below a hole, what fewer than a third hold comes back only by `halyard import-blocks`: P95, P96 and P288 say so. A receipt that is fetched ahead of its block now needs its headers, which is one request each.
So receipts take at most a fifth of the time while blocks are coming, since those bring their receipts. That pace was not measured.

**What is left.** Blocks that an earlier release has already stored are not checked again. A node that has jumped to an empty block of a halted chain may take a given-up empty block with the same ledger, which has no fills either.

**The tests.** `TestGivenUpBlocksAreNotTakenAfterManyLongerHalts` passes. Also `TestACopyFromBeforeWhatIsGoneIsTakenOnceItIsImported`, `TestABlockBelowAHoleTiesThoseBeforeIt` and `TestAnOldCopyIsServedOnlyOnceItsOperatorImportsIt`.

## At its cause

From protocol 4 a restart begins [a timeline](../../../decisions/recovery/timelines.md), and every later header says exactly which blocks it gave up. A node neither offers nor imports one of those, and clients refuse them. The pauses serve only protocol 3.

Since [the manifest](../../../decisions/recovery/manifest.md), the blocks of a restored archive come by this rule too, also those of one that an earlier release restored. The adversary's scenario `refusers` fails with the rule undone.
