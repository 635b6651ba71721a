# Bug 3903: `recover` advised a go-ahead from block 0 while a peer had the backup

**Status: fixed.** It was among the known issues of 76b2f28f.

**How it showed.** In a validator's first seconds the command printed that go-ahead, and took it.

**Cause.** A peer that had not connected yet counted as one that was down. A newcomer whose seat had not begun was offered a go-ahead too.

**The fix.** A validator in doubt reports that it is listening, until all its peers have answered and observers have had 3 s, or for 10 s at most. The command waits for that before it advises or gives anything. Such a newcomer is told that it need do nothing.

**What it cost.** In a validator's first 10 s, the command takes up to that long.

**Test.** `TestNoGoAheadIsAdvisedOrTakenBeforeThePeersCanHaveAnswered`, which was seen to fail without the fix.
