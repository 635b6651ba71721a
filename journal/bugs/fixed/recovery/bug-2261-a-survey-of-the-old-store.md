# Bug 2261: a survey of the old store could count for an adopted one

**Status: fixed.**

**How it showed.** `TestWhatAnAdoptedStoreLacksIsFetchedAgainBeforeTheNodeIsReady` failed, in simulated time, and again in a replay. Two seconds after `adopt-store`, the node said that it had nothing left to fetch, though it lacked files.

**The cause.** An adoption marks the store as not surveyed, which keeps the node from saying so. A survey that was under way then wrote its own result over that mark, until the next survey 5 s later.
The two fell due in the same instant.

**The fix.** A survey notes its result only if the mark is as it found it. `TestASurveyOfTheOldStoreDoesNotCountForAnAdoptedOne` fails without that, and the replay passes with it.
An adoption during a store's very first survey leaves the mark unchanged, so there the survey's result still stands until the next.
