# Tests that changed with the flat ledger

[The design](../decisions/ledger/flat-ledger.md) changes no root, so no script, recorded chain or golden file was recorded again.

| Test | Change | Why |
|---|---|---|
| `TestAnAlarmTreeIsASortedSetWhoseOldVersionsStay`, `TestEditingInPartsGivesTheSameTrie`, and the check of `First` in the trie's model | Deleted | So is the code that they tested |
| `TestTheSurveyFindsEveryDueAccountAndValuesFewOthers`, `TestTheSurveyPassesOverNoAccountThatIsDue` | Replaced by `TestTheSurveyFindsJustTheAccountsThatAreDue` | It still requires exactly the due accounts, and now by the full arithmetic of pools, with large, overdue and bankrupt ones and blocks that have no scan. It no longer requires that few others are valued, since all are |
| `TestWorthNeverOverstatesAPositionAndIsExactForAPlainOne` | Replaced by `TestExcessIsEquityLessMaintenanceMargin`, on the same inputs | The bound is gone, and what took its place is exact |
| `TestAWatchlistMissesNoAccountThatFallsDue` | Renamed `TestALoadedLedgerAndARunningOneFindTheSameAccountsDue` | There is no watchlist |
| `TestADirectoryHasTheRootTheAccountsAndTheChangesOfATrie` | Two more kinds of address | Stricter |
| `TestPagesOfRecordsAgreeWithAMap` | Follows the new calls, and also compares the root with a trie's | Stricter |
| `TestAnAccountAndItsEarlierCopyFindEachPosition` | Copies the account itself | The method that did is gone |
| `TestThePurePackagesOnlyCompute` | The ledger may import `hash/maphash` | It seeds the places of a set that is never walked, as a map's are seeded |
| The planted bugs `never-liquidates` and `rounding-loses-money` | Follow the lines that moved | The same two bugs |
| The history's benchmark | Its made-up fills have blank notes | Notes are now taken as a fill is made |
