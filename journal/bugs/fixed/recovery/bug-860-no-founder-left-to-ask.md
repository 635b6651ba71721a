# Bug 860: once the other founders had left, a wiped validator or a newcomer never caught up

**Status: fixed.**

The test of seats found it. After every other founder had been replaced, a validator that lost `data/` stayed at height 0, and so did any newcomer.

## Cause

A node learnt of seats only by asking, and knew only the founders' addresses. A newcomer did not listen until it had found its seat.

## Fix

The proof beside the keys outlives `data/`, and has the later addresses. `join --newcomer` copies it if the published folder has it. Failing both, the sitting validators bring it as news (`mesh/news.go`), for which a newcomer listens from its start.
That costs a validator one call a second to each seat that is down, once the seats have changed. See [the decision](../../../decisions/consensus/who-sits.md).

## Tests

`TestANewcomerThatKnowsNoLiveAddressIsToldOfItsSeat` and `TestAFounderThatLosesItsDiskBeginsNoSecondChain`.
