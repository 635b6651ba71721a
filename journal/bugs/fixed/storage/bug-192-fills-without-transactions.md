# Bug 192: fills whose transactions nobody has cannot be given to a new disk

**Status: fixed.**

## How it showed

A tester of [bug 174](../recovery/bug-174-copy-of-running-data.md)'s fix put all four validators on old disks, and gave them a newer validator's archive. All served the fills of the blocks that only the archive had.
One then replaced its disk, and did not get those. Once all had done so, only the copy would have had them. That breaks P3 and P96.
It takes the loss of those blocks from every engine. An observer's archive has the transactions, and is not affected.

## Cause

Peers gave a block only whole, with its transactions (`exportBlock` in `archive/parts.go`), and a validator's archive has none.

## Fix

There is a new kind of item, a block's record with its notes (`archive.Records`). The commit proves it by the same checks as a whole block's, since the record has the hashes of the transactions.
The backfill asks for it only once every peer has said that it lacks the whole block (`recovery/backfill_records.go`). Each peer is asked separately what it holds, so a liar can end only its own part of that search.
If records are still lacking at its end, the search is repeated after 30 s.

The block stays in its gap. So the node goes on asking for all of it, `status` goes on warning that no peer has it, and peers are offered only the record.
The search for outcomes and the history index now look for records inside gaps too.

## Cost

The protocol between nodes has one more kind of page. An older node ignores a request for it, and so counts as silent. No format on disk has changed.

While any peer is silent, a new disk takes no record alone, and says `Whole past: no`. So a validator that is down, or a liar, can put this off, but cannot make the node say that it has finished.
The signed orders of such blocks are on no disk, and stay lost.

## Tests

`TestTheRecordsOfBlocksThatNoPeerHasWholeAreFetched` in `internal/catchup/recovery` has a liar that denies, boasts or forges a fill. Beside it are `TestNoRecordIsTakenAloneWhileAPeerMayHaveItsBlock`
and `TestARecordAndThenItsBlockAreFetchedOnceAPeerHasThem`. `TestFillsCanBeGivenToAPeerWithoutTheirBlocksTxs` in `internal/store/archive`, which was the expected failure, now asks for the new item.

In the tester's script the new disk now serves all 68 blocks, 27 of them without their transactions. In a longer run on four real validators, all four replaced their disks in turn, and one was then restarted.
Each served the same fills, trades, transfers, orders and outcomes as before.

## Attempts to break the fix

A tester who had not written it found no wrong answer, and no harm to ordinary recovery. Each run on real nodes was made once.

- **After a restore,** four real validators had 45 blocks without their transactions, and three then replaced their disks under load. One was killed four times in its first ten seconds.
  Another had a peer paused, and said `Whole past: no` until that peer came back. When each said yes, it served every block's fills as before the restore. Its history was whole within about 2 s more.
  A client that compared their history all the while saw no false row, and none missing outside a named gap.
- **A new observer,** in a second such network, fetched the records from its upstream, and served the same fills, trades, transfers and outcomes.
- **With pruning** to 64 blocks, one validator had a new disk with that setting, and then one that keeps all. It then lowered the setting and raised it again. It finished each time, and gave no wrong answer.
  `Whole past` stayed yes in all 157 readings over 36 s, which is longer than the wait before a search is repeated.
- **Liars** were tried only in tests. With `TestNoByteOfAFetchedBlockGoesUnchecked` turned to records for one run, no changed byte was stored.
- **With the fix undone** in four places, one at a time, its tests failed for three. Nothing tested that the history index looks for records inside gaps. `TestABlockThatIsLostHidesNoTradeOfAnOlderRecord` now does.

Reading showed two limits of the repeated search. It does not begin again while a peer stays silent in it, so a copy that another peer is given meanwhile waits for that peer's answer.
And `Whole past` stays yes while it fetches. In both cases the warning that no peer has those blocks stands.
