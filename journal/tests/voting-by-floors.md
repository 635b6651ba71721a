# Tests that changed with voting by floors

Each of these needs a review by someone else.

| Test | What changed | Why it is as strict |
|---|---|---|
| `witness`: the tests of the level check, the fallback, reminders, objections, skipped runs, the renewal and the wait after a restart | They moved to `protocol3_*_test.go`, and found their networks with protocol 3 | Their bodies are the same. `floors_test.go` tests what replaces them |
| `TestWhatAWitnessRefuses` | It lost the case of a cut that hides a cancel | `TestNoRunOfEmptyBlocksWaivesTheLevelCheck` has the same cut under protocol 3. Voters now refuse it, in `TestWhichBlocksMeetAVotersFloors` |
| `budget`: the tests of the wait for reports and for a lone backlog; `ledger`'s `TestAfterAHaltTradingWaitsForABacklogThatIsAlreadySealed`; `TestASliceWaitsForTheCancelsOfAStall` | They run under protocol 3's rule | Protocol 4 has no such waits, and `pause_test.go` tests its pause |
| `TestNothingTakesLiquidityAfterAHaltUntilAQuorumHasReported` | It is now `…InThePauseAfterAHalt`, and bounds the blocks by the pause and not by four | The rule changed. What it requires of those blocks did not |
| The script `twap` | One more block comes before a TWAP expires, after 69 empty ones | The first is now cancel-only. Neither has a fill |
| The expected failures of bugs 131 and 1710 | Deleted | They tested parts that protocol 4 does not use. The adversary's `siege` fails under protocol 3 for each |
| The expected failure of bug 742 | Its gap of 8 s now passes, and is required to give 10 s. A gap of 13 s is the new expected failure | It only adds a case |
| The patches `2-clogged-lane` and `9-spent-credit` | They moved to `testdata/protocol3`, and need `-protocol=3` | They undo parts of the level check. They still apply, but were not run again |
| The liars of the lab, the adversary and `TestLiarsCannotHideACancelForLong` | They disregard their own floors | Otherwise they would not propose the cuts that the tests are about |
| `TestTradingResumesWithCancelOnlyBlocksHoweverQuickTheRestart` | It founds its network with protocol 3 | Protocol 4 forces no halt after a restart. The adversary's `siege` holds its receipts across one |
| `TestOrdersStopsTWAPsAndADeadManSwitchSurviveAPowerCutOfAll` | The power stays off for the halt gap, and the switch's deadline is that much later | It requires all that it did. Protocol 3 made every restart of all last that long |
| The adversary's power cuts | They see the syncs of files that are opened for reading and writing | They used to take the whole log of batches, which no power cut can |
