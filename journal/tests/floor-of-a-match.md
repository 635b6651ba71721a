# Tests that changed as an account's IDs were split in two

The matcher's model, its scripts and golden files, and the recorded chains are unchanged.

| Test | Change | Why it is as strict |
|---|---|---|
| `TestIDListAgreesWithAMap` | Replaced by `TestAListAgreesWithAMap` and `TestUsedIDsAgreeWithASet` | Its list is gone. Each of the two that took its place is compared with a plain model |
| `TestAnyOpenAgreesWithAList` | Builds the new list of open orders | The same comparison |
| `TestMemoryIsReused` | Adds up used IDs and open orders, and finds the accounts by their slots | The limits are the same. An open order now counts twice |
| Planted bugs `books-drift` and `mass-quote-keeps-the-old` | Planted in the new lines | The same faults |
