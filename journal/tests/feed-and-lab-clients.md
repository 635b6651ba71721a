# Tests that changed with the feed's rounds and the lab's clients

| Test | Change | Check |
|---|---|---|
| `TestASubscriptionThatIsRenewedHearsOfAnOrderThatOvertookIt` | It stopped the feed as that read the book, which now comes after accounts' events have left. It stops it as it describes those events | It fails with `owesEventsToLaterChange` undone |
| Every run of the lab with `shared` clients, the fault test too | An account no longer moves while no validator has shown a newer block, and keeps its requests for 5 s | No limit, seed or fault changed. There is less load from resending in a halt, as with the SDKs |
| The same | After a failed connection an account also resends its cancels of the last 15 s that had no receipt, as the SDKs would | It adds load. The first stale fills of a big crash on 60 validators were of such cancels, which went down with their validator |

These were mended after a whole run of CI. [They have been reviewed](review-of-recovery-and-speed.md).

| Test | Change | Why |
|---|---|---|
| `compat/test/twap.js` | Its order with a nonce of 20 s ago waits until the devnet is 20 s old | Since bug 2230 a validator refuses an order that is over 5 s old and from before its start. So for 25 s after a restart, a wallet whose clock is that slow is told to sign again |
| `TestPortfolioCountsProfitAndNotDeposits` | It reads the last point, and not the second | A valuation fell due by the real clock in the middle of one run |
| `TestAFetchedBookThatIsKeptIsTheBaseOfTheSavedOne` | Its file copies what it is given | Pebble's file in memory spoils its caller's bytes under the race detector, which a real file does not |
| `TestNoLossOfPowerTakesWhatWasSaved` | The disk has dice of its own. Its seeds and limits are the same | The disk drew from the dice of the steps, in the order of a map, so no seed repeated. About one play in a hundred then kept half of its segments, at 47117258 too. In 580 plays now the most is 45% |
