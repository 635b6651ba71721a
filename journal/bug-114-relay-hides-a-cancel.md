# Bug 114: a lying relay lets a proposer hide a cancel for over 1.25 s

**Status: open.**

## How it showed

The guarantees listed it as a cost, from reading alone. It was then run on the gossip of seven validators, with a fake clock and links that have no delay.

An honest validator with a busy lane took a cancel and entrusted its batch to a relay, which did not forward it. The liar took a taker 1.35 s later, and made a cut
that read the taker and not the cancel. All five validators behind that relay found the cut level, and one honest witness is enough beside the liars. That breaks P51.

With other gaps, all five did so up to about 1.43 s, and one still did at 1.575 s. Real links add their round trips. Liars that advertise the batch and do not serve it should add more, which was not run.
Only the witnesses' judgement was run, and no block was committed.

## Cause

P51 counts from when an honest validator received the cancel. A witness counts `LevelTolerance`, the same 1.25 s, from when the batch reached itself (`Store.Omissions` in `internal/lane`).
So all the time between the two is added. A push keeps that short. What a relay drops needs an advert, a grace of 150 ms and a pull.

## Fix

None was tried, since neither of the small changes is safe.

- A lower tolerance would refuse the cuts of honest proposers, which need that time to pull what a liar has kept from them. And no constant covers a pull that liars prolong.
- Counting from the batch's stamp would let a liar backdate a batch, give it to the witnesses alone, and so spoil honest cuts at once.

A fix must bound the time in which an honest lane reaches every witness whatever its relays do, and take that time out of the tolerance.

## Cost

None.

## Tests

`TestALyingRelayCannotHideACancelForLonger` in `internal/gossip` is an expected failure. Its control, `TestACancelThatIsRelayedCannotBeHidden`, has an honest relay, and every witness refuses the same cut.
