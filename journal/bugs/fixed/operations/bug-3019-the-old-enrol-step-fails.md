# Bug 3019: the `enrol` step of a55afadd's guide failed

**Status: fixed.** Found by the test of upgrades, on real validators.

**How it showed.** Run as the service's user with no `--operator-key`, it refused.

**Cause.** It wrote the operator key beside the home, in `/var/lib`, where that user may not write.

**The fix.** If that is denied, the key goes into the home, and the command names the file. No backup takes it from there, and `check` and `status` warn until it has been moved.

**Test.** `TestAnOperatorKeyThatMayNotLieBesideTheHomeGoesIntoIt`, which was seen to fail without the fix.
