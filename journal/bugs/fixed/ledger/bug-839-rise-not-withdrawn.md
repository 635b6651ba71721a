# Bug 839: decreeing the present margins does not withdraw a rise

**Status: fixed.** The fix is part of protocol 3, so a running network has it from its decree on. Found by the test of the trading core.

**How it showed.** 5% and 2.5% were to become 4% and 3.5%. A decree of 5% and 2.5% was put off by a week, the rise began, and a trader was deleveraged.

**The cause.** Margins counted as a rise if they exceeded any scheduled ones. The draft then gave them a time after the rise, and said nothing.

**The fix.** Scheduled margins count only if they can begin before the new ones do. A charter's time is not known when its decree commits, so the rule allows twice its notice.
Where the present margins still need notice, under protocol 2 or at the last minute, the draft is refused and says what would work.

**The cost.** If blocks run at under half their pace just then, withdrawn margins can apply for what is left of those 256 blocks. That was [bug 1640](bug-1640-margins-rise-after-a-halt.md).

**The tests.** `TestThePresentMarginsWithdrawARiseThatAlsoLowersSome` and `TestADraftOfThePresentMarginsWithdrawsARiseOrIsRefused`.
