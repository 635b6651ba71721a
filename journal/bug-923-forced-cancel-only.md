# Bug 923: liars or funded accounts can make blocks cancel-only

**Status: open.** The reading of the project's own record found it, where it stood as a limit.

**How it shows, and why.** Blocks are cancel-only while f+1 reports say that cancels are backed up. So f liars need only one honest lane with a backlog, and a hundred funded accounts can make that backlog in an overload. It lasts about 20 s, and then a tenth of the time. Stops and liquidations wait. A few hundred accounts can also fill a busy validator's room for cancels of orders that it has not seen.

**A fix to try.** None has been tried. Go by the backlog that cuts show, and not by what lanes claim.

**The expected failure.** `TestLiarsAndOneBusyLaneDoNotStopTrading` gets a spell of 22 s. It does not show the flood of early cancels.
