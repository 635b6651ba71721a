# Bug 4311: the verification of batches waited for the validator's traders

**Status: fixed.** Found by the work on speed, by reading gossip's locks beside the profiles of five times the peak.

**How it showed.** A quorum verified a batch 476 ms after its seal, with cores idle, and slow validators pulled most batches a second time.

**Cause.** Each round of verification took the lane's lock, which traders and the book keep busy. It did so with gossip's own lock held, for a rule that only protocol 3 needs, and so did the news of floors. Each advert took it on the connection that also brings cuts.

**The fix.** A goroutine tells admission of batches and floors (`gossip/hearing.go`). The rules of protocol 3 take no lock once floors bind.

**Cost.** Admission hears of an order a moment later. A cancel that comes meanwhile is kept, and woken as before.

**Test.** `TestBatchesAreVerifiedWhileTradersKeepTheLaneBusy` was seen to fail without the fix.
