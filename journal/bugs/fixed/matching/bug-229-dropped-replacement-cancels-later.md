# Bug 229: a new wallet's replacement was dropped with `block_full`, and cancelled its old order later

**Status: fixed.**

## How it showed

One tester suspected it by reading, and another showed it on four real validators, in one run. A block read the first requests of 33,600 API wallets, and then a new wallet's `modify`, which it dropped with `block_full`.
The old order stayed. A fourth validator, which had been cut off, had taken the same bytes. When its lane committed 34 blocks later, the old order was cancelled with nothing in its place. This broke P21.
In a run in which no copy came in a later block, the order stayed.

## Cause

`refuseOrders` used the replacement's ID and answered it, but did not run its cancel. A replacement's cancel runs even under a used ID, so the next copy ran it.

## Fix

If such an envelope has a replacement, its orders use no ID and get no outcome, much as in [bug 214](bug-214-refused-revocation-acts.md). A later copy is then carried out whole.
That holds for all of its orders, so that no entry is placed without its exits. With the fix, the tester's case ends with the old order replaced by the new.

## Cost

The rules of the book changed, so all validators must change together. In a block that has noted 32,768 new wallets, another new wallet's replacement is not answered, and its sender waits.

## Tests

`TestAModificationByAWalletThatABlockCannotNoteIsNotDroppedAndThenCarriedOut` in `internal/core/match` fails without the fix.

## Attempts to break the fix

A tester of fixes could not get 33,600 first requests into one block of the unchanged program: the validator refused most of them. So four real validators ran a build that notes only 128 wallets in a block, and were sent 400.
In the one run that filled a block, a new wallet's plain order was dropped with `block_full`. A native replacement had no outcome, and its old order stayed until a copy committed 35 blocks later and replaced it.
In a batch of an order, a replacement and a cancel, only the cancel acted.

Three validators answered `replayed` when that batch was sent again, and it was not carried out. So its sender must sign it anew, unless another lane already has a copy.
The test fails with the fix undone. Hyperliquid's `modify` was tried only in that test.
