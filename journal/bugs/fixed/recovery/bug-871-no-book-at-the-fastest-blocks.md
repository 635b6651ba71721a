# Bug 871: with blocks of 20 ms or less, a wiped validator never got a book

**Status: fixed.** The test of seats found it.

**The cause.** An asker needs the offers and the signatures of one checkpoint, and has those up to 500 ms apart. Donors offered their newest three, 8 blocks apart. An observer's agent matches the same two lists.

**The fix.** Where blocks are that fast, donors write only every 16th or 32nd height. Looking more often would have helped validators alone, and left donors writing twelve checkpoints a second.

**The tests.** `TestACheckpointStaysOnOfferUntilItsAskerLooksAgain`.
