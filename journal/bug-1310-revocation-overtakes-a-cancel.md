# Bug 1310: a received cancel is passed over if its key's revocation commits a block ahead of it

**Status: open.** No rule of the book can fix it. It is what is left of [bug 1309](bug-1309-cancel-of-a-key-that-ends.md), and was found by reasoning about that fix.

**The bound.** By P51, a cut that reads a revocation also reads each cancel that was called received over 1.25 s before the revocation came. So the revocation must reach a validator before then, and must not have committed
at the cancel's node when the receipt is given. The order must be another key's, since a key's own orders end with it. The replacement of a guard is also passed over in the revocation's own block, since its new order could not stay.

**Why no rule can fix it.** Take a revocation in block n and a cancel in block n+1. In one history the key's holder signed the cancel first. In another, a thief signed the same bytes after block n, and a lying validator
put them in a batch with the same stamp. The blocks are equal, so a rule that heeds the first heeds the second.

**What could.** A trading key's cancel could be called received only once it has committed. Most bots sign with such keys, and would then never hear `received` in a halt. Or f+1 holders could sign for each batch, which adverts do not. Neither was built.

**Test.** `TestACancelIsHeededThoughALaterRevocationCommitsABlockAhead` is an expected failure. It shows the fill, and not the receipt.
