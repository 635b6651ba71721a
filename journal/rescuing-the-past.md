# Rescuing a past that no validator has (bug 735)

## The problem

[Two storms](earlier-checks-of-promises.md#the-runs-before-the-last-check) ended without part of the past. In both, three validators were wiped while the fourth was still fetching what it had jumped over.
Their records were not kept, so the first two rows are from that entry. A seed fixes the faults but not their timing, so a repeat loses something else, or nothing.

| Run | Lost | Where a copy still lay |
|---|---|---|
| 718544 | The finished orders of the first 119 s | The survivor's own `data/damaged-*`, as far as it had had them. Only its consensus log was damaged |
| 824187 | Blocks 22 to 272, and their receipts | An observer |
| 824187 again, on d0952aca | The finished orders of 7.6 s, at all four validators and one observer | The other observer |
| 718544 again, on d0952aca | Nothing of the past. It broke P51, which is another matter | |

So there were three causes. Nobody asked an observer. Nobody read what had been set aside. And outcomes and finished orders were given up for good once each peer had denied them,
so they would not have spread even if one validator had got them back.

## Options

| Option | |
|---|---|
| Vote only once the past is whole | A new disk would then be out for hours, and the three disks are lost all the same |
| Start the backfill sooner | It starts at once already. The window is as long as the past |
| Have the operator name observers to dial | Nothing would be saved by default, and most observers have no open port |
| Make observers sources of the ordinary searches | A search gives up only when every source has answered, so one silent stranger would keep a node from ever being whole |
| Read others' volumes from a cold store | A store cannot be listed with the rights that we ask for, and it is not enough. Values under 256 bytes stay in the databases. In a test's block with one fill, the notes took 254 bytes and the finished orders 87 |
| **Sweep observers, copies and peers in rounds, apart from the searches** | Chosen. It uses the searches' pages, checks and step of a sweep. It replaces the code that took only transactions, and only from a replaced archive |

An observer learns that a question waits from a header on the status that it polls anyway. A standing call would have cost every observer one more connection to each upstream, for something that may never happen.

What was given up is listed in the archive, one key for each item. A range would have been smaller, but two holes a year apart would have had each round look at every block between them.
Keeping `SoughtTo` below the hole would have done the same at each start. A build that does not know the list ignores it.

## What the first design missed

- **Blocks that were given up have true commits.** A folder that was set aside is just where they would lie. So a lender's block must be tied by hashes to the node's own newest.
  But a backup from before a stretch that is gone can be tied to nothing, and that is the usual backup. So a commit suffices as a last resort, unless that lender has shown a block of another chain.
- **A stranger could draw out a round** by claiming, one at a time, each block between two that are lacking. It now has 30 s for each part without giving an item.
- **One validator that stays down** keeps a search from ever giving up. So a round also begins when the searches have got nowhere for 4 s.

## Tests

`backfill/rescue_test.go` runs in virtual time, and was written after the code. Each part was then undone by itself:

| Undone | Tests that fail, of 10 |
|---|---|
| Asking any lender | 8: all that expect a rescue |
| Tying a lender's blocks | `TestBlocksThatWereGivenUpAreNotRescued` |
| The 30 s | `TestAStrangerCannotDrawOutARescue` |

`node/rescue_slow_test.go` has four real validators get a block back from an observer, and from a damaged folder.
