# Bug 1066: a decree pays an address with a wrong checksum

**Status: fixed.** Found by the test of the operator's tools.

**How it showed.** `decree draft --pay` took an address that `transfer` refuses.

**The cause.** Each command called the check for itself.

**The fix.** `--pay`, `--changes` and `--fund` make it too, and so does the function that reads a payee, which covers `deposit sign`.

**The cost.** None.

**The tests.** `TestADraftRefusesAPayeeWithAWrongChecksum`.
