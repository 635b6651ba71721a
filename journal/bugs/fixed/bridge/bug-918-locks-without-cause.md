# Bug 918: honest custodians lock the bridge for no cause

**Status: fixed.** Known from [the work on steady tests](../../../tests/steady-bridge-and-browser-tests.md) and [the bridge's design](../../../decisions/bridge/bridge.md).

**Two states for one block.** A deposit that read as settled, with a refund that read as missing, locked at once. That must now be seen at four blocks in a row. A deposit whose credit differs is read again first.
What a finalized block says is asked twice, since it is kept. A queued payment that the ledger contradicts still locks at once: in whichever state it is, a threshold signed it.

**One program cut off from the validators.** Its peers now pass five read-only calls on to their validators, at 20 a second in all. The answers prove themselves, so no peer is trusted.
To believe peers that say "proved" was rejected, since they are the thief's. A program that reaches the EVM chain, no validator and no peer still locks, and must: a thief who silences them all looks the same.
Take two runs with the same batch in the contract. In one the ledger has its withdrawal, and in the other stolen keys signed it and the other programs are down. The program sees the same in both, so it acts the same,
and in the second it must lock. Nothing that peers write on the EVM chain could tell them apart, short of the ledger's proof, since the thief has their hot keys.

**Tests.** `TestTwoStatesForOneBlockCauseNoLock`, `TestAProgramThatReachesOnlyItsPeersDoesNotLock`, and `TestBehindEndpointsThatFailAtRandomAllArrivesAndOnlyForgeriesAreLocked`.
