# Bug 1061: `GetOrder` gives an open order as of a later block than its `height`

**Status: fixed.** The check of the record against the promises found it, in 48 of 15,911 answers with fast blocks and short pauses. A bot that added later fills to `filled` counted some twice.

**Cause.** The height was taken before the question waited for its turn, and the book was read afterwards.

**Fix.** An open order carries the height of the book in which it was found, and the answer gives that. It costs nothing.

**Shown by** `TestAnOpenOrderIsGivenWithTheHeightOfItsBook`.
