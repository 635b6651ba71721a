# Why the engine's tests timed out on a busy machine

One run of `go test -race ./internal/consensus/engine` on a very busy machine had 13 tests time out. The question was whether that hid a stall.

| Networks at once, on three shared cores | Limit on each wait | Failed |
|---|---|---|
| 32 | 90 s | 24 |
| 32 | 500 s | 9 |
| 8 | 90 s | 1 |
| 3 | 90 s | 0 |

**No stall of the engine was found.** With 32 networks a block took about ten seconds, and the race detector had most of the processor. Rounds timed out, and a connection was dropped.
Of the nine that failed with the longer limit, seven were in networks that had been making blocks, too slowly for the test or for its script.
The other two had lost a round that their scripts needed, after which their own filters let no block through. `TestALockOutlivesItsLog` no longer depends on that.
`TestTheLogOfARealCrashIsSetAside` already allows an hour for the round, and why it lost it was not traced.

The one that failed at eight was `TestStrangersCannotKeepAPeerOut`, in which a handshake must end within a third of a second. It now runs alone.
The other tests run one network for every two cores, and a test that fails logs each validator's height and round.

The slow tests, which `make regressions` runs without the race detector, were run once with it. All passed, and it reported nothing.
