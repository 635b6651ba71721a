# Bug 227: the thief's referee asked more for a stop than its account's share

**Status: fixed.** The fault was in the check. The matcher kept its rule.

## How it showed

A developer played 800 of the thief's games with new seeds, and 1799223575194 failed. In its block 67, which is full, a due stop stayed armed.
Its account had $993 of the $614,000 behind the due triggers. Its other stop had made two trades, and the referee wanted 4.5.

## Cause

A trace of the matcher shows that it followed [the rule for sharing a block](../../../../internal/core/match/doc.go). The room for triggers was 4,608: the 6,144 requests, less a quarter
for a slice that was due. Half was reserved, and the account's part of that, 3.7, was rounded down to 3. Its first stop paid one step to fire and two to trade, and richer accounts used all the rest.
P54 assumes room in the block, and P55 held, since the stop stayed armed.

The referee's bound differed from the rule in three ways. It took the room to be 5,600, it did not round down, and it counted trades where the rule counts steps.

## Fix

`usedItsOwnShare` in `lab/sim/thief/access.go` works out the room from the block's body, and the reserve as the rule does. It excuses a stop only if its account has less of that left
than the two steps of one fill.

## Cost

None to the exchange. The bound is lower than it was where the room is under 5,600, and higher where it is well above.

It is still not exact. It takes a slice to be due whenever a TWAP is running, which may excuse a quarter too much. And it sees only triggers that traded, so it may yet accuse a sound matcher
if an account's steps went on orders that could not fill, or if its reserve was too small for any trade.

## Tests

`TestAStopMayWaitOnceASmallShareIsUsed` plays that game, and fails with the old bound. The 300 games from seed 1799223575000 pass. These bugs were planted in the matcher, and that game played:

| Planted | The referee |
|---|---|
| Nothing is reserved in the first round | fails it |
| A quarter of the room is reserved, and not half | fails it |
| A third is reserved | passes it. The small account is one step short, and a firing that makes no trade cannot be seen in a block |
| The richest account is held to its reserve of 1,548 steps, less 2, 3, 5 or 150 | fails each, and passes the whole reserve |
