# The setting signed last stands

Status: current.

## The problem

No transport keeps envelopes in order across a failover: bugs 242, 253 and 257 are three ways to lose it. For orders the harm passes. For settings it lasts.
On four validators, a revocation that was sent ahead of its grant was refused, and the key was then granted.

## Options

| Rule | Result |
|---|---|
| Refuse every action that a higher ID has overtaken | One pause of 4 s would have refused 314 of 1,661 placements. With no fault at all, it would have refused 572 of 1,000 orders that were posted five at a time |
| Sort each account's actions within a block | It rescues only 79 of those 314, and nothing across blocks |
| Sign each action's predecessor | Hyperliquid's clients cannot |
| Mark the highest ID that has set each thing, as the dead-man switch did already | Chosen. In a prototype, no shuffled delivery of 200 left the wrong leverage, where 166 had |

## What the prototype got wrong

- It marked every revocation, even one that the ledger refused for its signer. So a trading key could keep its owner from granting keys. Only an owner's revocation marks now.
- It let a revocation undo a grant that was signed after it. That is refused now. With the first mistake left in, a stolen key could then have superseded its own revocation.
- It left out subaccounts' names, and took the approval by which a key frees itself for a setting of a name.

## What it costs

A setting leaves at most two marks in the book for one nonce window, so the message rate bounds them.
A machine whose clock is behind another's gets `replaced` for as long as the difference, and a stolen trading key can so hold a leverage for 5 s after it is revoked.

A revocation that finds no key still says `key_not_allowed`, though it now has an effect. To say `done` would hide a mistyped address, which is the worse mistake.
If such a revocation also comes under an ID that has been used, it has no outcome and leaves no mark, and must be signed again.

## Tests

`settings_test.go` in `internal/core/match` shuffles each kind of setting over blocks, and the matcher's model has the rule.

## Attempts to break the fix

A reviewer who did not write it read the change. A revocation beyond the rate leaves no mark if it finds no key, so only the throttle stops the grant that it overtook. No test held that,
and `TestARevocationBeyondTheRateStopsTheGrantThatItOvertook` now does. By reading, an approval that is superseded leaves the name's earlier wallet in place; it is answered `replaced`. No real failover was run.
