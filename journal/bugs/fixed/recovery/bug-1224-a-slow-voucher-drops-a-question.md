# Bug 1224: a validator that was slow to vouch dropped the next question

**Status: fixed.** `TestOnlyWhatOverAThirdVouchForIsBelieved` failed once in 20 runs with the race detector on a busy machine, after a wait of 2 s.

**The cause,** by reading. An asker goes on once enough peers have replied. A peer that was still at the last question dropped the next, for which it might be needed.

**The fix.** Each peer's newest request waits for the one in hand. That costs nothing.

**The test.** `TestARequestThatComesWhileTheLastIsInHandIsAnswered`.
