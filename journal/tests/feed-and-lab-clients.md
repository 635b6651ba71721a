# Tests that changed with the feed's rounds and the lab's clients

| Test | Change | Check |
|---|---|---|
| `TestASubscriptionThatIsRenewedHearsOfAnOrderThatOvertookIt` | It stopped the feed as that read the book, which now comes after accounts' events have left. It stops it as it describes those events | It fails with `owesEventsToLaterChange` undone |
| Every run of the lab with `shared` clients, the fault test too | An account no longer moves while no validator has shown a newer block, and keeps its requests for 5 s | No limit, seed or fault changed. There is less load from resending in a halt, as with the SDKs |
| The same | After a failed connection an account also resends its cancels of the last 15 s that had no receipt, as the SDKs would | It adds load. The first stale fills of a big crash on 60 validators were of such cancels, which went down with their validator |
