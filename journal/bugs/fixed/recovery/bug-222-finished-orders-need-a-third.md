# Bug 222: finished orders that few validators keep are lost when those replace their disks

**Status: fixed.**

## How it showed

A tester of the operator's tools had two of four validators keep all blocks, and two prune. The first two replaced their disks in turn, by the guide. Each said `Whole past: yes`, with no warning.
Every trade survived, but of 73 old finished orders that had a fill, no node listed any. Answers named the gap. That breaks P96, since a peer had them when the first disk was replaced.

## Cause

No header commits to an order's terms. So a block's finished orders are believed only once over a third of the power has given the same hash, and are given up if too few have them.
A validator that pruned them forgot their hash too, and so could not vouch for the copy that another still had.

## The first fix

A validator keeps the hash of each block's finished orders for ever (`EndingsHash` in `archive/endings.go`), and gives it after it has pruned them.
A new disk still needs the same hash from over a third of the power, but one peer with the orders themselves is now enough. No message has changed.

## What that left open

A disk knows only the hashes of the finished orders that it has held since this fix. So if validators with two thirds of the power, counting the one that asks, have pruned a block's
finished orders and have also replaced their disks since, too few can vouch. `status` then warns until the next start, and a copy of `data/` saves them.

- **Taking them on one peer's word** was built and undone. The expected failure then passed, but in one of three runs of `TestANewcomerGetsEveryPartOfThePastBesideALiar` the newcomer believed the liar.
  No rule can do better with what is stored. If one peer offers finished orders and the rest know nothing, the newcomer sees the same whether that peer is honest, or has changed
  how an order ended or left one out. The outcomes that the header commits to have been pruned, and so have the batches from which the book could be run again.
- **Having every new disk fetch all hashes** was not built. It would make the case rarer. But at 256 hashes to a page, ten pages a second and 21 peers for each,
  a year's blocks would take about twelve days, even for a validator that keeps one day's.
- **Having each header commit to them** would close it. That changes the protocol and the work of every block, and was not built then.

## The second fix

From protocol 2 [a block commits to its finished orders](../../../decisions/consensus/block-digests.md), so one peer is enough, for an observer too. Blocks of protocol 1 cannot be changed, and are still vouched for as above.

## Cost of the first fix

Every node keeps 41 more bytes for each block that its book has followed, and never prunes them. That is about 14 MB a day at the default interval.
A new disk now waits for a peer that is down if enough others vouch for finished orders that only it may have, as it already did for blocks.

## Tests

`TestFinishedOrdersThatPruningPeersVouchForAreFetched` in `internal/catchup/recovery` fails without the fix. With the tester's script, 74 of 74 finished orders were listed after both disks had been replaced.
`TestFinishedOrdersThatOnePeerKeepsAreFetched` fails without the second, and `TestFinishedOrdersThatTooFewVouchForAreReported` tests the warning's source.

## Attempts to break the first fix

A tester of fixes ran four real validators, with blocks 50 ms apart. Two kept 64 blocks, and were killed and restarted after they had pruned 40 finished orders.
The other two then lost their disks in turn, and jumped to a recent ledger. Each was killed twice more as it recovered, and the only peer with the orders was paused for 8 s meanwhile.
Both listed all 40 orders, exactly as before. With the pruned hashes withheld, and no pause, they listed 18 and none, and `status` warned.

Three runs at the default interval, with fewer blocks, listed all 40, but one of them had the fix undone, so they show nothing.
The new test fails if the hashes are withheld, and also if only the change to the search is undone. No lying peer, power cut or network of more than four was tried.

## Attempts to break the second fix

A reviewer who did not write it read the backfill, and found nothing. With the block's digest ignored, `TestFinishedOrdersThatOnePeerKeepsAreFetched` and `TestOnePeerIsEnoughBesideALiar` fail. No network was run.
