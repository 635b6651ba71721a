# Bug 05: liars that answer pulls slowly have every order dropped

**Status: fixed.**

## How it showed

It was found by our review of the protocol.

Five liars of 16 committed 44 MiB that one honest witness held, and answered each pull with one batch. The books were given up after 20 s, while they
were making progress, and the reset came 31 s after the block.

## Cause

`Forgotten` went by a timer and by adverts, and never asked whether batches were arriving. Pulls went to a random one of those who claimed the block, and any
answer counted as good. The one holder was rationed to 32 MiB a second for all askers.

## Fix

- The doubt begins again with every batch of the block that arrives (`gossip/forgotten.go`). A block is finite, so liars cannot keep that up.
- Once a block has held up the book for 1 s, and at most half of the books have followed it, pulls go by what peers have delivered (`gossip/scarce.go`).
  Each claimant is tried once, and one that gives 8 MiB a second is kept.
- Such a block is not rationed.

## Cost

No format changes. Each peer can pull such a block at 32 MiB a second, as it can an uncommitted one. Liars still cost about 0.3 s each before the holder
is found, which by arithmetic is up to 6 s with 19. Nothing was run on 60 validators.

## Tests

`TestLiarsThatDripABlocksBatchesDoNotResetTheBook`: every book now follows in 4 s, and in 2 s in the control. `TestABlockIsNotForgottenWhileItsBatchesArrive`.
The adversary draws liars that drip, and finds books given up when the first part of the fix is undone.

## Attempts to break the fix

By reading: a holder that does not advertise the block was asked only while every claimant was shunned, which 19 slow liars never are. It now gets a turn; see [bug 14](../recovery/bug-14-liars-and-a-lost-disk.md).
