# Bug 835: two payments are both `done`, and one is made

**Status: fixed.** For payments that an Ethereum wallet signs, see [bug 1090](bug-1090-two-wallet-requests-one-envelope.md).

The test of the shipped clients found it. Two processes with one key each paid 10 USD on the same tick of a timer. Of 40 payments that were `done`, 28 to 35 were made.

**Cause.** An ID is the clock's reading, and ed25519 is deterministic. So both processes made the same bytes, and each took the one outcome for its own.

**Fix.** Both clients add randomness to the nonce of each new envelope's signature, as hedged ed25519 does. A verifier sees no difference, so nodes of
any release take it. The fingerprint covers the signature, so the loser's ticket sees another envelope under its ID, and ends with `replayed`.
Two fingerprints agree once in 2^64. Go uses curve25519-voi's `AddedRandomness`. Noble's ed25519 has no such option, so TypeScript does the steps of RFC 8032 on its points.

Signing with a given clock reading (`SignAt`, `sign(actions, now)`) stays deterministic. So the published vectors hold, and a program that makes the same envelope again after a crash still can.

**Other options.** Random microseconds make it only a thousand times rarer. They also let a cancel of all miss an order that another process signed earlier in the same millisecond.
A field of salt would need a new envelope, and so a protocol.

**Cost.** 32 random bytes for each signature. The loser must send its action again. Of two equal cancels of all under one ID, the second now ends with `no_outcome`.

**Tests.** `TestOfTwoEqualPaymentsUnderOneIDOnlyOneIsCalledDone` in `client`, and "two clients that make the same payment" in TypeScript's `sender.test.ts`.
