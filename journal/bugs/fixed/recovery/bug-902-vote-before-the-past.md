# Bug 902: a wiped validator voted before it had the past

**Status: fixed.** The storm found it (seed 824187), and the check of the promises showed it again on real processes. A validator came back on an empty disk and voted. The others were then wiped, and a confirmed fill was gone.

**The cause.** Nothing tied the vote to the backfill. `May stop` counted such a validator too.

**The fix.** The sign guard holds the votes back while the backfill is gaining (`signguard/holdback.go`). They are postponed as those of a height in doubt are, and peers are told that it does not sign, so they skip its turns. `May stop` counts only validators whose bulletin says that they have all that can be had. One of the last release says nothing, and counts as before.

| It votes sooner if | Why so |
|---|---|
| Too few peers say that they sign | Judged anew at each review, which costs no time |
| A height has been open for 5 s | For 30 s, and eight times as long after each further stall. Liars who only claim to vote would otherwise cost 5 s a height, for hours. At first one stall ended the hold for good |
| A whole round of the rescue has gained nothing | A timer on progress was weighed first. But 19 silent peers in a row take 76 s, and a round already bounds every peer's time |

At first the hold could also end in the moment after a jump, when the blocks had come but the book had not. The finished orders up to that book, and the candles, were not yet known to be lacking. A validator that has just jumped now waits for a book, and for its index to read a block.

A wrong turn: at first only a peer's "I lack it" began a sweep. With every peer's cold store down, one round then took 75 s, which the test of a failing bucket showed. "Not now" begins one too.

No rule can save the past if every disk that has it is lost while the last validator is still fetching. Its status now says so all that time.

**The cost.** A wiped validator is one of the f for as long as it fetches, at up to 20 MB/s. So is one whose `keep_blocks` was raised. If liars then withhold their votes, the chain stalls for 5 s, at most five times in a day.

**The tests.** `holdback_test.go` in `signguard`, and `TestASilentPeerDoesNotProlongTheWaitToVote`.
