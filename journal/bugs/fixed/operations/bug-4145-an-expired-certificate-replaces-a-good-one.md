# Bug 4145: an expired certificate took the place of a good one

**Status: fixed.** Found by the test of the operator's tools.

**How it showed.** After a renewal with an expired pair, clients failed, and `status` had no warning.

**Cause.** A new pair was checked only for a key that fits.

**The fix.** A pair outside its dates is not taken up, and `status` warns of it. So it does when the pair in use expires. A node still starts with such a pair, since it must vote.

**Cost.** None.

**Tests.** `TestACertificateOutsideItsDatesNeverReplacesAGoodOne`, seen to fail without the fix. The script that found it now passes, and so does its control.
