# Bug 4402: two tests of the engine failed on a full machine

**Status: fixed.** A run of CI found both. Neither was a fault of the product.

- `TestValidatorsThatForgotTheirPrecommitsKeepAPeersLock` read its map of precommits without the lock, while a stopped engine's connection could still write to it. It now reads a copy that it takes under the lock.
- `TestEveryBlockComesWithItsProof` compared a stored block with the applied one, `MissedVote` included. That is true whenever the others decide first, and is documented as not stored. The test compares every other field as before.
