# Bug 16: a payment that was made is reported as refused

**Status: fixed.**

## How it showed

It was found by our review of the clients.

One liar passed a transfer on, and refused it. An honest validator then refused it too, because it had already acted. The command failed with no ID,
and the screen offered the payment again. A liar could also tell a custodian `replayed` of a deposit that was never credited.

## Cause

Two refusals were taken for a verdict, by `Do`, by the command and by the dialogs.

## Fix

Only a block settles an action that may have left.

- `Send` and `Do` fail with an `UnknownError` (`UnknownOutcome` in TypeScript), which has the ID and the ticket. It does not unwrap to the refusal.
- `replayed` counts as a receipt after an earlier offer that was refused, as it did after one that got no answer.
- The command exits with status 3 and `unknown_outcome`, and quotes the validator. For an action that moves money it first waits for the proof, and then says `not_taken`.
- It says `replayed` of a deposit only after it has checked the body of the block that credited that number. History only tells it where to look.
- The screen shows "Unknown", with the validator's words and the ID, and the dialog cannot send again until a block has settled the action.

## Cost

A payment that honest validators turn away takes the nonce window (30 s) to fail, where it took milliseconds. Their reason is shown at once.
Scripts that matched `error: insufficient_margin` from a gate now get `error: unknown_outcome`. A repeated deposit whose block no validator keeps ends as `not_taken`, and not as `replayed`.

## Tests

`cmd/halyard/false_refusal_slow_test.go`, `web/test/false-refusal.spec.ts`, and `TestMoneyComesAndGoes` for the proved replay.
`cmd/halyard/liar_slow_test.go` runs both clients and the command against a seeded liar, and holds each of their claims against the blocks.

## Attempts to break the fix

Both clients, the command, the screen's list of activity and Hyperliquid's API were read for a place that takes a receipt of `unknown_outcome` for a refusal, and none was found. No new test was written.

The seeded liar now also meets cancels, replacements, deposits, withdrawals and a reset, in all three clients (`cmd/halyard/liar_cancels_slow_test.go`).
That found bugs [96](../ledger/bug-96-stolen-deposit.md), [97](bug-97-status-one-after-an-effect.md) and [104](../ordering/bug-104-cancel-refused-by-its-own-copy.md).
