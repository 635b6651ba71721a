# Bug 3012: with keys in tokens, a backlog of deposits was never credited

**Status: fixed.** Found by the test of custody, with an agent that took 100 ms for a signature. No hardware was tried.

**How it showed.** 200 deposits became final together. None was credited in four minutes, while each token signed about 2,000 times.

**Cause.** A program signed all that a request named before it answered, kept nothing, and went on after the asker had left at 3 s.

**Fix.** One goroutine signs each message once, in the order asked, and keeps the signature. A request is answered after 1.5 s at most, with what is ready. As long as a round brings some deposits their threshold, the rest are asked for again at the next step. A stranger can no longer keep a token busy.

**Cost.** The last 32,768 signatures are kept in memory.

**Test.** `TestASlowKeySignsEachAttestationOnceAndEveryAnswerIsInTime`.
