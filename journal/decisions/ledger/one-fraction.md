# A vault serves each request by one fraction

Status: current. It replaces what [vaults](vaults.md) says of withdrawals and distributions, from protocol 5.

## The problem

Bugs 3042, 3043, 3044 and 3056 had one cause. A request was judged when it was made, and paid piece by piece: market by market, or holder by holder. The three models repeated those rules, and so agreed with them.
A seeded test that asserts results instead showed how common it was. Under protocol 4, a holder that did nothing lost its hedge in 36 of 40 seeds, and in 3 more the holders' names changed their payments.

## How a voter learns the fraction

A withdrawal closes the least fraction that any market fills. That depends on the book, and a voter has none.

| Option | Verdict |
|---|---|
| The block states the fraction | A new field in the body, which the last release's clients would not read |
| Ask the book for its depth first, and have voters read ahead in the block | Depth is not exact. A maker may need its fill in one market for its margin in another, and one fill can pull its quotes everywhere. Proposer and voter would then disagree |
| Sell unequal fractions, and remember what each holding has had closed | A record for each holder and market, and those who stay carry the odd hedge meanwhile |
| **Fill for real, roll back if the fractions are unequal, and try the least** | Taken. The fraction follows from the fills alone, so a voter that replays the last attempt reaches it at once, and never rolls back an honest block |

Only the last was built. It uses the rollback of fill-or-kill orders. The book applies the steps of all markets together, after the verdict.
Fills that are rolled back use no room, so a block closes for at most four withdrawals, with three attempts each. The queue then stops where it is, so nobody loses a turn.
Each market gets its part of the room for fills. Otherwise many small orders in one market would leave the last with nothing, and they would never be used up.

## Not locking holders in

With one fraction, any position with no bids stops the whole withdrawal. Three things answer that.

- The smallest positions, up to half of the leaver's bound, limit nothing, and the leaver gives up the whole value of what is not sold. They are chosen before the book is asked, so that voters choose the same.
- If the spare margin pays more than the book would after its costs, it is paid and nothing closes, unless the vault always closes.
- A holder can bid for its own share.

Writing off only a position's margin would let out more holders. It was not taken, since those who stay could then lose. What is left is [bug 3912](../../bugs/open/bug-3912-a-position-with-no-bids.md).

## Distributions

The money and the shares leave the vault together, so a share's price does not move, and each holding gives up its part at its turn. The record of that is a tail of the vault's, which is absent when there is none. So protocol 4's records load unchanged.
The leader is paid first, before commissions add to its shares. A distribution that protocol 4 has begun ends by its old rule, and one that it has only taken keeps its share.

Holdings of under $5 are no longer swept up. That took spare margin at each holder's turn, and so brought the order of addresses back.

## Deposits

The advice was to test the leader's stake only when a deposit is served. The test at the door stays too, since it is what keeps a later deposit from calling off the leader's waiting withdrawal.
When served, a deposit is cut and not refused, or a loss of one micro would call it off.

## Wrong guesses

The queue's order by address looked harmless, until the test was to rename the holders: with a thin book, whoever is first gets the bids. Turns now go in the order in which they were given.
The ledger's random model was expected to cover the rollback on the real book. Its 24 worlds had two fills for withdrawals, and no lesser fraction. So that has a test of its own.
