# Bug 1640: after a halt, withdrawn margins began, and then rose with no notice

**Status: fixed.** The fix is part of protocol 3. Found by the fourth check of the record. It came from the fix of [bug 839](bug-839-rise-not-withdrawn.md), and is in no release.

**How it showed.** Margins of 2% and 1% were scheduled, and a second decree withdrew them in good time. Two of four validators were then down until their time. They began, and a trader bought what they allowed.
Seconds later the second charter put 5% and 2.5% back, and half of her position was liquidated at an unchanged index (P162).

**The cause.** Scheduled margins begin by time, and the charter that overrides them by height. `Raises` guessed the time of that height, and a halt outlasts any guess.

**The fix.** `History.MarginsTime` stops the time that margins go by just short of any that a pending charter overrides, and that have not begun. So they never do.
The ledger, `GetMarkets`, the Go client's `Terms`, the ledger's model and the lab's judge follow it. A withdrawn rise now stays withdrawn too. Under protocol 2 it applies until the charter, but after its notice.

**Elsewhere.** Margins are the only term of a charter that begins by time.

**The cost.** The ledger keeps one such time for all markets. So other margins that fall due after the withdrawn ones wait for the charter, at most 256 blocks.
While a charter that overrides past margins is pending, `Terms` also fetches the block of its decree. [Bug 1690](../clients/bug-1690-terms-needs-an-old-block.md) says what it does without that.

**Not chosen.** A time for each market would change the ledger's head record. The rule of two minutes in `Raises` is no longer needed for safety. It stays, since it keeps that wait rare.

**The tests.** `TestWithdrawnMarginsDoNotBeginThoughAHaltOutlastsTheirTime`, `TestProtocol2BeginsAWithdrawnRiseUntilTheCharterDoes`,
`TestMarginsThatHaveBegunLastUntilTheCharterThatOverridesThem` and `TestAClientsTermsHaveOverriddenMarginsOnlyIfTheyBegan`.
