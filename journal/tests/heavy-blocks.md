# Tests that changed with the ledger's heavy blocks

[The design](heavy-blocks.md) changes only protocol 4's roots, so no script or recorded chain was recorded again for it.

| Test | Change | Why |
|---|---|---|
| `TestASurveyDoesNotReadAnAccountForItsClosedPositions` | Replaced by `TestASmallMoveReadsNoAccountThatIsFarFromDue` | The exposures that it tested are gone. A scan does read such an account now, but a small move brings no scan |
| `TestTheSurveyFindsJustTheAccountsThatAreDue` | One more case, whose prices creep out of their ranges | Stricter |
| `TestExcessIsEquityLessMaintenanceMargin` | Checks `MayBeDue` to the micro, at one mark and over ranges, in place of `PlainExcess` | That type is gone. Stricter |
| `TestADirectoryHasTheRootTheAccountsAndTheChangesOfATrie` | Its scans no longer ask for overdue accounts | That trait is gone. The survey's test still finds every overdue account |
| `TestShadowChecksSignaturesEarlyAndPassesNoForgery` | Requires all signatures to be checked early, and forges at four fixed places | It forged on each side of the last early one, and none is late now. How they are split into batches depends on timing |
| `TestShadowLetsNoBadBlockPass` | Its bugs change the Draft's list of orders, and not the body's | The body gets them only when it is sealed |
| The planted bugs `never-liquidates` and `order-in-block-twice` | The same bugs, at the lines' new places | The checker still catches both on real validators |
| `TestAStrangerCanSpoilAnAPIWalletOnlyBeforeItsApproval` | Also plays a stranger's own approval | It shows [a wider bound](../impossible.md) |

New: `TestAQueueGivesItsHoldersInOrderOfRank` and `TestADraftSeesWhatItsShadowHasClosedByForce`.
