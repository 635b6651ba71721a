# Bug 3005: a second mark that was switched off vouched for an old record

**Status: fixed.** Found by the test of upgrades, on real validators.

**How it showed.** Operators took snapshots, removed `second_mark`, and later returned to the snapshots. All trusted their old records, and a proved fill was reverted with no timeline.

**Cause.** Nothing cleared the mark when the setting went, so it named the record of that moment for good.

**The fix.** `second-mark.path`, beside the record, says where the mark is. A start with no setting, or with another folder, empties that mark before anything is signed. If the mark is not there, the start and `halyard check` refuse, since an empty mount point looks the same as a device that has gone.

**What it cost.** An operator whose device is gone for good must remove that file, as the refusal says. A mark that is dropped under an earlier release, or in the very stop that upgrades from one, has no such note, and must be deleted by hand.

**Test.** `TestASecondMarkThatWasSwitchedOffVouchesForNoSnapshot`, which was seen to fail without the fix.
