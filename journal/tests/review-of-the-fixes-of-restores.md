# Review of the tests that the fixes of recovery altered

By the test of recovery, for the changes from 76b2f28f to 74591d59. No test of this part was deleted, and no limit, seed or workload was lowered. One case lost its only test.

| Test | Change | Verdict |
|---|---|---|
| `TestTheColdStoreStopsAGoAhead` | Required a refusal beside given-up files, and now requires a go-ahead | Follows bug 3914 on purpose. Its other refusals stand |
| `TestGivenUpBlocksInAStoreDoNotHideTrueLaterOnes` | Expects one finding for two, bounds it by the true height, and adds files that were begun early | Stricter on true blocks. **But with the row above, no test now requires a finding with `WasGivenUp`,** which must still stop a go-ahead if a file cannot be read or there are over 8 GiB |
| `TestAValidatorThatSignedGivenUpBlocksIsToldToForgetThemAlone`, now `...ForgetsThemByItself` | Needs no operator, and the chain must use the vote | Stricter on the outcome. Its four checks of the advice moved to `TestTheAdviceNamesAllThatWouldBeGivenUp`, on a report made by hand. That is a little weaker: no test has a real validator with a remote signer give that advice |
| `restoreInEveryWay` | The node's own height is checked apart, at each call. The new field `Protocol` is compared with itself | As strict. The new field is not checked there |
| `TestAGoAheadOnAGivenUpBackupMustGiveTheLaterTimelineUp`, `TestACertificateKeepsAPeersLock` | A field's new name | The same |
| The comeback harness's `send`, and the waits for a receipt in the tests of lost books, too few books, liars, replaced disks and state sync | `replayed` counts as received, and the same bytes go again after `unknown_outcome` | Only the setting up. The assertions are the same |
| `TestACommittedTransferHasAnOutcomeAfterEveryValidatorCrashes`, `...AfterEverySavedBookIsLost` | They wait for the crash, and not for a receipt | As strict about the outcome. That receipt now waits for the block at which they crash |
| The mutant `silent-restart.patch` | Follows the changed line | Its condition is still always true |
| The trials of upgrades | Two more, from 76b2f28f. Going back uses the trial's own old release | The old trials are the same |
| The tests of second marks, store identity, the watchdog, the search, seeded observers and client IDs | Only additions. Three are expected to fail, for bugs 3905, 3949 and 4143 | Nothing weaker |

Two scripts were written or adapted for these fixes.

- **The cost of the check, and going back.** Its library differs from the earlier one only in the binary that founds the network. It compares the count of open orders, and not their IDs.
- **A stored file whose reads hang.** It has no earlier script to be compared with, and allows 120 s for a vote and 60 s for the chain. It was read, and not run.
