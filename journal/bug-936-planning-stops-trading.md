# Bug 936: nobody trades while a very large bankruptcy is planned

**Status: open.** The reading of the project's own record found it, where it stood as a limit.

**How it shows, and why.** The plan depends on every account, so a block that only works on it has no trades. That begins at 65,537 fills. It is what [bug 445](bug-445-mass-bankruptcy-stops-trading.md) left.

**A fix to try.** None has been tried. Plan from the state of the move, and hold only the accounts that the plan may name.

**The expected failure.** `TestNoBlockIsSpentOnPlanningABankruptcy`, with 70,000 pools.
