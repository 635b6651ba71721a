# A block commits to all that peers pass on

Status: current.

## The problem

Four of a block's results could be proved only by a third of the power, or only by the whole body: the terms of its outcomes' orders, its changes of depth, its finished orders, and its step.
That lost finished orders ([bug 222](../../bugs/fixed/recovery/bug-222-finished-orders-need-a-third.md)) and a book ([bug 246](../../bugs/fixed/recovery/bug-246-copy-of-the-book-needs-transactions.md)), and left observers without order history ([bug 280](../../bugs/fixed/api/bug-280-observer-refuses-order-history.md)).

## The choice

From protocol 2 the body has two hashes from the book: one of the terms and depth, which always travel together, and one of the finished orders. Witnesses vouch for them, as for the statements.
The ledger's notes repeat them beside a hash of the step. The ledger's root already covers the notes, and they already travel with a block's record. So a record proves all four without the body, and no stored format or message of the backfill changed.

| Option | Why not |
|---|---|
| More fields in the header, or a fourth transaction | It breaks every client's proofs |
| A new field in the body | The first release's clients decode bodies, and would refuse it. So the hashes end the `closed` bytes, which those clients pass over. A block reviews 536 fewer records at most, of 262,144, to leave the room |
| The header's digest of the book | It has 64 bits |
| The ledger's root alone | A voter with no book could not work the root out |
| The next block carries them | That takes all the work off the path to a vote. But the book's checkpoint would have to hold them, and the last block before a reset would have none. It was not built |
| Commit to the whole book as well | An untuned lattice hash took a second of the peak from about 360 ms of CPU to 830 |

## The cost

The figures are for one second of the peak in one block: 110,351 outcomes, 900 KB of terms and depth, and a body of 495 KB. A real block holds about a quarter of that.
They are from three cores of a machine that was busy with other work, so they give the least and the median of 201 runs. `BenchmarkDigests` in `internal/core/match` repeats the first row.

| | Least, ms | Median, ms |
|---|---|---|
| Encoding and hashing, on one core | 4.4 | 6.0 |
| The same with a crew of three | 3.0 | 3.9 |
| Joining and hashing the body, which must now wait for that | 0.5 | 0.6 |
| Encoding that a witness no longer does before it signs | −3.5 | −4.2 |

The hashes are made while the ledger's tries are hashed, and the body is encoded before they are ready. A witness had to encode the terms anyway, to sync them before it signs, and now reuses the matcher's bytes.
So by these parts its signature comes about as soon as before. That was not measured on a network.

The first version, 41cdbb3d, encoded the terms on one goroutine and the body only afterwards. With it, `BenchmarkFollow/300k` took 392, 395 and 378 ms of CPU for a block, against 390, 388 and 381 without, in alternating runs.
The medians by the clock were 229, 259 and 243 ms against 164, 185 and 240. The machine's load changed too much between runs for those to show anything.

## What else changes

Terms and depth are now part of consensus. Two books that differed in them used to disagree in silence, and now one stops. The tests against the model compare the headers of books that were restored, undone and stacked.

## Attempts to break the fix

A reviewer who did not write it looked for a way in which the digests could stop a validator, and found none.

- **A liar.** A witness signs only the header that its own book gives, and that covers the digests. `TestAVoterRefusesOtherDigestsOnEitherSideOfTheUpgrade` changes or drops them under that header, and adds them to a block of protocol 1.
- **An honest difference.** A book that replays its steps never sees the empty blocks, so the depth of lapsed orders was suspected. But the match works that out from the book alone. That is by reading.
- **The shared bytes.** Neither the closed bits nor a decree's trailer can end in three zeros, and their limits leave the room. That is by reading too.

No lying proposer was run on a network. Service across the upgrade height was checked only by reading the backfill and its tests.
