# Bug 2700: a vault's leader could call a withdrawal off, or choose its moment

**Status: fixed.** It was never released.

## How it showed

By reading, and then in a script. A request is priced 15 s after it is made and cannot be taken back, so that nobody can leave at an index which it knows to be late.
But a leader had four ways to decide, in the very block that served a friend's request or its own, whether that was paid. None needs a fill, so neither of the vault's limits applied.

| The leader | Then | In the script |
|---|---|---|
| Lowers the vault's leverage | Nothing is free, and a withdrawal that allows no closing cost ends unpaid. An honest holder in a market with no bids was kept in the same way | $874 of $3,986 was paid, and then $0 of $400 |
| Has withdrawals close their share, behind a line of small ones | The friend's waits, until the second at which the leader switches that off | It was held back |
| Has a friend deposit 19 times its own withdrawal | Its stake must stay | $36 of $4,000 was paid |
| Makes a request of its own during a distribution | Its part waits, for as long as it renews that request | It was put off |

It would let a request pass only when the true price was below the index. In a vault at 10x, a lag of 0.1% is 1% of the sum, from the holders who stay. With no lock that can be repeated every minute.
These gains are by calculation. No run has taken them from a real feed.

## Cause

Whether a request was paid, and when, depended on things that the leader could change after it, at once and for nothing.

## Fix

- What a vault can spare goes by the markets' margins, whatever leverage is set.
- A withdrawal keeps the setting that the vault had when it was asked for.
- A deposit is refused if the leader's stake would be too small after the withdrawal that it has waiting.
- A leader's part of a distribution waits for its own request only if nobody else holds shares.

| Also considered | Why not |
|---|---|
| Refuse a change of leverage or settings while a request waits | One holder of $5 could then freeze them for ever, and bots set their leverage whenever they start |
| Pay nothing beyond what closing has freed | A leader who has every withdrawal close its share could then keep all holders in, in a market with no bids |

## What is left

- A leader can still time a request by fills: it can use up the spare margin, or hold a position that has lately moved. It must open those again each time, which the loss limit stops.
- Any holder that asks for more than the vault can spare, with no closing cost, may choose in that block to bid for its own share. It so keeps its exposure if the index is too low.
  That costs it both fees on the whole share, and it cannot choose the moment.

## Tests

The script `vault-options` of `internal/core/ledger`. Each of its four parts was first recorded without the fix. The model, the lab's checker and the storm follow the new rules.
In the script `vaults`, a leader's part of a distribution now comes with the others', and so leaves out the deposit that it had waiting.
