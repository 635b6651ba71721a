# Bug 72: backdated stamps go first in every block

**Status: fixed.**

## How it showed

It was found by our review of the project's own records.

In the lab, a validator that backdated its batches had its orders first in every block, ahead of 151 earlier requests on average, of 238.

## Cause

A block took its batches in the order of their stamps, which nobody checks. Nobody can, more closely than clocks and the network allow, and that is longer than a block.
So raising stamps to some floor would not have helped: the liar would stamp its batches with the floor.

## Fix

Lots are drawn for the order of the lanes in each block, from the hashes of all their last batches (`lane/order.go`). Stamps do two things only.
They keep each account's envelopes in order, whichever lanes carried them. And they divide a backlog into slots of half a second, of which the first holds an honest lane.

An account that is in several lanes of a slot leaves them all, and draws one lot of its own. Two earlier rules failed. When such an account's envelopes changed places
with each other, a liar could push any order behind its own by replaying an envelope of that order's account. When they came forward to the first lane drawn, a liar's account
could keep an envelope that did nothing in every lane, and so a place for an order that it backdated. With a lot of its own, neither changes anybody's chance.

## Cost

**Two traders who send to different validators within one block are now ordered by lot, and no longer by time.** Priority between blocks is as before. So is that within a lane,
but for an account that is in another lane too, as any liar can arrange: its place is then drawn, and is as likely to be better as worse.
All validators and observers must have the same rule. No encoding changed.

Merging 30,000 envelopes of 20,000 accounts takes 6 to 11 ms where it took 0.2 ms, on a busy machine. That was under the second rule. The present one took 22 ms with twice as many jobs as cores. The peak was not run.

Some things are inherent. Anybody with several funded accounts can enter an order for each. A backdated batch cannot be told from an honest one that was held up, so it is in a backlog's first slot, where
it has one lot like the rest. And a lying proposer chooses its cut, so it can try several to win the draw in its own block.

## Tests

`TestNoStampBuysFirstPlaceInABlock` failed before, with the liar first in 300 blocks of 300. `TestTheDrawKeepsTheOrderOfALaneOfAnAccountAndOfABacklog` shows what is kept.
In the lab, with `false_stamps` among seven validators, the liars' orders passed 33 earlier requests on average, of 110, and no promise broke.

## Attempts to break the fix

A replayed envelope put the liar before its victim in 100 blocks of 100. That is fixed, and `TestAReplayedEnvelopeDoesNotPushItsAccountsOrderBack` failed before.
So did a place kept in the victim's lane: `TestAnAccountCannotKeepAPlaceForABackdatedOrder` failed until accounts drew their own lots.
`TestAnAccountHasOneChanceHoweverManyLanesItUses` tries both together, and an order or a replay in three lanes. The frozen promise P10 orders by block only, so the lots do not break it.
