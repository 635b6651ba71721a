# Bug 114: a lying relay lets a proposer hide a cancel for over 1.25 s

**Status: fixed.**

## How it showed

It was found by our developers or reviewers, while they worked on earlier fixes.

The guarantees listed it as a cost, from reading alone. It was then run on the gossip of seven validators, with a fake clock and links that have no delay.

An honest validator with a busy lane took a cancel and entrusted its batch to a relay, which did not forward it. The liar took a taker 1.35 s later, and made a cut
that read the taker and not the cancel. All five validators behind that relay found the cut level, and one honest witness is enough beside the liars. That breaks P51.

With other gaps, all five did so up to about 1.43 s, and one still did at 1.575 s. Real links add their round trips. Liars that advertise the batch and do not serve it should add more, which was not run.
Only the witnesses' judgement was run, and no block was committed.

## Cause

P51 counts from when an honest validator received the cancel. A witness counted the same 1.25 s from when it had verified the batch (`Store.Omissions` in `internal/core/lane`).
So all the time between the two was added. What a relay drops needs an advert, a grace and a pull, which liars can prolong.

No relay was needed to break the promise by a little. The wait for a seal, one link, and a witness's pause for a match were added too: up to about 0.5 s.

## Fix

**No relay is trusted with a cancel that the promise covers** (`dispatch` in `gossip/relay.go`). P51 assumes that the lane is within its quota. While it is, a batch with a cancel goes
straight to every peer, whatever that costs. So does each earlier batch that has not committed and went only through relays, since a witness cannot link the cancel to its lane without them.
Nothing is pulled, so liars that advertise and do not serve have no part in it.

**The cancel's journey is taken out of the tolerance.** A witness now allows 1 s. The other 250 ms cover the longest wait for a seal, which is 100 ms among 150, and the workloads' longest link, which is 120 ms.
Up to 250 ms of a batch's wait for verification count as time held, which is the longest that verification gives way to a match.

**Adverts go out every 300 ms instead of 600,** which gives honest proposers back the time that they lost for pulling what a liar has kept from them.

Notices of each batch, from which a witness would count, were set aside on paper. A liar could announce a batch and deliver it late, and so leave an honest proposer about 0.6 s to get it.

## Cost

No format changes. The figures in this list are by arithmetic.

- An origin may upload more than `gossip.direct_kib_s`. The copies of one quota for all peers are less than a block's work: about 23 MB of usual orders, and 64 MiB at most, for each time that the lane
  takes to commit. The worst lane is one that stays just within its quota, at about 57 MB/s if that time is 0.4 s. Lanes below 24 MiB/s went directly before, and those far beyond their quota still use relays.
- Twice as many adverts: each validator of 60 sends 200 a second instead of 100.
- A held-back lane is read once its batch has been here for 750 ms instead of a second, since witnesses insist sooner.

On [60 validators at a hundredth of the peak](../../../runs/measurements/performance-before-the-rota.md#the-later-fixes-on-60-validators), this fix and the others between 8a411e6 and 0eef154 together take what a validator sends, before any crash or lie,
from 0.40 to 0.94 MB/s, with fills no slower then. This fix's share was not measured apart, and no lane there was busy enough to use relays.

A lane with more than its quota uncommitted is outside the promise, as before, and a relay can still delay its cancels by a pull. A link that takes over 250 ms with the seal adds the excess.

## Tests

`TestALyingRelayCannotHideACancelForLonger` and its control, in `internal/orders/gossip`. The lower tolerance alone would pass that one, as its links have no delay.

`TestACancelFromFarAwayIsHiddenForNoLongerThanPromised` has links of 120 ms, two liars that forward and serve nothing, and a taker 1.251 s after the cancel. Each of four parts of the fix was undone in turn, and it failed each time:
the direct push, the earlier batches, the lower tolerance and the wait for verification. `TestCancelsBeyondTheQuotaStillGoThroughRelays` bounds the upload, and
`TestABatchThatOneValidatorHoldsSpreadsWithinTheTolerance` fails with the slower adverts. All run only gossip and the witnesses' judgement, on a fake clock.

## Attempts to break the fix

A witness that verifies a cancel late still lets a taker pass it, which is [bug 131](bug-131-late-witness.md). The direct copies were only read: no batch goes straight to the peers twice, and none does so for a cancel's sake while its lane is beyond its quota.
On seven real validators at a small load, with round trips of up to 233 ms, no witness refused an honest cut in `wasted-turns.toml`, and `false-order.toml` and `always-on.toml` kept every promise.

A reviewer later asked whether it is a bug that these copies ignore `gossip.direct_kib_s`. It is the cost that is listed above, and the setting's own comment names the exception.
To ration them would give the cancels back to the relays, and so undo the fix. `TestCancelsBeyondTheQuotaStillGoThroughRelays` allows the origin no direct upload at all, and finds that no more than the quota goes directly.
