# Bug 3008: `recover --forget` failed on a remote signer's folder

**Status: fixed.** Found by the test of restores, on real validators.

**How it showed.** It exited with `bad_config`. The signer handed its record back, and the chain stayed halted.

**Cause.** The command loaded a whole home, and a signer's folder has never joined. `check` and `backup --keys` failed in the same way.

**The fix.** Those commands and `restore --keys` read a signer's folder with the function that `halyard signer` uses. The advice names the signer.

**Test.** `TestTheOperatorsCommandsServeASignersFolder`, which was seen to fail without the fix.
