# Bug 3952: a start just before many payments fell due could lock the bridge

**Status: fixed.** The project's own record had it, by reasoning.

**How it showed.** The guard gives a proof half of the time that is left. A program that started 3 s before 100 payments fell due locked if it had not proved all by its next look.

**Fix.** After a start, a missing proof is no reason to lock as long as each look finds fewer missing, for a minute at most. A contradiction or a denial still locks at once.

**Cost.** A forged payment that is about to fall due, behind true ones, is locked some looks later if the program has just started and no validator denies it.

The record also said that programs which are over 30 s apart refuse each other's batches. That was not changed: the least size of a batch halves every three turns, so the refusal ends within twelve, as `TestTheLongerNoBatchIsPostedTheSmallerOneIsSigned` shows.

**Test.** `TestAfterAStartTheGuardWaitsForProofsAsLongAsTheyKeepComing`.
