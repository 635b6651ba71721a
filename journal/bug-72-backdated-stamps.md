# Bug 72: backdated stamps go first in every block

**Status: partly fixed.**

## How it showed

In the lab, a validator that backdated its batches had its orders first in every block, ahead of 151 earlier requests on average, of 238.

## Cause

A block took its batches in the order of their stamps, which nobody checks. Nobody can, more closely than clocks and the network allow, and that is longer than a block.
So raising stamps to some floor would not have helped: the liar would stamp its batches with the floor.

## Fix

Lots are drawn for the order of the lanes in each block, from the hashes of all their last batches (`lane/order.go`). Stamps do two things only.
They keep each account's envelopes in order, whichever lanes carried them. And they divide a backlog into slots of half a second, of which the first holds an honest lane.

An envelope comes forward when a later one of its account is drawn first, and never goes back. At first an account's envelopes only changed places with each other.
A liar could then push any order behind its own, by putting an old envelope of that order's account into its lane.

**What is left.** A liar's account can keep an envelope that does nothing at the front of every lane. An order that the liar backdates then comes forward to the first of those.
Only giving up an account's order across lanes would end that. That was not done, because a trader who sends to several validators moves between lanes unawares, and would have its own orders swapped.

## Cost

**Two traders who send to different validators within one block are now ordered by lot, and no longer by time.** Priority between blocks, and within a lane, is as before.
All validators and observers must have the same rule. No encoding changed.

Merging 30,000 envelopes of 20,000 accounts takes 6 to 11 ms where it took 0.2 ms, on a busy machine. The peak was not run.

A liar still draws one lot for each lane that carries its order, and is always in a backlog's first slot. A lying proposer can try several cuts to win the draw in its own block.

## Tests

`TestNoStampBuysFirstPlaceInABlock` failed before, with the liar first in 300 blocks of 300. `TestTheDrawKeepsTheOrderOfALaneOfAnAccountAndOfABacklog` shows what is kept.
In the lab, with `false_stamps` among seven validators, the liars' orders passed 33 earlier requests on average, of 110, and no promise broke.

## Attempts to break the fix

A replayed envelope put the liar before its victim in 100 blocks of 100. That is fixed, and `TestAReplayedEnvelopeDoesNotPushItsAccountsOrderBack` failed before.
`TestAnAccountCannotKeepAPlaceForABackdatedOrder` shows what is left, and is expected to fail. The frozen promise P10 orders by block only, so the lots do not break it.
