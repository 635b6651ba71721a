# Bug 123: a liar that offered its ledger first kept an empty disk from ever catching up

**Status: fixed.**

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

In virtual time, a validator whose next block had been pruned found no ledger in 20 minutes. Two honest peers of three had it, and each needed a second to write it out.

## Cause

Since [bug 48](bug-48-only-survivor.md), such a validator takes a ledger from one peer if no better offer has come after 0.75 s. A liar needs no time to write one, so it was chosen.
It then dripped its junk for over a minute. The validator asked nobody meanwhile, so the honest peers discarded what they had written. At the next choice the liar was again alone.

## Fix

During a download from one peer the validator goes on asking. It gives that download up as soon as a third of the power offers a ledger, and fetches that one at once, so liars cannot make it change its mind again.
A lone honest survivor's offer is still there when the liar's download has failed, and had the next turn. Since [bug 141](bug-141-liars-hold-up-a-survivors-ledger.md) it waits for no turn.

## Cost

Peers go on writing ledgers for the asker until a third of the power offers one, and charge it for them. No format or message has changed.

## Tests

`TestALiarThatOffersItsLedgerFirstDoesNotHoldUpAJump` failed in both of its cases with a liar, and passes with its control.

## Attempts to break the fix

It was read for a way in which liars could cancel an honest survivor's download, or have a false ledger taken. None was found, since the turn to another ledger needs an honest voucher, and every ledger must have its block's root. No new test was run.
