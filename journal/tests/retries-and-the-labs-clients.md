# Tests that changed with the holding of flagged retries

[The review](review-of-the-release.md) has since made the second row stricter. [The decision](../decisions/ordering/trouble-that-feeds-itself.md) says why.

| Test | What changed | Why it is as strict |
|---|---|---|
| `TestAHeldRetryIsCarriedOnceTheOtherLaneIsSeenToFail` | In "blocks go on, and the book doesn't", two blocks commit, and not one | **It is looser by one block, on purpose.** After one, the retry must now stay held: `TestTheEndOfASlowBlockReleasesNoRetryThatTheBlockHasTaken` |
| `requoter` in `client/trouble_test.go`, and `requote` in `outbox.test.ts` | They count backups too, if those are at most a second old | Resent cancels are now flagged, and a validator carries the young ones. The expected counts are the same |
| The lab's shared clients | They pace their moves, flag resent cancels, send no received cancel again unless a liar had it, and keep cancels that got no answer | They are gentler on the network, as the SDKs are. The fault tests' `restless` clients move and resend as before, but that backups of orders now queue behind other requests, and a cancel's copy to a second validator is flagged |
