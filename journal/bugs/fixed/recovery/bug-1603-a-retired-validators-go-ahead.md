# Bug 1603: a retired validator took a go-ahead, which counted for nothing

**Status: fixed.** Seen in the fixes to signing. After a reboot its go-ahead exited with 0 and said that the validator goes on, so operators could count one that no quorum includes.

**Cause.** The guard asked only whether the record was in doubt.

**Fix.** A validator whose seat has ended by its next height refuses, and says why. A leaver that still sits [takes one](bug-1136-leavers-go-ahead.md) as before. It costs nothing.

**Test.** `TestARetiredValidatorRefusesAGoAhead`.
