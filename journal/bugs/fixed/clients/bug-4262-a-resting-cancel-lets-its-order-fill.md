# Bug 4262: both SDKs held back a cancel that no validator had, and its order filled

**Status: fixed.** The second test of admission found it on real processes. No release had it.

**How it showed.** A validator was cut off just after it had received an order. The bot cancelled at once, while its own link was down for 15 s. Healthy validators were then sent nothing for 8 s, and the order filled when the first came back.

**Cause.** [The slowing of cancels of unseen orders](bug-3024-cancels-lost-in-two-halts.md) counted every offer, also those that reached nobody.

**Fix.** It counts only offers in a row that a validator took or was too busy for. Any other failure, or 5 s with no new cut, starts the count again. The lab's clients do likewise.

**Cost.** In an overload that halts blocks, such cancels come every 2 s again, as in 0.3.0.

**Tests.** `TestACancelOfAnUnseenOrderKeepsItsPaceIfNobodyMayHaveIt` and its twin in TypeScript, which failed before the fix. The tester's case passes, with its control.
