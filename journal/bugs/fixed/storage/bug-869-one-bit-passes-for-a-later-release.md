# Bug 869: one wrong bit in a volume kept a validator down

**Status: fixed.** The review of the design found it.

**The cause.** A volume's version was believed without a checksum.

**The fix.** Another version counts only if the trailer's checksum holds. Otherwise the volume is opened, and each read is checked by its hash. So a later layout with another trailer must raise the data folder's format too.

**The tests.** The test that changes each byte of a volume now requires that it opens, and `TestAWholeVolumeOfAnotherVersionIsRefused` keeps the refusal.
