# Rescuing a past that no validator has (bug 735)

Status: replaced by [one mechanism for the past](manifest.md#one-mechanism-for-the-past), which has the same sources.

## The problem

[Two storms](../../runs/reviews/earlier-checks-of-promises.md#the-runs-before-the-last-check) ended without part of the past. In both, three validators were wiped while the fourth was still fetching what it had jumped over.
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
Both fail if a validator is offered no observers or copies. Each passed 21 times of 21 on one or two cores of a busy machine.

## The two seeds with the fix

Each ran once on a draft and once on 1f560224, on four cores of a machine with a load of 130 to 210.

| Seed | Code | The past | Otherwise |
|---|---|---|---|
| 824187 | Draft | Whole | **P39:** after `survivor` the chain resumed in 10.2 s and 10.5 s. Without the fix it once took 10.4 s |
| 718544 | Draft | Whole | Passed |
| 824187 | 1f560224 | Whole | Passed. Nothing was done about P39, so that is chance |
| 718544 | 1f560224 | **P96:** the finished orders of 4.1 s are gone | **P51,** for one cancel |

The last run met the first one's case. The survivor was killed at 129.2 s, set its data aside, and jumped. The other three were wiped at 139.4 s, while it was still fetching blocks.
Every block and receipt came back, and the finished orders of the first 129 s. Those from 129.2 s to 133.3 s did not. Then the survivor was down or had no book, there was no observer,
and so only the wiped validators ever had them. Any of 256 bytes or more may have reached the cold store, where nothing refers to them. Every answer named the gap.

No design closes that window, but it could be shorter. The survivor spent its 7 s on old blocks that its own folder had, since a copy's blocks cannot be tied right after a jump,
and the next round waits for the searches. Fetching every part of the newest heights before any older block might have saved this run. That was not built.
