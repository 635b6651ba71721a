# Bug 1601: a stored file with no trailer was hidden by a lower one that was begun later

**Status: fixed.** The third test of the fixes to signing left it as a lead. It was then shown on the search alone, and not on running validators.

A store had blocks 6 to 10 in a file that a crash had left with no trailer, and 1 to 5 in a whole file with a later name. The search said that it reached block 5, so a go-ahead from there would have reverted the rest.
A file that had been cut short was passed over in the same way.

**Cause.** The search read a file with no trailer only if its name sorted after that of the highest whole one. A name begins with the time at which the file was begun. That says nothing of where it ends if nodes share the store, or one has fetched old blocks.

**Fix.** Every file with no trailer is read, except those that the validator itself has moved there, whose heights it knows.

**Cost.** In a shared store, or after the loss of its disk, each search downloads one file of up to 256 MiB for each crash of a node that used the store. If any of those is damaged, a go-ahead needs `--give-up-store`.

**Tests.** `TestAFileWithNoTrailerIsNotHiddenByALowerOneThatWasBegunLater` and `TestASearchNeedNotReadTheArchivesOwnFiles`.
