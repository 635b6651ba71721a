# Bug 226: an observer lost the orders of an upstream that was cut off before it went down

**Status: fixed.**

## How it showed

A tester of the clients had the lead, and a tester of fixes confirmed it, on four validators and an observer with two upstreams.
One upstream was cut off from the other validators, but not from the observer, and was killed 6 s later. Each run did that to both upstreams in turn.
In two runs, 177 and 188 orders that the observer had called `received` never reached a block. That breaks P81.
None was lost if the cut healed instead, or if the upstream was killed with no cut before it.

## Cause

The observer forgot an order once a cut that was 2 s later had not taken it. So it had nothing left to send again when the upstream went down.

## Fix

An order that an upstream has received is kept for 35 s, which is longer than a block can take it under the default rules (`heldFor` in `follow/tracker.go`).
It still counts against that upstream after 2 s.

That first fix left out envelopes that have both a cancel and a placement. Once the cancel was 750 ms late it went to another upstream alone, and the observer kept only that.
Now the whole envelope is also kept, as a remainder, just as a plain order is (`keep` in the same file). It is forgotten when a block takes it whole.

Those two fixes still gave late orders up after 2 s while over 32,768 were waiting, to make room for new ones. The third fix turns that round.
An order that has been called received is never given up for room. One that finds no room is still passed on, but is answered `unknown_outcome`.

- **The room is shared out** (`follow/room.go`). It is twice what it was. An upstream may hold no more than is still free, so one that drops orders fills half of it at most. An account fills a sixth at most.
  All the orders that their upstreams call `replayed` count as one account's, since anyone can send those. A sample is tracked even with no room, so an upstream that has filled its share is still shunned.
- **Other ways to forget such an order are closed.** It was sent again only once, and was lost if the next upstream's queue was full or that upstream refused it. It is now offered until one receives it.
  It also outlasts a skip of the observer's book, and a jump of its ledger. A remainder is made with the receipt, and not later when there may be no room.

If all upstreams went down, the observer still took the one that had an order to have it when it came back, though it might have been restarted.
Since the fourth fix, the order goes to the first upstream that comes back, whichever that is (`sweep`).

## Cost

An observer can hold 131,072 envelopes with orders, or 64 MiB of them, for 35 s. An order can be placed up to 30 s late, as it could be when such a cut healed.
Once a share is full of orders that no block takes, new ones of that share get `unknown_outcome` for up to 35 s, and the shipped clients send those again. They trade as they would have.
Many funded accounts can together fill an upstream's share. By reading, so can replays of many accounts' recent orders that the upstream calls received because it has not seen them. That too costs only receipts.

The lab ran 2,000 native clients at 12,000 messages a second through one observer, once before the third fix and once after. The observer took 0.98 and 0.99 cores, and 542 and 556 MiB. The p99 to a fill was 538 and 542 ms, and nothing was answered `unknown_outcome`.
The documented 42,000 a second was not run again. The lab and both nodes had four cores between them, and at 24,000 a second the lab itself was 5 s late, so that load was not sustained. That run had 26 such answers.
A test shows that there is room for a second's worth of the documented load beside a flooding account, and for three quarters of that beside an upstream that has filled its share.
After all upstreams have been down, every order that still waits is sent again. That load was not measured.

## Tests

`TestAnOrderIsSentAgainIfItsUpstreamGoesDownLongAfterItWasCutOff` in `internal/serve/follow` fails without the fix. The script was run again, and lost none of 9,202 received orders under five kinds of fault.
`TestTheNewOrderOfAReplacementOutlastsItsUpstream` fails without the second fix. `TestAnOrderOutlastsItsUpstreamThoughManyAreWaiting` fails without the third, and `room_test.go` has its other cases.
`TestAnOrderIsSentAgainIfAllUpstreamsGoDownAndItsOwnComesBackFirst` fails without the fourth.

The first case was run again on four validators and an observer, with 300 envelopes a second, a third of which had a cancel too. To crowd the observer, it was built with 1/256 of its room.
Before the third fix it lost 404 of 7,243 that it had called received, and after it none of 6,872. With its usual room it lost none of 7,299.

## Attempts to break the fix

A tester of fixes sent plain orders, replacements, cancels, and batches of an order and a cancel through an observer of two of four validators. Each upstream in turn was cut off from its peers.

| Then | Code | Received | Of those, lost |
|---|---|---|---|
| Killed after 6 s | First fix | 2,207 | 30 replacements, and the orders of 23 batches |
| Killed after 18 s | First fix | 4,546 | 44 replacements, and the orders of 29 batches |
| Killed after 6 s | Second fix | 2,452 | None |
| Stopped after 18 s | Second fix | 4,998 | None |
| Healed after 6 s | Second fix | 2,439 | None |

No plain order that was received was lost, none rested twice, and none stayed open after a cancel that was received. The loss of batches had not been known.
That tester wrote the second fix.

Another tester used the same kind of network. Each round had 192 cases: plain orders, replacements, batches, replacements of replacements, replacements that were then cancelled, and in some rounds replacements that were sent twice.
One upstream was cut off from its peers, and was killed 4 to 6 s later.

| The other upstream | Code | Rounds | Lost |
|---|---|---|---|
| In reach | Second fix | 3 | None |
| Out of the observer's reach until 5 s after the kill | Second fix | 2 | In each, no plain order, but all 128 new orders of replacements and batches |
| In reach | Third fix | 2 | None |
| Out of reach until 5 s after the kill | Third fix | 1 | None |
| Out of reach until the killed one was back | Third fix | 1 | All 160 new orders that had not been cancelled |
| Each of those three | Fourth fix | 4 | None |

No order stayed open after its cancel or replacement was received. `TestTheNewOrderOfAReplacementWaitsWhileEveryUpstreamIsDown` has the case of the second row, and fails with the second fix.
That tester did not try the third fix's sharing of room. That tester wrote the fourth fix.

A third tester, who wrote none of the four, tried the third and the fourth. Their tests fail with the bound on room, or the wait for the first upstream, taken out.

| Case | Result |
|---|---|
| The last tester's two cases in which the other upstream is out of reach | Nothing lost in three rounds |
| 120 accounts each send an order, and 96 of them then a cancel by ID, client ID or market, or of everything. One of two upstreams is cut off, and is then killed (twice) or healed | Every order was open or cancelled, as it should be |
| The same with 80 accounts and an only upstream, which cannot reach the others' order ports and is then restarted | The orders were sent again without their cancels. These fixes caused that: [bug 254](../clients/bug-254-order-resent-without-its-cancel.md) |
| The upstream is started again at once | Its orders were lost if no poll saw it down: [bug 255](bug-255-quick-restart-of-an-upstream.md) |

With the fixes of those two bugs, the audit's `observers.toml` was run once on six busy cores, with 10 validators and seed 4711. Two upstreams made 464 attempts to drop orders.
The lab found no violation, and the audit no broken promise. But the audit failed its own check `lies_told`, since no honest validator read either block with an invented fill. It was not run again.
The lab missed two targets: 0.18% of fills were stale while up to f validators were faulty, and 1,267 useful cancels got only `unknown_outcome` in the phase of halts. No run without the fixes was made to compare.
In the last 40 s, which have no faults, nothing was answered `unknown_outcome`, the slowest cancel took 1.9 s, and an observer used 214 MiB.

The room was not filled on real nodes, so its sharing has been tried only by its author. No load above 2,400 messages a second was run.
