# Bug 1064: after a restore, validators withheld old blocks that they had, and those were lost

**Status: fixed.** The test of the operator's tools found it. Validators restored a pruning observer's archive, and then got new disks in turn. The signed orders of the first 60 blocks were gone.

**The cause.** The rescue took those blocks' records from the replaced archive, and left them in their gap, though the node's own engine had the transactions. A block in a gap is not offered to peers.

**The fix.** The node itself is one more lender in each round, so such a block is checked and stored whole. That also mends a disk which is in this state already. By reading, the history also stopped at finished orders whose record is gone, and now goes on below them.

**The cost.** Each round looks again at the records that have no transactions.

**The tests.** `TestABlockWhoseRecordAndTransactionsAreHereApartIsOfferedToPeers`.
The script that showed it could no longer be set up, since validators that have all gone back now wait for a go-ahead. A copy that gives one, and is otherwise the same, passes.
