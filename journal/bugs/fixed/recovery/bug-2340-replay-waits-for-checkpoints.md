# Bug 2340: a long replay waited for its own checkpoints

**Status: fixed.** `comebacks-at-peak.toml` on 13 machines showed it.

**How it showed.** Books that were 400 blocks behind matched about 12 blocks a second. Their checkpoints took 17 to 23 s each, and three of them began 237 to 252 blocks after the last, which is two periods.

**Cause.** A book waits once it is two periods past the start of a checkpoint that is still being written. In a replay a period passes in under 10 s, and the cores are full, so the checkpoint gets a quarter of one.

**Fix.** While a book is over 32 blocks behind, a period may be four times as long, within the same limit on blocks (`replica/period.go`). What was put off counts once it has caught up.

**Test.** `TestABookThatIsFarBehindIsSavedOnceItHasNearlyCaughtUp` fails without it.
