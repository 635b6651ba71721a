# Bug 214: a revocation that was refused beyond the message rate acted when it was replayed

**Status: fixed.**

## How it showed

A tester of the validator's rules found it, on four real validators. An account at its message rate revoked a key that it did not hold, and was refused with `rate_limited`.
It then granted that key. The revocation's bytes came again within 30 s, the key was removed, and its orders were dropped. This broke P21.

## Cause

A revocation runs whatever became of its ID, so that a stolen key cannot stop it. Only the book's memory of the envelope keeps it from running twice.
Beyond the rate the book remembers just those that succeed, which bounds that memory. But it answered the others too.

## Fix

A revocation has an outcome only if the book remembers it (`revoke` in `match/account.go`), much as in [bug 170](bug-170-refused-cancel-acts-later.md).

## Cost

The rules of the book changed, so all validators must change together. A revocation beyond the rate that finds no key, or no room in the block, has no outcome.
Its sender waits, and a copy may act until the nonce window has passed.

## Tests

`TestARevocationBeyondTheRateIsNotRefusedAndThenCarriedOut` in `internal/core/match` fails without the fix, and the model has the rule. With the fix, the tester's script finds one outcome.
`TestRevokingAKeyThatIsNotHeldDoesNotPassTheRate` looked for the refusal. It now checks that exactly as many actions are answered as the rate allows.

## Attempts to break the fix

A tester who did not write it ran the first script again on four real validators. The revocation had one outcome, `done`, when its copy came. Both tests fail with the fix undone.
By reading, a revocation is answered only where it is remembered, and a copy from beyond the nonce window is stopped by the ledger. No hole was found.
