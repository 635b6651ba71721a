# Bug 1800: a retiring validator loses cancels that it called received

**Status: fixed.** It was a lead from the test of seats, found by reading. It broke P51, with no fault beyond f.

**How it showed.** A leaver refuses orders only from 16 blocks before its seat ends. If those were all empty, its lane closed with batches unread, and their cancels had been called received. Holders took cancels over after a restart, but not after a retirement.

**The fix.** Once a validator's retirement is decreed, it calls a cancel received only when a block has carried it out (`gossip/receipts.go`). That needs no decree for protocol 4, and floors would not have helped, since a closed lane cannot be read.
Its receipts take as long as a fill for the minute of the notice. Having its peers carry the cancels would have kept them fast, at the price of one more rule for carrying.

**Test.** `TestARetiringValidatorsReceiptsWaitForTheirBlocks` in internal/orders/gossip, under both protocols. It shows the early receipt, and not the loss.
