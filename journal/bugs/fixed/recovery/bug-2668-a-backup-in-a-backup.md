# Bug 2668: a backup of the data took in any file that lay in `data/`, even a backup of the keys

**Status: fixed.** Found by hand.

**Cause.** It left out the folders beside the stores, but no file. So each backup that was saved there went into the next. A backup of the data is said to hold no secret, and is handed to other operators.

**The fix.** Beside the stores it takes only the manifest and the markers.

**Test.** `TestABackupHasNoFileThatAnOperatorLeftInTheDataFolder`, which was seen to fail without the fix.
