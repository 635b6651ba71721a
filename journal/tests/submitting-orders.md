# Tests that changed with backups and the streams' pipeline

Nobody but their author has reviewed these yet.

| Test | What changed | Why it is as strict |
|---|---|---|
| `TestEnvelopesThatGoToOneValidatorKeepTheirOrder`, `TestAFailoverThatIsOverLeavesLaterEnvelopesInOrder`, `TestAnEnvelopeJustAfterAFailoverIsNotOvertaken`, `TestAnAccountThatStopsSendingCopiesKeepsItsOrder` | They became the cases of `TestUnflaggedEnvelopesKeepTheirOrder` | The same order is required, with no pause after a failover and no expected failure |
| `TestACopyIsNotHeldUnchecked` | Deleted | `TestAnEnvelopeThatIsHeldAsABackupIsCarriedOnceItComesUnflagged` holds a backup through the gate. `Keep` takes only early cancels, as before |
| `TestAnEnvelopeThatIsHeldInVainIsCarriedOnce` | Now `TestABackupThatIsHeldInVainIsCarriedOnce` | It also requires their order |
| The tests of `standby_test.go`, and two of `halts_test.go` | They flag their copies, where they had passed a trial. Whether the account's next envelope is held is no longer asked | A liar's echo may now delay none, where it could delay 10. The wait behind a slow liar has a second, shorter bound |
| `TestAStreamOfNothingButRefusalsIsSlowed` | The stream is slowed after 65,536 refusals, and not 64. It runs in simulated time | **It is looser, on purpose:** the pause held up honest cancels ([bug 1940](../bugs/fixed/api/bug-1940-cancels-behind-their-senders-orders.md)) |
| `TestAStreamThatHasHadItsShareOfTheLaneIsNotExcused` | Deleted | It required that very fault. `TestACancelDoesNotPayForItsSendersRefusedOrders` requires the opposite |
| The tests of late cancels, in `gate` and `api` | They expect `nonce_too_old` for `rate_limited` | The same envelopes are refused |
| The harness of `api` | A stream's orders give way only after an hour | So a busy machine sheds none. The tests in `pipeline_test.go` have the true time |
| `TestARequestThatIsNotAnsweredEndsTheSession` | It calls `begin`, where `submit` is gone | The same assertions |
| `TestAReceivedCancelOutlivesPowerCutsOfAll` | Its validator has a book at first | Without one it now refuses the order that the test puts between its cancels |
| `TestAnEarlierReleasesMarkCountsUnlessTheKeyMayHaveMoved`, `TestAnUpgradeAfterGoingBackKeepsTheRecord` | Now `TestNoMarkOfTheSecondReleaseIsTrusted` and `TestAnUpgradeAfterGoingBackToTheSecondReleaseDoubtsTheRecord` | They require doubt where they allowed trust |
| `TestTheStatusOfAnEarlierReleaseIsRead` | Replaced by `TestAnUpstreamOfTheSecondReleaseIsGivenNothingUntilItIsUpgraded` | That status is still read, and now refused |
| `TestAStreamTakesCancelsWhileItsRefusalsAreConfirmedTogether` | It waits for the first confirmation to begin, and for all requests to be ruled on, where a read-ahead of one message had seen to that | The same assertions |
