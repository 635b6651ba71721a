# Bug 3921: nothing told a network that its old protocol keeps fixed bugs

**Status: fixed.** A review of the project's own record found it.

**How it shows.** A fix that changes a result begins only with its protocol. A network of protocol 3 thus kept seven closed bugs, such as a taker that passes a received cancel. Neither the README's known issues nor `halyard status` said so.

**The cause.** Only the changelog marked those fixes.

**The fix.** The known issues now say it, and so does `halyard status` until the newest protocol has begun. The bugs themselves end only with the decree, since old blocks must keep their results.

**The test.** `TestStatusSaysThatAnOldProtocolKeepsItsBugs`.
