# Tests that the flat book changed

The matcher's model, its scripts and golden files, and the recorded chains are unchanged. These tests read the book's private structures, and follow them.

| Test | Change | Why it is as strict |
|---|---|---|
| `TestMemoryIsReused` | Counts the levels in the ladders' tables, where it counted those of a slab | The limits are the same. That a table shrinks is now in `TestTableAgreesWithAMapAndShrinks` |
| `TestStagingAndPostponingChangeNothing` | Links a ladder up to a random order's price, where it set how far takers would reach | Every arrival is now postponed, so early linking is what varies |
| `TestIDListAgreesWithAMap` | Lends a list by setting its flag | The same steps and checks |
| `TestByRankIsAStableSort` | Sorts moves, where it sorted touches | The same draws |
| `TestShortStringsTakeTheRoomOfLongOnesThatWent` | Puts the rooms on the free list itself | The arena no longer frees one room at a time |
| `TestRememberedRequestsGiveEachOrderItsOwnExcerpt` | Asks the owner's desk what it remembers | Each desk now has a reader |
| `TestThePurePackagesOnlyCompute` | Excuses `hash/maphash` in the book | It seeds the slots of hash tables. Nothing lists a table without sorting, and the tests of crews and checkpoints would show it |
| Planted bugs `books-drift`, `newest-first`, `shards-depend-on-their-order`, `undo-leaves-sizes` | Planted in the new lines | The same faults |

`BenchmarkDigests` now also times the encoding of statements, which the same pass does.
