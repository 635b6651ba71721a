# Bug 1611: a thief who silenced the ledger after his withdrawal was neither locked out nor seen

**Status: fixed.** A lead from the second test of the bridge's fixes, found by reading and then shown on a real program.

**How it showed.** A thief with the attestation keys credited himself and withdrew, and from just before that the ledger's total could not be read. The program proved the receipt and posted the batch. Its last reading was good, so it did not lock, and anyone may claim.

**Cause.** Signing needed a proof, and no reading of the backing.

**Fix.** A withdrawal goes in a batch only once a reading that began after its proof has been counted. So each signer has seen the shortfall, later failures count as short, and it locks.

**Rejected.** To lock over a payment that no reading has covered: every program that is restarted in a halt, or reaches only its peers, would lock over honest payments.

**Cost.** A withdrawal waits for one more reading, about 3 s. One from the last seconds before a halt, or that a program first proves in a halt, is batched only when the chain goes on.
A program that starts after the batch, and can never read the total, still neither claims nor locks. The signers guard that payment for as long as one of them runs.

In a halt `bridge owed` said only that a due payment waited for the cap. It now names the halt too. That a program which starts in a halt claims nothing is meant: it has not seen the backing, and the trader can claim.

**Test.** `TestNoWithdrawalIsBatchedUntilTheBackingHasBeenReadSinceItsProof` in lab/crossing.
