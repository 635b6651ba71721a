# One way to rank peers, and one to write files

Status: current.

**The problem.** One package did book sync, state sync, backfill and the reset, with one configuration for all. Downloads, pages and outcomes each chose, timed out and scored peers by their own code.
Four places wrote a file under another name and renamed it, and three made a nameless one.

## The split

`booksync`, `statesync`, `backfill` and `reset` are the four jobs. A type check of who uses what showed two more parts beneath them: `transfer`, the chunked checkpoints that books and ledgers share,
and `peering`, the node with its peers. Backfill needed nothing else of the old package. The decision to consent to a reset stays in `booksync`, since it is the last step of the search for a book.

## The ranking

| | Before | Now |
|---|---|---|
| Chunks | The least smoothed delay times what is owed. Late: four times the wait | The same, but lateness adds up |
| Outcomes | The last answer's time. Late: a second more | Smoothed, and lateness as for chunks |
| Pages | In turn, and the slow rest | The same, on the shared type |

Neither old rule for lateness would do for both. A fixed four times the wait would let silent liars stay ahead of an honest peer that has often refused, since refusals add up. A second more is too little to keep a download from a silent donor.

**Rejected unbuilt: pages from the quickest peer.** Backfill concludes that an item is gone only once every peer has been asked, so each search needs its own round.
**Left alone: an observer's batches.** They come from its parent in the tree, and the choice of parent has its own rules of standing and rest.

The downloads' tests with liars passed 100 times each with the new ranking, and the simulator still caught the planted bugs that moved. Nothing was timed, since no path of an order changed.

## Files

`durable.Draft` now writes anchors, saved books, stored volumes and every small file, and syncs each 8 MiB. Stored volumes had one sync for up to 256 MiB, which on a validator's own disk could hold up a vote's.
The record of signatures keeps its own draft, since it must read the new file's identity before the rename.
