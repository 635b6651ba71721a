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

## Attempts to break the fix

A closing order was still ignored, with no outcome, if it came a block after a throttled order with a higher ID. A desk whose quoter's clock is ahead of its hedger's would meet that every time.
A reviewer who did not write the fix had the book remember an account's highest IDs beyond the rate one by one, up to an eighth of those within it. That is about 4 s of its rate, and at least 75.

| Option | Why not |
|---|---|
| A second mark, for closing orders alone | Another action may have had that ID, which would then have two outcomes |
| Remember every ID | The rate would no longer bound the memory |

An order that more than so many have overtaken is still ignored. The time and memory that the new marks cost in a flood were not measured.

That change had a hole of its own, found by reading. The single mark had also stopped a grant that a throttled revocation had overtaken. So an account action below any such ID is refused. `match/rate_test.go` has both cases.
