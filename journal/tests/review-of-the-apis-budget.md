# Review of the tests of the APIs' budget of memory

By the second test of the API, of the changes from 76b2f28f to 644440c6. No test of this part was deleted.

## The new test of every way of reading

`TestEveryWayOfReadingStaysWithinTheBudgetAndKeepsOutNoCancel` **catches the loss of leases, but does not hold the node to the manual's 256 MiB for answers.** It did not before its measure changed either.

- **The change is fair.** The limit, readers, times and assertions are the same. Collecting at 10% in place of 50% counts less garbage as live, and samples more often. It also slows the node, so somewhat less may be built in the 12 s.
- **Its limit is a loose sum.** Of 1,152 MiB, 512 is an allowance of 128 KiB a connection, which is no figure of the manual's, and 384 is for sockets. Any part can use the others' slack. As it stands it measured 673 MiB.
  With the answers' budget doubled it measured 759, and passed. With it tripled it measured 884, and passed too. It should also assert the budget's own peak, or have a limit near 900 MiB.
- **It measures the live heap,** not the process's size. Nothing in it bounds garbage at the collector's real settings.
- **Several of its costliest questions are refused before they cost anything,** and it accepts `too_large`, `not_kept` and `overloaded`. Those are `GetBlock` with no limit and the whale's session at the largest block, and the whale's `openOrders`.
  The costliest `GetBlock` that is answered, a whole block of up to 65,536 fills, is never asked. The block before the largest would do.
- **It has no exempt caller, and asks only that cancels get in.** So it cannot see that two exempt readers take the whole budget, or that one keeps out others' large answers.

On a real node the figure held: stuck readers of five kinds, at up to thirteen addresses, added at most 173 MiB of live heap.

## Tests that were altered

| Test | Verdict |
|---|---|
| `TestAFilteredListIsWholeOrRefused` | **Slightly weaker.** It required the very error of too many records, and now takes any `not_kept`. Its case has no gap, so no other is likely. The new test of a millisecond checks the text, but on the unfiltered path |
| `TestASnapshotShowsNothingThatItsEventsWillBring`, `TestASnapshotIsAsItWouldHaveBeenAtItsBlockOrIsRefused` | The same assertions, **slightly narrower.** They call the channel's function, and no longer pass through the feed's wait for history and its turn |
| `TestSnapshotsOfABookTakeTurns` | As strict. The stuck turn now lasts the real 2 s, and was 1 ms |
| `TestOneAddressReadsOldBlocksOneAtATime` | Stricter: the first read must also succeed |
| `TestBadQueriesGetStableCodes` | Stricter, by one case |
| The test of evidence | As strict, and now over HTTP |
| `budget_test.go` | As strict. The answers' budget is given the same size as the requests' |
| `changes_test.go` | As strict. Its hook follows the describing of events to its new place, still before they are queued |
| `TestAListFromTimeZeroIsWholeOrFails` | The same, with another destination |
| `blocks_test.go`, `replays_test.go`, `stream_test.go`, `FuzzInfo`, the two benchmarks | They follow new names and types only |
| `news_test.go` in `internal/mesh`, and the matcher's tests and benchmark that meet fences | As strict. They follow the new line of strangers, and add or skip fences |
| `certificate_test.go`, `hold_test.go`, `client_id_test.go`, and the SDKs' tests of large blocks and of following | Additions only |

## Adapted scripts

The copy of the case of the winner's session keeps its crowd, times and verdict, and adds a TypeScript bot, whose results it prints but does not judge. So it passes though a released client hears none of the block's fills.
The case of released clients beside fences is new. It does not check that a fence occurred, and reaches no page's end.

## What was mended

- **The manual's 256 MiB is now held exactly,** by `TestAnswersHoldNoMoreThanTheManualSays` in `internal/serve/api`, which counts the answers that a port holds at once.
  The limit of the test of every way of reading stays a loose sum. It has measured up to 790 MiB, so a limit of 900 might fail on a busy machine.
- That test now also asks for the whole of the block before the largest.
- Exempt callers and one reader beside another have tests of their own, with bugs [4272](../bugs/fixed/api/bug-4272-one-slow-reader-keeps-out-large-answers.md) and [4273](../bugs/fixed/api/bug-4273-two-slow-readers-behind-a-proxy.md).
- `TestAFilteredListIsWholeOrRefused` again requires the error of too many records.
- The two tests of snapshots again pass through the feed's wait for history and its turn.

Not mended: no test in CI bounds the process's size at the collector's real settings, and the adapted scripts are as they were.
