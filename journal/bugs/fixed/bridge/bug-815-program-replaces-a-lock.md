# Bug 815: the program replaces its operator's lock

**Status: fixed.** Found by the test of custody. A lock waited in the pool, the program sent a batch with the same nonce, and the contract went on paying.

**Cause.** The program outbid whatever its hot key had waiting.

**Fix.** It asks the node what waits, and replaces only a batch or a claim. A lock replaces anything. A lock also offers sixteen times the going fee, and nothing else over eight,
so the pool's own rule protects it when a balancer hides it from the program. That offer costs nothing, since a block charges only its base fee and the tip. `bridge lock` watches the contract, and sends again.

**A wrong guess.** `txpool_contentFrom` was to tell a restarted program what its last run had sent. anvil has no such method, and a provider need not. So the program also notes its last hashes in `last-sent.json`.

**Cost.** A program that has lost that file, on a node that keeps its pool closed, relays nothing until its old batch is mined or dropped. It still locks.

**Tests.** `TestTheProgramLeavesALockOfItsKeyInThePool`. `TestAWaitingBatchIsReplacedAfterARestartAndByALock` guards what worked before.
