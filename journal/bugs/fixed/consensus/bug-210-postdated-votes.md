# Bug 210: clocks that were ahead for a moment put every observer out of service

**Status: fixed.**

## How it showed

A tester of the operator's tools found it. Of seven validators, four had their clocks an hour ahead for 8 s, which is less than a quorum. Trading went on.
But the observer answered `catching_up` to every question for that hour, even after a restart on a new disk. Validators said so now and then. This broke P42, P81 and P82.

## Cause

CometBFT dates a block by the median time of the votes for the one before, and dates a vote at least a millisecond after its block.
So after one median in the future, every vote of every validator inherits that date until it has come.
A node took votes from the future to mean that its own clock had stood still, and so stopped being current at each block. A validator then asked its peers, but an observer has no such way back.

There were two more cases, which a developer found by reading. Once the date came, an hour of old blocks would all have passed for fresh ones.
And Hyperliquid's API gave an empty block's false date as the `time` of its answers.

## Fix

- An observer judges a block by the newest cut if its votes are in the future, or have inherited their date (`dateOf` in `follow/follower.go`). It takes a quorum of clocks to postdate a cut ([bug 40](bug-40-postdated-cut.md)).
- For a validator, votes with an inherited date neither renew nor end its being current. Its peers' answers decide.
- Hyperliquid's API dates the state at a postdated empty block by the newest cut.

## Cost

All of it lasts only until the false date has come. An observer stops answering once there has been no cut for 4 s, even if empty blocks commit.
It cannot tell from the votes that an upstream's blocks are late, so it leaves that upstream only if it is slow to confirm a height, or keeps the observer behind.
Validators poll their peers about once a second. `Block.time` of an empty block is still CometBFT's, as the API says, and so is in the future.

## Tests

`TestAnObserverGoesByTheNewestCutIfTheVotesArePostdated`, `TestAValidatorStaysCurrentThoughTheVotesInheritAFutureDate` and `TestAnEmptyBlockThatIsPostdatedDoesNotDateTheAnswers` fail without the fix.
With it, the tester's script has the observer answer every question once the clocks are right, on real processes.

## Attempts to break the fix

A tester who did not write the fix found no hole. On seven real validators and an observer, four clocks were 45 s ahead for 6 s.
Before the false date came, the observer was paused, two validators were killed, the chain was halted, and both upstreams were paused. Afterwards the observer lost its disk.
A balance that kept growing was asked of the observer on both APIs, and of a validator. No answer was older than one that another validator had already given, and none of Hyperliquid's was dated in the future.
The observer answered again after each fault. A build with the fix undone refused every question until the date had come.

Empty blocks with a false date were not brought about on purpose. By reading, neither client's tickets expire by an empty block's time.

All three tests fail with the fix undone. The engine's runs in real time. Under the race detector, on three cores that were shared with 24 busy loops, it passed 48 times of 48, in at most 12 s of its 90.
