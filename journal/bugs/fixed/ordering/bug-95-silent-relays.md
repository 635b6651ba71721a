# Bug 95: liars that do not relay a block have honest proposers passed over

**Status: fixed.**

## How it showed

The adversary's seed 10120, on c6d6364. Four liars of 13 stayed connected and sent nothing, in a network whose blocks went through relays. One honest proposer after another
missed its deadline and was suspected. A block took 7 s, and the next had not come after 15 s.

## Cause

A large block went to each group of validators only through relays. What a liar did not pass on came through repair, which begins after 400 ms, and the deadline is 450 ms.
With the liars not voting, a block needs every honest vote, so one late validator failed the round. The relays depend on the height and not on the round, so the
next proposer failed in the same way. The honest were then skipped, and the height reached the late rounds, in which each liar is waited for in full.

## Fix

For a minute after a validator has seen any round fail, it sends its own blocks straight to each peer that wants their parts, as well as through the relays (`engine/direct.go`).

## Cost

In that minute a proposer uploads a whole copy for each peer that does not complete sketches, beside the copies for the relays. Liars can bring that about, by wasting a turn and
asking for parts. By arithmetic, a block of 1 MB for 19 liars and 20 laggards is 39 MB more, or 0.3 s at 1 Gbit/s. That was not measured. No format changed.

Lying relays can still fail one honest proposer's round in each minute in which no other has failed.

## Tests

`TestAfterAFailedRoundABlockDoesNotDependOnRelays`. With only this fix added, seed 10120 passes, and each honest proposer's block commits in its own round.

## Attempts to break the fix

On uplinks too thin for the direct copies, those failed each round and so renewed the minute for ever. That was [bug 128](bug-128-thin-uplinks.md).
