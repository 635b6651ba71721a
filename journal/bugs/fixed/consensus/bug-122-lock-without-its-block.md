# Bug 122: a lock whose block had gone with the disk halted the chain for good

**Status: fixed.**

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

One liar of four completed a polka for one honest validator alone, which precommitted and then lost `data/`. The liar left. The three honest validators were up and said that
they voted, but every round failed. The same happened to a validator that had lost its record too, and had taken for its own [a lock that only the liar held](bug-04-wiped-validator-signs-twice.md).
A go-ahead could not have ended either halt.

## Cause

The lock is in the record, and its block and polka were only in the log. So the validator prevoted for a block that it could not propose. The others had that block, but had not seen its polka, and so never proposed it.

A second cause hid behind the first. A proposer sent its block as it prevoted. If it lacks the polka that its proposal cites, CometBFT prevotes only at the timeout, when the others have given up.

## Fix

The lock itself is kept as before, since to give it up could fork the chain.

- Each validator keeps every valid block of the open height: three in memory, and the rest on disk. Over a third of the power has honestly prevoted for any block that has a polka.
- A validator that lacks its locked block asks its peers for it in turn, checks it against the lock, and proposes it in its own turn (`engine/lostlock.go`).
- One that takes a peer's lock passes on the prevotes behind it, so that the next proposer offers the block.
- A proposal is sent as soon as it is in the log.

## Cost

A request for a block has one more field, so all validators must be of this version. A height in which over three different blocks are proposed writes the older ones to disk, up to 1 GiB.
Nothing was timed.

If no honest validator has the polka, the chain waits for the locked validator's turn, which with 60 validators may be 60 failed rounds. The others then prevote for its block only if they
saw over a third of the power do so before. If every honest validator that had the block has lost its log, the chain still halts.

## Tests

`TestALockWhoseBlockWentWithTheDiskDoesNotHaltTheChain` and `TestALockThatOnlyALiarHoldsDoesNotHaltTheChain` each made no block in 90 s, and now pass in about 5 s.
`TestEveryCandidateIsKeptUntilTheNextHeight` covers the blocks on disk.

## Attempts to break the fix

The change was read for a fork, a second signature, a vote for a block that had no polka, and forwarded prevotes for which peers would drop their sender. None was found: it chooses only what to propose, and every signature still passes the record and the guard.
A validator was then given nothing, another block, half of the block and a padded one in place of its locked block, and took none (`TestOnlyTheLockedBlockIsTakenAsACandidate`).
A height with up to three candidates touches no disk (`TestTheFirstCandidatesOfAHeightNeedNoDisk`), and later ones are not synced.
