# Expected failures that gave way to tests of a bound

These asked for what [no design can do](../impossible.md), which names the test of each bound. All but the last were deleted, since that test already existed.

| Bug | The expected failure |
|---|---|
| 116 | `TestTinyOrdersAreMetBeforeAWorsePrice` |
| 117 | `TestBooksAreNotGivenUpForLiarsAndTwoLostDisks` |
| 130 | `TestALiarWithATrueCopyDoesNotPutOffAReset` |
| 135 | `TestReplaysCannotKeepOutALateCancelOfAnOrderThatATrailingBookLacks` |
| 136 | `TestOneSilentPeerDoesNotStopAValidatorThatCameBackToALock` |
| 924 | `TestAStrangerCannotSpoilANewAPIWallet`. Its replacement keeps its control, and also requires that a payment after the approval is refused |
