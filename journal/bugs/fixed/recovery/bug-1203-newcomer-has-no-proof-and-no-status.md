# Bug 1203: a newcomer fetched no proof of the seats, and gave no status while it waited

**Status: fixed.**

Both were seen by reading, after the fix of [bug 800](bug-800-founders-begin-a-second-chain.md).

- `halyard join --newcomer` took the proof only from a file that someone had to copy. Without it, retired keys could mislead the newcomer.
  Every node now serves the proof at `/seats` on its public port. The command asks all that `network.json` lists, and keeps the longest. It says so if none answers, as none of an earlier release does.
- Until its decree, a newcomer opened no admin port, so `halyard status` and a liveness probe took it for dead. It now answers, and says what it waits for.

**Test.** `TestANewcomerFetchesTheSeatsAndSaysWhatItWaitsFor`.
