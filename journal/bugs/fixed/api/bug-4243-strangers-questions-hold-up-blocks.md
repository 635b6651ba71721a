# Bug 4243: three strangers stopped every other stranger from following a node

**Status: fixed.** Found by the second test of consensus and observers. The fix of [bug 3072](bug-3072-readers-of-a-large-block.md) caused it.

**How it showed.** Three strangers each kept four questions open at an observer. An honest observer behind it then got 2.3 blocks a second of 4, and answered every read with `catching_up`.

**Cause.** Each answer to a stranger reserved an eighth of all strangers' budget before it was built. An answer about the book waits for its turn, or for the upstream, and held that room meanwhile. Blocks queued behind.

**The fix.** An answer about the book holds no room until it is built. It then waits a second at most for room of its real size, and is dropped if there is none. A page or a block's statements reserve their own limit of 32 MiB.

**Cost.** Answers about the book are not counted while they are built, or for that second. Blocks, batches and pages still hold room while they are read, so several strangers who ask for what is in a slow cold store could delay the others. That was not run.

**Tests.** `TestStrangersOpenQuestionsHoldUpNoBlock` was seen to fail with the old reserve. `TestAStrangersAnswerThatFindsNoRoomIsDropped` holds the bound. In the script that found it, the honest observer now stays level with the validators.
