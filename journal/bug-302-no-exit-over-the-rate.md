# Bug 302: an account that was over its rate could not close its position

**Status: fixed.**

## How it showed

A reduce-only IOC got `rate_limited` after the account's quotes had used up its rate, in 4 tries of 4. A maker is likeliest to be there when the price jumps.

## Fix

There are three limits on the way, and each needed a change.

- **The connection's credit.** Refused quotes use it up, so such a request draws on the credit that is kept for cancels.
- **The gate.** An envelope that only closes positions which the ledger shows falls back on an allowance of 2 orders a second, in bursts of 64. The poorest account has 20 actions a second anyway.
- **The book,** from protocol 2. One such order passes for each position in a block. It never rests, and the mark that stands for throttled IDs stops its replay, so it costs no memory.

Exempting every reduce-only order was rejected. They may be of one lot, so that is a free flood, and a maker's reduce-only quotes would use up any allowance that they shared.
`gate/limiter_test.go` and `match/rate_test.go` hold both the exit and its bounds.

One case stays. A closing order that arrives a block after a throttled order with a higher ID is ignored, as any order is, and must be signed again.
